package csi

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

const claimFormat = `
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {namespace: %s, name: %s, annotations: {%s}}
spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 320Mi}}}
`

const persistentVolumeFormat = `
apiVersion: v1
kind: PersistentVolume
metadata: {name: %[1]s}
spec:
  accessModes: [ReadWriteOnce]
  capacity: {storage: 320Mi}
  csi: {driver: csi.varve.io, volumeHandle: %[1]s}
  claimRef: {namespace: %s, name: %s, uid: %s}
`

const leaseFormat = `
apiVersion: coordination.k8s.io/v1
kind: Lease
metadata: {namespace: kube-node-lease, name: %s}
spec: {renewTime: %q}
`

// claimFixture has a real API server with the chart's roles. The tests act as the provisioner and the kubelet.
type claimFixture struct {
	*controlplane.ControlPlane
	t *testing.T
}

func startClaimFixture(t *testing.T) claimFixture { return newClaimFixture(t, controlplane.Start(t)) }

func newClaimFixture(t *testing.T, plane *controlplane.ControlPlane) claimFixture {
	f := claimFixture{ControlPlane: plane, t: t}
	f.InstallChart("--set=images.varve=unused,credentials.node.existingSecret=unused,credentials.csi.existingSecret=unused")
	f.RunKubectl("create", "namespace", "shop")
	f.RunKubectl("create", "namespace", "other")
	return f
}

func (f claimFixture) startController(cluster *harness.Cluster, node string) *driverProcess {
	return startDriver(f.t, cluster, node, "--kubeconfig", f.CreateKubeconfig("varve-csi-controller"))
}

// applyClaim creates or updates a claim, and returns the request that the provisioner would send for a new one.
func (f claimFixture) applyClaim(namespace, name, annotations string) *spec.CreateVolumeRequest {
	f.ApplyManifest(claimFormat, namespace, name, annotations)
	request := newCreateRequest("pvc-"+strings.ToLower(rand.Text()), "ext4")
	request.Parameters = map[string]string{"csi.storage.k8s.io/pvc/namespace": namespace, "csi.storage.k8s.io/pvc/name": name}
	return request
}

func (f claimFixture) getClaimField(namespace, name, path string) string {
	return f.RunKubectl("get", "pvc", name, "--namespace", namespace, "--output=jsonpath={"+path+"}")
}

func (f claimFixture) getAnnotation(namespace, name, key string) string {
	return f.getClaimField(namespace, name, `.metadata.annotations.varve\.io/`+key)
}

func (f claimFixture) setVolumeName(namespace, name, volumeName string) {
	f.RunKubectl("patch", "pvc", name, "--namespace", namespace, "--patch", fmt.Sprintf(`{"spec": {"volumeName": %q}}`, volumeName))
}

func (f claimFixture) bindClaim(namespace, name, volumeName string) {
	f.ApplyManifest(persistentVolumeFormat, volumeName, namespace, name, f.getClaimField(namespace, name, ".metadata.uid"))
	f.setVolumeName(namespace, name, volumeName)
}

// rollBackClaim returns the final status of a rollback.
func (f claimFixture) rollBackClaim(namespace, name, target string) (status string) {
	f.RunKubectl("annotate", "pvc", name, "--namespace", namespace, "varve.io/rollback-to="+target, "varve.io/rollback-status-")
	harness.WaitUntil(f.t, "the rollback has ended", func() bool {
		status = f.getAnnotation(namespace, name, "rollback-status")
		return status != "" && status != "Running"
	})
	return status
}

func requireCreateFailure(t *testing.T, driver *driverProcess, expected codes.Code, request *spec.CreateVolumeRequest) {
	t.Helper()
	_, err := driver.CreateVolume(harness.NewContext(t), request)
	requireCode(t, expected, err)
}

