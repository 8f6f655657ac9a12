package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/node/nodetest"
)

func TestDelayedAttemptDoesNotDeleteNewerSnapshot(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), nodetest.StartCluster(t, 5)
	createSnapshot := func() {
		_, err := cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "daily"})
		require.NoError(t, err)
	}
	deleteSnapshot := func(attempt string) codes.Code {
		_, err := cluster.DeleteSnapshot(metadata.AppendToOutgoingContext(ctx, varvev1.AttemptKey, attempt),
			&varvev1.DeleteSnapshotRequest{Volume: "data", Name: "daily"})
		return status.Code(err)
	}
	countSnapshots := func() int {
		listed, err := cluster.ListSnapshots(ctx, &varvev1.ListSnapshotsRequest{Volume: "data"})
		require.NoError(t, err)
		return len(listed.Snapshots)
	}
	_, err := cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: 4096})
	require.NoError(t, err)

	createSnapshot()
	require.Equal(t, codes.OK, deleteSnapshot("0123456789abcdef/1"))
	require.Zero(t, countSnapshots())

	createSnapshot()
	require.Equal(t, codes.Aborted, deleteSnapshot("0123456789abcdef/0"))
	require.Equal(t, codes.InvalidArgument, deleteSnapshot("../volume/0"))
	require.Equal(t, 1, countSnapshots())
}
