package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestSnapshotDeletedByCSIIsRecoverableForTheRetention(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	ctx, operator, csi := t.Context(), cluster.NewClient(t, pki.RoleOperator), cluster.NewClient(t, pki.RoleCSI)
	requireCode := func(expected codes.Code) func(any, error) {
		return func(_ any, err error) { t.Helper(); require.Equal(t, expected, status.Code(err), "%v", err) }
	}
	requireOK := requireCode(codes.OK)
	setRetention := func(retention time.Duration) {
		requireOK(cluster.SetRetention(ctx, &varvev1.SetRetentionRequest{Name: "data", Retention: durationpb.New(retention)}))
	}
	countAfterCollection := func(includeDeleted bool) int {
		requireOK(cluster.CollectGarbage(ctx, &varvev1.CollectGarbageRequest{}))
		snapshots, err := csi.ListMatchingSnapshots(ctx, &varvev1.ListSnapshotsRequest{IncludeDeleted: includeDeleted})
		require.NoError(t, err)
		return len(snapshots)
	}
	creation := &varvev1.CreateSnapshotRequest{Volume: "data", Name: "csi-old"}
	deletion := &varvev1.DeleteSnapshotRequest{Volume: "data", Name: "csi-old"}
	recovery := &varvev1.UndeleteSnapshotRequest{Volume: "data", Name: "csi-old"}
	clone := &varvev1.CloneVolumeRequest{Source: "data", Name: "copy", At: &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: "csi-old"}}}

	requireOK(csi.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: 4096, Retention: durationpb.New(time.Hour)}))
	requireOK(csi.CreateSnapshot(ctx, creation))
	requireOK(csi.DeleteSnapshot(ctx, deletion))
	requireOK(csi.DeleteSnapshot(ctx, deletion))
	require.Equal(t, 0, countAfterCollection(false))
	require.Equal(t, 1, countAfterCollection(true))
	requireCode(codes.AlreadyExists)(csi.CreateSnapshot(ctx, creation))
	requireCode(codes.NotFound)(csi.CloneVolume(ctx, clone))
	requireOK(operator.UndeleteSnapshot(ctx, recovery))
	requireOK(csi.CloneVolume(ctx, clone))

	requireOK(csi.DeleteSnapshot(ctx, deletion))
	requireOK(operator.SetHold(ctx, &varvev1.SetHoldRequest{Name: "data"}))
	setRetention(volume.MinRetention)
	time.Sleep(volume.MinRetention + time.Second)
	require.Equal(t, 1, countAfterCollection(true), "a hold keeps a deleted snapshot")

	requireOK(cluster.SetHold(ctx, &varvev1.SetHoldRequest{Name: "data", Release: true}))
	for deadline := time.Now().Add(2 * time.Minute); countAfterCollection(true) > 0; {
		require.True(t, time.Now().Before(deadline), "the deleted snapshot did not expire")
	}
	requireCode(codes.NotFound)(operator.UndeleteSnapshot(ctx, recovery))
}

func TestOperatorDeletesOnlySnapshotsWhoseInstantRemainsRestorable(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	ctx, operator := t.Context(), cluster.NewClient(t, pki.RoleOperator)
	requireOK := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	requireDeletion := func(expected codes.Code, name string) {
		t.Helper()
		_, err := operator.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: "data", Name: name})
		require.Equal(t, expected, status.Code(err), "%v", err)
	}
	requireOK(cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: 4096}))
	var instants []*varvev1.Instant
	for _, name := range []string{"before", "expired", "after"} {
		snapshot, err := cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: "data", Name: name})
		require.NoError(t, err)
		instants = append(instants, &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: snapshot.Time}})
	}
	requireOK(cluster.ExpireHistory(ctx, &varvev1.ExpireHistoryRequest{Name: "data", Range: &varvev1.TimeRange{From: instants[0], To: instants[2]}}))
	requireDeletion(codes.PermissionDenied, "expired")
	requireDeletion(codes.OK, "before")
	requireDeletion(codes.OK, "before")

	requireOK(cluster.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: "data"}))
	requireOK(cluster.PurgeVolume(ctx, &varvev1.PurgeVolumeRequest{Name: "data"}))
	requireDeletion(codes.PermissionDenied, "after")
}