func TestRollbackOfClaim(t *testing.T) {
	f, cluster := startClaimFixture(t), startCluster(t)
	driver := f.startController(cluster, "a-0")
	f.startController(cluster, "a-1") // A second replica competes for each request.
	volume := driver.provisionVolume(t, f.applyClaim("shop", "orders", ""))
	f.bindClaim("shop", "orders", volume.id)
	mount := driver.mountVolume(t, volume)
	earlierData, earlierTime := mount.writeRandomData(), harness.FormatTime(time.Now())

	require.Contains(t, f.rollBackClaim("shop", "orders", earlierTime), "has a healthy writer on node a-0")
	laterData := mount.writeRandomData()
	mount.unmountVolume()
	f.applyClaim("other", "orders", "")
	f.setVolumeName("other", "orders", volume.id)
	require.Contains(t, f.rollBackClaim("other", "orders", earlierTime), "is not bound")
	require.Contains(t, f.rollBackClaim("shop", "orders", "2020-01-01T00:00:00Z"), "before the retention window")
	driver.requireVolumeData(t, volume, laterData)

	require.Equal(t, "Succeeded", f.rollBackClaim("shop", "orders", earlierTime))
	require.Equal(t, earlierTime, f.getAnnotation("shop", "orders", "rolled-back-to"))
	driver.requireVolumeData(t, volume, earlierData)

	driver.stopProcess(syscall.SIGKILL)
	driver.startProcess(t)
	require.Equal(t, "Succeeded", f.rollBackClaim("shop", "orders", f.getAnnotation("shop", "orders", "undo-time")))
	driver.requireVolumeData(t, volume, laterData)
	require.Equal(t, 2, strings.Count(cluster.Run(t, "volume", "history", volume.id, "--json"), `"restore"`), "each request restores once")
}

func TestClaimFromPastInstant(t *testing.T) {
	f := startClaimFixture(t)
	driver := f.startController(startCluster(t), "a-0")
	source := driver.mountVolume(t, driver.provisionVolume(t, f.applyClaim("shop", "orders", "")))
	earlierData, earlierTime := source.writeRandomData(), time.Now()
	source.writeRandomData()
	newRequest := func(instant string) *spec.CreateVolumeRequest {
		request := f.applyClaim("shop", "past", fmt.Sprintf("varve.io/source-time: %q", instant))
		request.VolumeContentSource = newVolumeSource(source.id)
		return request
	}

	request := newRequest(earlierTime.In(time.FixedZone("", 2*3600)).Format(time.RFC3339Nano))
	driver.requireVolumeData(t, driver.provisionVolume(t, request), earlierData)

	requireCreateFailure(t, driver, codes.OutOfRange, newRequest("2020-01-01T00:00:00Z"))
	requireCreateFailure(t, driver, codes.InvalidArgument, newRequest(earlierTime.Format(time.DateTime)))
	requireCreateFailure(t, driver, codes.InvalidArgument, newRequest("1s ago"))
	request = newRequest(harness.FormatTime(earlierTime))
	request.Parameters["csi.storage.k8s.io/pvc/name"] = "unreadable"
	requireCreateFailure(t, driver, codes.Internal, request)
	// The source comes only from dataSource, which Kubernetes confines to the claim's namespace.
	requireCreateFailure(t, driver, codes.InvalidArgument, f.applyClaim("other", "orders", fmt.Sprintf("varve.io/source-time: %q", harness.FormatTime(earlierTime))))
	source.unmountVolume()
}

func TestClaimsRefuseAnInstantWithLostWrites(t *testing.T) {
	f, cluster, backupPath := startClaimFixture(t), startCluster(t), filepath.Join(t.TempDir(), "backup")
	driver := f.startController(cluster, "a-0")
	volume := driver.provisionVolume(t, f.applyClaim("shop", "orders", ""))
	f.bindClaim("shop", "orders", volume.id)
	mount := driver.mountVolume(t, volume)
	savedData, savedTime := mount.writeRandomData(), harness.FormatTime(time.Now())
	cluster.Run(t, "cluster", "backup", "--out", backupPath)
	mount.writeRandomData()
	lostTime := harness.FormatTime(time.Now())
	mount.unmountVolume()
	cluster.StopAllNodes(t)
	for _, node := range cluster.ListNodes(t) {
		cluster.Run(t, "cluster", "restore", "--no-peers", backupPath, "--data-dir", node.DataDirectory)
	}
	cluster.StartAllNodes(t)
	require.Contains(t, cluster.Run(t, "cluster", "status"), "catalog/replica.before-")

	require.Contains(t, f.rollBackClaim("shop", "orders", lostTime), "writes were lost")
	request := f.applyClaim("shop", "past", fmt.Sprintf("varve.io/source-time: %q", lostTime))
	request.VolumeContentSource = newVolumeSource(volume.id)
	requireCreateFailure(t, driver, codes.OutOfRange, request)
	require.Equal(t, "Succeeded", f.rollBackClaim("shop", "orders", savedTime))
	driver.requireVolumeData(t, volume, savedData)
}

