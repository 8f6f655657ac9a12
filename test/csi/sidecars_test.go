package csi

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

const statefulSetManifest = `
apiVersion: apps/v1
kind: StatefulSet
metadata: {namespace: shop, name: orders}
spec:
  replicas: 2
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: orders}}
  template:
    metadata: {labels: {app: orders}}
    spec: {containers: [{name: database, image: unused, volumeMounts: [{name: data, mountPath: /data}]}]}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {storageClassName: varve, accessModes: [ReadWriteOnce], resources: {requests: {storage: 320Mi}}}
`

// sidecarFixture is a Kubernetes cluster with its controllers and the real sidecars. The tests act as the kubelet.
type sidecarFixture struct {
	claimFixture
	driver *driverProcess
}

func requireSidecars(t *testing.T) {
	if _, err := exec.LookPath("csi-provisioner"); err != nil {
		t.Skip("add the output of test/kubernetes/install-sidecars.sh to PATH")
	}
}

func startSidecarFixture(t *testing.T, plane *controlplane.ControlPlane, cluster *harness.Cluster, node string) sidecarFixture {
	plane.InstallSnapshotCRDs()
	f := sidecarFixture{claimFixture: newClaimFixture(t, plane)}
	f.StartControllerManager()
	f.driver = f.startController(cluster, node)
	flags := []string{"--kubeconfig", f.CreateKubeconfig("varve-csi-controller"), "--csi-address", f.driver.endpoint, "--retry-interval-max=1s", "--extra-create-metadata"}
	harness.StartDaemon(t, "csi-provisioner", append(flags, "--default-fstype=ext4")...)
	harness.StartDaemon(t, "csi-snapshotter", flags...)
	harness.StartDaemon(t, "csi-resizer", flags[:len(flags)-1]...)
	harness.StartDaemon(t, "snapshot-controller", "--kubeconfig", f.KubeconfigPath)
	return f
}

// waitForVolume returns the volume of a claim in namespace shop, once that is bound.
func (f sidecarFixture) waitForVolume(claim string) testVolume {
	f.waitForField("pvc/"+claim, ".status.phase", "Bound")
	handle := f.RunKubectl("get", "pv", f.getClaimField("shop", claim, ".spec.volumeName"), "--output=jsonpath={.spec.csi.volumeHandle}")
	return testVolume{id: handle, capability: newCapability("ext4")}
}

func TestStatefulSetMovesUnchanged(t *testing.T) {
	requireSidecars(t)
	clusters := startCluster(t, "--clusters", "a,b")
	east := startSidecarFixture(t, controlplane.Start(t), clusters, "a-0")
	west := startSidecarFixture(t, controlplane.StartSecond(t), clusters.SelectCluster("b"), "b-0")
	east.ApplyManifest(statefulSetManifest)
	volume := east.waitForVolume("data-orders-0")
	mount := east.driver.mountVolume(t, volume)
	snapshotData := mount.writeRandomData()
	east.ApplyManifest(volumeSnapshotFormat, "nightly", "data-orders-0")
	east.waitForField("volumesnapshot/nightly", ".status.readyToUse", "true")
	data := mount.writeRandomData()
	secondVolume := east.waitForVolume("data-orders-1")

	t.Log("the StatefulSet is created in the destination during the warm-up")
	startWarmUp(t, clusters, volume.id, "shop")
	startWarmUp(t, clusters, secondVolume.id, "shop")
	west.ApplyManifest(statefulSetManifest)
	west.waitForField("events", `.items[?(@.involvedObject.name=="data-orders-0")].message`, "is on its way")
	clusters.KillNodes(t, "a-1", "b-1")
	clusters.Run(t, "volume", "move", "--selector", "namespace=shop", "--to", "b", "--to-namespace", "shop", "--warm", "0s")
	require.Equal(t, secondVolume.id, west.waitForVolume("data-orders-1").id)
	west.driver.requireVolumeData(t, west.waitForVolume("data-orders-0"), data)
	mount.unmountVolume()

	t.Log("the VolumeSnapshot has moved too")
	west.waitForField("volumesnapshot/nightly", ".status.readyToUse", "true")
	west.ApplyManifest(restoredClaimFormat, "nightly")
	west.driver.requireVolumeData(t, west.waitForVolume("restored"), snapshotData)

	t.Log("the objects of the source say where the volumes are, and can be deleted")
	east.waitForField("pvc/data-orders-0", movedToPath, "b")
	east.waitForField("volumesnapshot/nightly", ".status.error.message", "has moved to cluster")
	east.waitForField("volumesnapshot/nightly", ".status.readyToUse", "false")
	east.RunKubectl("delete", "--namespace=shop", "--timeout=2m", "statefulset/orders", "pvc/data-orders-0", "pvc/data-orders-1", "volumesnapshot/nightly")
	east.waitForField("pv,volumesnapshotcontents", ".items[*].metadata.name", "")
	west.driver.requireVolumeData(t, volume, data)
}
