package csi

import (
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const readySnapshotFormat = `
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotContent
metadata: {name: snapcontent-%[1]s}
spec:
  driver: csi.varve.io
  deletionPolicy: Delete
  source: {volumeHandle: %[2]s}
  volumeSnapshotRef: {namespace: shop, name: nightly, uid: %[1]s}
`

const volumeSnapshotFormat = `
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshot
metadata: {namespace: shop, name: %s}
spec: {volumeSnapshotClassName: varve, source: {persistentVolumeClaimName: %s}}
`

func requirePending(t *testing.T, driver *driverProcess, request *spec.CreateVolumeRequest, expectedCause string) {
	t.Helper()
	_, err := driver.CreateVolume(harness.NewContext(t), request)
	requireCode(t, codes.NotFound, err)
	require.ErrorContains(t, err, expectedCause)
}

// startWarmUp returns once the destination knows of a move that no command will cut over.
func startWarmUp(t *testing.T, clusters *harness.Cluster, volume, namespace string) {
	configuration, err := config.LoadClient(clusters.ConfigPath)
	require.NoError(t, err)
	source, err := client.New(configuration.Clusters[0])
	require.NoError(t, err)
	defer func() { require.NoError(t, source.Close()) }()
	_, err = source.PrepareMove(harness.NewContext(t), &varvev1.PrepareMoveRequest{Names: []string{volume}, Peer: "b", DestinationNamespace: namespace})
	require.NoError(t, err)
}

// One API server stands for the Kubernetes clusters of both Varve clusters.
func TestClaimWithoutAnnotationGetsItsMovedVolume(t *testing.T) {
	f, clusters := startClaimFixture(t), startCluster(t, "--clusters", "a,b")
	west := clusters.SelectCluster("b")
	source, destination := f.startController(clusters, "a-0"), f.startController(west, "b-0")
	provisionAtSource := func(name string) testVolume { return source.provisionVolume(t, f.applyClaim("shop", name, "")) }
	move := func(arguments ...string) []string {
		return append([]string{"volume", "move", "--to", "b", "--warm", "0s"}, arguments...)
	}

	t.Run("arrived", func(t *testing.T) {
		volume := provisionAtSource("arrived")
		clusters.Run(t, move(volume.id, "--to-namespace", "shop")...)
		withSource := f.applyClaim("shop", "arrived", "")
		withSource.VolumeContentSource = newVolumeSource(volume.id)
		requirePending(t, destination, withSource, "the claim has a dataSource")
		request := f.applyClaim("shop", "arrived", "")
		require.Equal(t, volume.id, destination.provisionVolume(t, request).id)
		require.Equal(t, volume.id, destination.provisionVolume(t, request).id, "a repeated request returns the same volume")
		requirePending(t, destination, f.applyClaim("shop", "arrived", ""), "has no PersistentVolume")
		f.bindClaim("shop", "arrived", volume.id)
		require.NotEqual(t, volume.id, destination.provisionVolume(t, f.applyClaim("shop", "arrived", "")).id, "a volume is adopted once")
	})
	t.Run("on its way", func(t *testing.T) {
		volume := provisionAtSource("warming")
		startWarmUp(t, clusters, volume.id, "shop")
		request := f.applyClaim("shop", "warming", "")
		requirePending(t, destination, request, `on its way from cluster "a"`)
		require.Contains(t, clusters.RequireFailure(t, 1, move(volume.id, "--to-namespace", "other")...), `was not started for namespace "other"`)
		clusters.Run(t, "volume", "move", volume.id, "--abort")
		harness.WaitUntil(t, "the destination has closed the move", func() bool { return !strings.Contains(west.Run(t, "volume", "moves"), volume.id) })
		requirePending(t, destination, request, "has no unadopted volume")
		clusters.Run(t, move(volume.id, "--to-namespace", "shop")...)
		require.Equal(t, volume.id, destination.provisionVolume(t, request).id)
	})
	t.Run("no namespace", func(t *testing.T) {
		volume := provisionAtSource("unnamed")
		clusters.Run(t, move(volume.id)...)
		for _, annotation := range []string{adoptAnnotation, ""} {
			requirePending(t, destination, f.applyClaim("shop", "unnamed", annotation), "varve --cluster b volume label "+volume.id+" csi.varve.io/adopt-in=b/shop")
		}
		require.NotEqual(t, volume.id, destination.provisionVolume(t, f.applyClaim("shop", "unnamed", `varve.io/adopt: "false"`)).id)
		west.Run(t, "volume", "label", volume.id, "csi.varve.io/adopt-in=b/other")
		require.Equal(t, volume.id, destination.provisionVolume(t, f.applyClaim("other", "unnamed", "")).id)
	})
	t.Run("other namespace", func(t *testing.T) {
		volume := provisionAtSource("renamed")
		clusters.Run(t, move(volume.id, "--to-namespace", "other")...)
		requirePending(t, destination, f.applyClaim("shop", "renamed", adoptAnnotation), "has no unadopted volume")
		require.NotEqual(t, volume.id, destination.provisionVolume(t, f.applyClaim("shop", "renamed", "")).id)
		require.Equal(t, volume.id, destination.provisionVolume(t, f.applyClaim("other", "renamed", "")).id)
	})
	t.Run("retained volumes", func(t *testing.T) {
		retained, bound, single := provisionAtSource("reused"), provisionAtSource("reused"), provisionAtSource("released")
		for _, volume := range []testVolume{retained, single} {
			clusters.Run(t, "volume", "label", volume.id, "csi.varve.io/tenant=none")
		}
		clusters.Run(t, move(retained.id, bound.id, single.id, "--to-namespace", "shop")...)
		require.Equal(t, bound.id, destination.provisionVolume(t, f.applyClaim("shop", "reused", "")).id)
		requirePending(t, destination, f.applyClaim("shop", "released", ""), "its last claim was deleted")
		require.Equal(t, single.id, destination.provisionVolume(t, f.applyClaim("shop", "released", adoptAnnotation)).id)
	})
	t.Run("promoted standby", func(t *testing.T) {
		unpaired := f.applyClaim("shop", "unprotected", "")
		unpaired.Parameters["standbyCluster"] = "c"
		_, err := source.CreateVolume(harness.NewContext(t), unpaired)
		requireCode(t, codes.Unavailable, err)
		require.ErrorContains(t, err, `"c" is not a peer`)

		request := f.applyClaim("shop", "protected", "")
		request.Parameters["standbyCluster"] = "b"
		volume := source.provisionVolume(t, request)
		harness.WaitUntil(t, "the standby follows", func() bool { return strings.Contains(west.Run(t, "standby", "list"), "following") })
		clusters.Run(t, "volume", "label", volume.id, "csi.varve.io/adopt-in=b/other")
		west.Run(t, "standby", "promote", "--selector", "claim=protected", "--accept-loss")
		requireSupersededSource := func() {
			// Every request is refused. The driver learns the destination by polling.
			harness.WaitUntil(t, "the refusal names the standby's cluster", func() bool {
				_, err := source.CreateSnapshot(t.Context(), &spec.CreateSnapshotRequest{Name: "late", SourceVolumeId: volume.id})
				requireCode(t, codes.NotFound, err)
				return strings.Contains(err.Error(), `has moved to cluster "b"`)
			})
		}
		requireSupersededSource()
		requirePending(t, destination, f.applyClaim("shop", "protected", ""), "varve --cluster b volume label "+volume.id+" csi.varve.io/adopt-in=b/shop")
		promote := []string{"standby", "promote", "--accept-loss", "--to-namespace", "shop", "--selector", "claim=protected"}
		require.Contains(t, west.RequireFailure(t, 2, promote...), "--selector namespace=NAME")
		west.Run(t, append(promote, "--selector", "namespace=shop")...)
		require.Equal(t, volume.id, destination.provisionVolume(t, f.applyClaim("shop", "protected", "")).id)
		harness.WaitUntil(t, "the source has forgotten the standby", func() bool { return !strings.Contains(clusters.Run(t, "standby", "list"), volume.id) })
		requireSupersededSource()
	})
	t.Run("refusals", func(t *testing.T) {
		volume, foreign := provisionAtSource("taken"), source.provisionVolume(t, f.applyClaim("other", "foreign", ""))
		destination.provisionVolume(t, f.applyClaim("shop", "taken", ""))
		clusters.CreateVolume(t, "plain", volumeSize)
		require.Contains(t, clusters.RequireFailure(t, 1, move(volume.id, "--to-namespace", "shop")...), "claim shop/taken already has volume")
		require.Contains(t, clusters.RequireFailure(t, 1, move(volume.id, foreign.id, "--to-namespace", "other")...), "move each namespace with its own command")
		require.Contains(t, clusters.RequireFailure(t, 1, move("plain", "--to-namespace", "shop")...), `has no label "claim"`)
		require.Contains(t, clusters.RequireFailure(t, 1, move(volume.id, "--to-namespace", "a/b")...), "lowercase letters")
		require.NotContains(t, clusters.Run(t, "volume", "moves", "--all"), volume.id)
	})
}

// waitForField waits until a field of an object in namespace shop, or of a cluster-wide one, contains expected or, if that is empty, is empty.
func (f claimFixture) waitForField(object, path, expected string) {
	f.t.Helper()
	harness.WaitUntil(f.t, object+" has "+expected+" in "+path, func() bool {
		actual, err := f.TryKubectl("get", object, "--namespace=shop", "--output=jsonpath={"+path+"}")
		return err == nil && strings.Contains(actual, expected) && (actual == "") == (expected == "")
	})
}

const movedToPath = `.metadata.annotations.varve\.io/moved-to`

func TestObjectsSayWhereTheirVolumeHasMoved(t *testing.T) {
	f, clusters := startClaimFixture(t), startCluster(t, "--clusters", "a,b")
	f.InstallSnapshotCRDs()
	driver, west := f.startController(clusters, "a-0"), clusters.SelectCluster("b")
	volume := driver.provisionVolume(t, f.applyClaim("shop", "orders", ""))
	f.bindClaim("shop", "orders", volume.id)
	f.ApplyManifest(volumeSnapshotFormat, "nightly", "orders")
	uid := f.RunKubectl("get", "volumesnapshot/nightly", "--namespace=shop", "--output=jsonpath={.metadata.uid}")
	request := &spec.CreateSnapshotRequest{Name: "snapshot-" + uid, SourceVolumeId: volume.id}
	created, err := driver.CreateSnapshot(harness.NewContext(t), request)
	require.NoError(t, err)
	handle, objects := created.Snapshot.SnapshotId, []string{"volumesnapshot/nightly", "volumesnapshotcontent/snapcontent-" + uid}
	f.ApplyManifest(readySnapshotFormat, uid, volume.id)
	for _, object := range objects {
		f.RunKubectl("patch", object, "--namespace=shop", "--subresource=status", "--type=merge", "--patch", `{"status": {"readyToUse": true, "snapshotHandle": "`+handle+`"}}`)
	}
	moveAndWait := func(from *harness.Cluster, to, expectedMovedTo, expectedReady, expectedError string) {
		from.Run(t, "volume", "move", volume.id, "--to", to, "--warm", "0s")
		f.waitForField("pvc/orders", movedToPath, expectedMovedTo)
		f.waitForField("pv/"+volume.id, movedToPath, expectedMovedTo)
		for _, object := range objects {
			f.waitForField(object, ".status.error.message", expectedError)
			f.waitForField(object, ".status.readyToUse", expectedReady)
		}
	}
	const moved = `has moved to cluster "b"`

	moveAndWait(clusters, "b", "b", "false", moved)
	restore := f.applyClaim("shop", "restored", "")
	restore.VolumeContentSource = newSnapshotSource(handle)
	requirePending(t, driver, restore, moved)
	moveAndWait(west, "a", "", "true", "")
	driver.provisionVolume(t, restore)

	t.Log("a snapshot that was deleted in the other cluster is not taken again")
	moveAndWait(clusters, "b", "b", "false", moved)
	west.Run(t, "snapshot", "delete", volume.id, "csi-"+request.Name)
	moveAndWait(west, "a", "", "false", "does not exist")
	_, err = driver.CreateSnapshot(harness.NewContext(t), request)
	requireCode(t, codes.NotFound, err)
}