// One API server stands for the Kubernetes clusters of both Varve clusters.
func TestAdoptionOfMovedVolume(t *testing.T) {
	const adopt = `varve.io/adopt: "true"`
	f, clusters := startClaimFixture(t), startCluster(t, "--clusters", "a,b")
	source, destination := f.startController(clusters, "a-0"), f.startController(clusters.SelectCluster("b"), "b-0")
	mount := source.mountVolume(t, source.provisionVolume(t, f.applyClaim("shop", "orders", "")))
	relabeled := source.provisionVolume(t, f.applyClaim("shop", "reports", ""))
	data, instant := mount.writeRandomData(), harness.FormatTime(time.Now())
	request := f.applyClaim("shop", "orders", adopt)
	requireCreateFailure(t, source, codes.NotFound, request)
	requireCreateFailure(t, destination, codes.NotFound, request)

	clusters.Run(t, "volume", "move", mount.id, relabeled.id, "--to", "b", "--to-namespace", "shop", "--warm", "0s")
	requireCreateFailure(t, destination, codes.NotFound, f.applyClaim("other", "orders", adopt))
	requireCreateFailure(t, destination, codes.NotFound, f.applyClaim("shop", "invoices", adopt))
	deletedClaimRequest := f.applyClaim("shop", "orders", adopt)
	deletedClaimRequest.Name = "pvc-6f1c1a52-0b7e-4c53-9d0a-3e5f7a9b1c2d"
	requireCreateFailure(t, destination, codes.NotFound, deletedClaimRequest)
	request.Name = "pvc-" + f.getClaimField("shop", "orders", ".metadata.uid")
	adopted := destination.provisionVolume(t, request)
	require.Equal(t, mount.id, destination.provisionVolume(t, request).id, "a repeated request returns the same volume")
	requireCreateFailure(t, destination, codes.NotFound, f.applyClaim("shop", "orders", adopt))

	mount.unmountVolume()
	_, err := source.DeleteVolume(t.Context(), &spec.DeleteVolumeRequest{VolumeId: mount.id})
	require.NoError(t, err)
	destination.requireVolumeData(t, adopted, data)

	t.Log("only the same namespace adopts the history")
	source.stopProcess(syscall.SIGKILL)
	f.bindClaim("shop", "orders", adopted.id)
	require.Equal(t, "Succeeded", f.rollBackClaim("shop", "orders", instant))
	clusters.SelectCluster("b").Run(t, "volume", "label", relabeled.id, "csi.varve.io/adopt-in=b/other")
	f.bindClaim("other", "reports", destination.provisionVolume(t, f.applyClaim("other", "reports", adopt)).id)
	require.Contains(t, f.rollBackClaim("other", "reports", instant), "when it was bound")
}

func TestLiveKubeletDelaysTakeover(t *testing.T) {
	f, cluster := startClaimFixture(t), startCluster(t)
	driver := startDriver(t, cluster, "a-1", "--kubeconfig", f.CreateKubeconfig("varve-csi-node"), "--controller=false", "--takeover-delay=1s")
	setRenewTime := func(renewTime time.Time) {
		f.ApplyManifest(leaseFormat, "a-0", renewTime.UTC().Format("2006-01-02T15:04:05.000000Z"))
	}
	cluster.CreateAndAttachVolume(t, "database", volumeSize, "--node", "a-0")
	setRenewTime(time.Now().Add(time.Hour))
	cluster.KillNodes(t, "a-0")
	mount := driver.newMount(t, testVolume{id: "database", capability: newCapability("ext4")})
	harness.WaitUntil(t, "the node is down and the restart timeout applies", func() bool {
		err := mount.stageVolume()
		requireCode(t, codes.FailedPrecondition, err)
		return strings.Contains(err.Error(), "the takeover delay is 5m")
	})

	setRenewTime(time.Now().Add(-time.Minute))
	retryWhileAttached(t, mount.stageVolume)
	mount.unmountVolume()
}
