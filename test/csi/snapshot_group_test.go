package csi

import (
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

const groupSnapshotManifest = `
apiVersion: groupsnapshot.storage.k8s.io/v1
kind: VolumeGroupSnapshot
metadata: {namespace: shop, name: nightly}
spec: {volumeGroupSnapshotClassName: varve, source: {selector: {matchLabels: {app: orders}}}}
`

const restoredClaimFormat = `
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {namespace: shop, name: restored}
spec:
  storageClassName: varve
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 320Mi}}
  dataSource: {apiGroup: snapshot.storage.k8s.io, kind: VolumeSnapshot, name: %s}
`

func TestGroupSnapshotHasOneInstantAndIsIdempotent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver, contents := startDriver(t, cluster, "a-0"), map[string][]byte{}
	var attachments []harness.Attachment
	for _, name := range []string{"data", "wal"} {
		contents[name] = harness.GenerateBytes(4096)
		attachments = append(attachments, cluster.AttachVolume(t, driver.provisionVolume(t, newCreateRequest(name, rawBlock)).id))
		attachments[len(attachments)-1].WriteBytes(t, 0, contents[name])
	}
	createGroup := func(volumeIDs ...string) (*spec.VolumeGroupSnapshot, error) {
		response, err := driver.CreateVolumeGroupSnapshot(t.Context(), &spec.CreateVolumeGroupSnapshotRequest{Name: "nightly", SourceVolumeIds: volumeIDs})
		return response.GetGroupSnapshot(), err
	}
	_, err := createGroup("data", "absent")
	requireCode(t, codes.NotFound, err)
	group, err := createGroup("data", "wal")
	require.NoError(t, err)
	require.Len(t, group.Snapshots, 2)
	for _, attachment := range attachments {
		attachment.WriteBytes(t, 0, harness.GenerateBytes(4096))
	}
	repeated, err := createGroup("wal", "data")
	require.NoError(t, err)
	require.Equal(t, group.CreationTime.AsTime(), repeated.CreationTime.AsTime())
	_, err = createGroup("data")
	requireCode(t, codes.AlreadyExists, err)

	var snapshotIDs []string
	for _, snapshot := range group.Snapshots {
		require.Equal(t, []any{group.GroupSnapshotId, group.CreationTime.AsTime()}, []any{snapshot.GroupSnapshotId, snapshot.CreationTime.AsTime()})
		request := newCreateRequest("restored-"+snapshot.SourceVolumeId, rawBlock)
		request.VolumeContentSource, snapshotIDs = newSnapshotSource(snapshot.SnapshotId), append(snapshotIDs, snapshot.SnapshotId)
		cluster.AttachVolume(t, driver.provisionVolume(t, request).id).RequireContent(t, 0, contents[snapshot.SourceVolumeId])
	}

	deleteGroup := func(snapshotIDs []string) error {
		_, err := driver.DeleteVolumeGroupSnapshot(t.Context(), &spec.DeleteVolumeGroupSnapshotRequest{GroupSnapshotId: group.GroupSnapshotId, SnapshotIds: snapshotIDs})
		return err
	}
	getGroup := func() error {
		_, err := driver.GetVolumeGroupSnapshot(t.Context(), &spec.GetVolumeGroupSnapshotRequest{GroupSnapshotId: group.GroupSnapshotId, SnapshotIds: snapshotIDs})
		return err
	}
	requireCode(t, codes.InvalidArgument, deleteGroup(snapshotIDs[:1]))
	require.NoError(t, getGroup())
	require.NoError(t, deleteGroup(snapshotIDs))
	requireCode(t, codes.NotFound, getGroup())

	successor, err := createGroup("data", "wal")
	require.NoError(t, err)
	require.NoError(t, deleteGroup(snapshotIDs), "a delayed delete must not reach the successor")
	require.Contains(t, cluster.Run(t, "snapshot", "list", "wal"), successor.GroupSnapshotId)
}

func TestVolumeGroupSnapshotRestoresAClaim(t *testing.T) {
	requireSidecars(t)
	cluster := startCluster(t)
	f := startSidecarFixture(t, controlplane.Start(t), cluster, "a-0")
	f.ApplyManifest(statefulSetManifest)
	f.waitForVolume("data-orders-1")
	mount := f.driver.mountVolume(t, f.waitForVolume("data-orders-0"))
	data := mount.writeRandomData()
	f.ApplyManifest(groupSnapshotManifest)
	cluster.KillNodes(t, "a-1", "a-2")
	f.waitForField("volumegroupsnapshot/nightly", ".status.readyToUse", "true")
	mount.writeRandomData()
	mount.unmountVolume()

	names := f.RunKubectl("get", "volumesnapshots", "--namespace=shop", `--output=jsonpath={.items[?(@.spec.source.persistentVolumeClaimName=="data-orders-0")].metadata.name}`)
	require.Len(t, strings.Fields(names), 1)
	f.ApplyManifest(restoredClaimFormat, names)
	f.driver.requireVolumeData(t, f.waitForVolume("restored"), data)
	f.RunKubectl("delete", "--namespace=shop", "--timeout=2m", "volumegroupsnapshot/nightly")
	harness.WaitUntil(t, "the snapshots are deleted", func() bool { return !strings.Contains(cluster.Run(t, "snapshot", "list"), "csi-group-") })
}
