images:
  # Required: the image that you built from the Dockerfile.
  varve: ""
  provisioner: registry.k8s.io/sig-storage/csi-provisioner:v6.4.1
  resizer: registry.k8s.io/sig-storage/csi-resizer:v2.3.1
  snapshotter: registry.k8s.io/sig-storage/csi-snapshotter:v8.7.1
  registrar: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.18.0
imagePullSecrets: []

# Required: for each credential, either the content of its file (--set-file) or the name of a Secret.
credentials:
  # The join.yaml of `varve cluster init`. The Secret's key is node.yaml.
  node:
    content: ""
    existingSecret: ""
  # The file of `varve credential issue --role csi`. The Secret's key is csi.yaml.
  csi:
    content: ""
    existingSecret: ""

logLevel: info

# Every selected machine runs a storage node and the driver's node service. Only those, and the machines of clientNodes, can mount volumes.
nodeSelector:
  kubernetes.io/os: linux
# The pods of each machine also tolerate every NoExecute taint.
tolerations: []
kubeletDirectory: /var/lib/kubelet

node:
  port: 7400
  metricsPort: 9740
  # Directories on the machine.
  dataDirectory: /var/lib/varve
  # Host directory on the system disk that records that the cluster has started, so that a boot without the data disks creates no empty cluster.
  markerDirectory: /var/lib/varve-marker
  extraDisks: []
  # The block pool leaves this share of the file system of dataDirectory free, because the kubelet evicts pods
  # when less than 15% of its own is. Set 0 if dataDirectory has a disk to itself.
  keepFreePercent: 20
  # The label of a machine that names its zone. Copies are spread over zones. "" sets no zones.
  zoneLabel: topology.kubernetes.io/zone
  # Further arguments of `varve node run`, such as --capacity=2Ti.
  extraArguments: []
  # How long an updated node must have run before an update continues.
  minReadySeconds: 30
  resources:
    requests: {cpu: 250m, memory: 1Gi}

# Machines with all these labels run a client-only node instead, which stores nothing, so an autoscaler can end them at any time.
# Drain a storage node with `varve node remove` before you give its machine the labels.
clientNodes:
  nodeSelector: {}
  dataDirectory: /var/lib/varve-client
  extraArguments: []
  resources:
    requests: {cpu: 100m, memory: 512Mi}

# Drains and updates of the nodes wait until the next stop is safe. Without this, replacing machines can lose data.
guard:
  enabled: true

# Keeps loop devices connected while a node restarts. Disable it only if every kernel has the nbd module.
deviceHolder:
  enabled: true

driver:
  takeoverDelay: 5s
  restartTimeout: 5m
  # These apply to each container of the driver, its sidecars and the device holder.
  resources:
    requests: {cpu: 10m, memory: 40Mi}

controller:
  replicas: 2
  hostNetwork: false

# The key is the name of the class.
storageClasses:
  varve:
    fsType: ext4
    retention: 7d
    # sectorSize: 4096
    # standbyCluster: west
    # maxWritesPerSecond: 5000
    # maxWriteBytesPerSecond: 100MiB
    reclaimPolicy: Delete
    isDefault: false
    # Without discard, deleted files keep their blocks in the pool. For XFS, the driver trims instead of passing it to the kernel.
    mountOptions: [discard]

# Snapshots and group snapshots need their CRDs and the snapshot controller. They are on if the CRDs are installed.
snapshotClassName: varve
