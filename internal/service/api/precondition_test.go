package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

func TestRequestsThatCanFenceNeedAPrecondition(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	ctx, volumes := t.Context(), cluster.VolumeServiceClient
	requireOK := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	requireRefused := func(_ any, err error) {
		t.Helper()
		require.Equal(t, codes.InvalidArgument, status.Code(err), "%v", err)
	}
	requireOK(volumes.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: 4096}))
	requireOK(cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "past"}))
	past := &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: "past"}}
	requireOK(volumes.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data"}))
	requireOK(volumes.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data", At: past}))
	requireOK(volumes.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: "data", Views: true}))
	requireOK(volumes.RestoreVolume(ctx, &varvev1.RestoreVolumeRequest{Name: "data", To: past, Force: true, DryRun: true}))

	requireRefused(volumes.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: "data"}))
	requireRefused(volumes.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data", Force: true}))
	requireRefused(volumes.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data", TakeoverDelay: durationpb.New(time.Second)}))
	requireRefused(volumes.RestoreVolume(ctx, &varvev1.RestoreVolumeRequest{Name: "data", To: past, Force: true}))
	requireRefused(volumes.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: "data", Force: true}))
}
