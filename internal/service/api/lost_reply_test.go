package api_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

func TestRepeatedPurgeReturnsItsFirstResult(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), nodetest.StartCluster(t, 5)
	requireOK := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	requireOK(cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: block.Size}))
	requireOK(cluster.CloneVolume(ctx, &varvev1.CloneVolumeRequest{Source: "data", Name: "copy"}))
	requireOK(cluster.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: "data"}))
	purgeContext := client.WithRequestID(ctx)
	sendPurgeAttempt := func() {
		t.Helper()
		response, err := cluster.PurgeVolume(purgeContext, &varvev1.PurgeVolumeRequest{Name: "data"})
		assert.NoError(t, err)
		assert.Len(t, response.GetRetainedBy(), 1)
	}
	sendPurgeAttempt()
	sendPurgeAttempt()

	requireOK(cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: block.Size}))
	requireOK(cluster.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: "data"}))
	sendPurgeAttempt()
	_, err := cluster.UndeleteVolume(ctx, &varvev1.UndeleteVolumeRequest{Name: "data"})
	require.NoError(t, err, "the request has purged a second volume")

	requireOK(cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "last"}))
	requireOK(cluster.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: "data"}))
	requireOK(cluster.PurgeVolume(ctx, &varvev1.PurgeVolumeRequest{Name: "data"}))
	deletionContext, otherContext := client.WithRequestID(ctx), client.WithRequestID(ctx)
	for range 2 {
		requireOK(cluster.DeleteSnapshot(deletionContext, &varvev1.DeleteSnapshotRequest{Volume: "data", Name: "last"}))
		_, err = cluster.PurgeVolume(otherContext, &varvev1.PurgeVolumeRequest{Name: "data"})
		require.Equal(t, codes.NotFound, status.Code(err))
	}
}

func TestRepeatedViewRequestLeavesOneView(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), nodetest.StartCluster(t, 5)
	requireOK := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	requireOK(cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: block.Size}))
	created, err := cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "daily"})
	require.NoError(t, err)
	snapshot, instant := &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: "daily"}}, &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: created.Time}}
	// An explicit node stands for the one that receives an attempt without a node.
	newRequest := func(at *varvev1.Instant, nodeIndex int) *varvev1.AttachVolumeRequest {
		return &varvev1.AttachVolumeRequest{Name: "data", At: at, Node: string(cluster.Nodes[nodeIndex].Options.Name)}
	}
	detachViews := func() (viewCount int) {
		views, err := cluster.ListAllViews(ctx, "data")
		require.NoError(t, err)
		requireOK(cluster.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: "data", Views: true}))
		return len(views)
	}

	for _, at := range []*varvev1.Instant{snapshot, {}} {
		requestContext := client.WithRequestID(ctx)
		for _, nodeIndex := range []int{0, 1, 1} {
			requireOK(cluster.AttachVolume(requestContext, newRequest(at, nodeIndex)))
		}
		assert.Equal(t, 1, detachViews(), "attempts of one request at %v", at)
	}

	requestContext := client.WithRequestID(ctx)
	requireOK(cluster.AttachVolume(requestContext, newRequest(snapshot, 0)))
	requireOK(cluster.AttachVolume(ctx, newRequest(snapshot, 0)))
	requireOK(cluster.AttachVolume(requestContext, newRequest(snapshot, 1)))
	assert.Equal(t, 2, detachViews(), "another request has reused the first view")

	for nodeIndex, at := range []*varvev1.Instant{snapshot, snapshot, instant, instant} {
		requireOK(cluster.AttachVolume(ctx, newRequest(at, nodeIndex)))
		requireOK(cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data", At: at}))
		assert.Equal(t, 1, detachViews(), "repeated command at %v", at)
	}
}

func TestRepeatedRequestSucceedsWithItsFirstPrecondition(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), nodetest.StartCluster(t, 5)
	requireOK := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	requireOK(cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: block.Size}))
	requireOK(cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "daily"}))
	snapshot := &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: "daily"}}

	for _, method := range []string{"attach", "detach", "restore", "delete"} {
		requireOK(cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data"}))
		volume, err := cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: "data"})
		require.NoError(t, err)
		precondition := &varvev1.Precondition{VolumeId: volume.Id, Epoch: volume.Epoch, DetachCount: volume.DetachCount}
		requestContext := client.WithRequestID(ctx)
		for attemptNumber := range 3 {
			switch method {
			case "attach":
				node := string(cluster.Nodes[attemptNumber].Options.Name) // It stands for the node that receives an attempt without one.
				_, err = cluster.AttachVolume(requestContext, &varvev1.AttachVolumeRequest{Name: "data", Node: node, Force: true, Precondition: precondition})
			case "detach":
				_, err = cluster.DetachVolume(requestContext, &varvev1.DetachVolumeRequest{Name: "data", Precondition: precondition})
			case "restore":
				_, err = cluster.RestoreVolume(requestContext, &varvev1.RestoreVolumeRequest{Name: "data", To: snapshot, Force: true, Precondition: precondition})
			case "delete":
				_, err = cluster.DeleteVolume(requestContext, &varvev1.DeleteVolumeRequest{Name: "data", Force: true, Precondition: precondition})
			}
			assert.NoError(t, err, "attempt %d of the %s", attemptNumber, method)
		}
	}
}
