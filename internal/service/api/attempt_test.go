package api_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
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

func TestDelayedAttemptRecreatesNothing(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), nodetest.StartCluster(t, 5)
	requireOK := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	requireOK(cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: 4096}))
	purgeVolume := func() {
		requireOK(cluster.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: "new"}))
		requireOK(cluster.PurgeVolume(ctx, &varvev1.PurgeVolumeRequest{Name: "new"}))
	}
	for method, test := range map[string]struct {
		request proto.Message
		remove  func()
	}{
		varvev1.VolumeService_CreateVolume_FullMethodName: {&varvev1.CreateVolumeRequest{Name: "new", SizeBytes: 4096}, purgeVolume},
		varvev1.VolumeService_CloneVolume_FullMethodName:  {&varvev1.CloneVolumeRequest{Source: "data", Name: "new"}, purgeVolume},
		varvev1.SnapshotService_CreateSnapshot_FullMethodName: {&varvev1.CreateSnapshotRequest{Volume: "data", Name: "new"}, func() {
			requireOK(cluster.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: "data", Name: "new"}))
		}},
		varvev1.VolumeService_AttachVolume_FullMethodName: {&varvev1.AttachVolumeRequest{Name: "data", At: &varvev1.Instant{}}, func() {
			requireOK(cluster.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: "data", Views: true}))
		}},
	} {
		requestID := varvev1.NewRequestID()
		sendAttempt := func(suffix string) error {
			return cluster.Invoke(metadata.AppendToOutgoingContext(ctx, varvev1.AttemptKey, requestID+suffix), method, test.request, &emptypb.Empty{})
		}
		require.NoError(t, sendAttempt("/1"), method)
		test.remove()
		err := sendAttempt("/0")
		assert.ErrorContains(t, err, "superseded", method)
		if err == nil {
			test.remove()
		}
	}
}

func TestCopyOfThePresentIsReturnedOnlyToItsRequestOrWhileCurrent(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), nodetest.StartCluster(t, 5)
	_, err := cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: block.Size})
	require.NoError(t, err)
	attachment, err := cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data"})
	require.NoError(t, err)
	disk, err := nbd.Dial(ctx, attachment.NbdUri)
	require.NoError(t, err)
	defer func() { _ = disk.Close() }()
	writeBlock := func(value byte) { require.NoError(t, disk.Write(ctx, 0, bytes.Repeat([]byte{value}, block.Size))) }
	assertCopyCode := func(expected codes.Code, attempt string) {
		t.Helper()
		attemptContext := metadata.AppendToOutgoingContext(ctx, varvev1.AttemptKey, attempt)
		_, err := cluster.CreateSnapshot(attemptContext, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "copy"})
		assert.Equal(t, expected, status.Code(err), "snapshot: %v", err)
		_, err = cluster.CloneVolume(attemptContext, &varvev1.CloneVolumeRequest{Source: "data", Name: "copy"})
		assert.Equal(t, expected, status.Code(err), "clone: %v", err)
	}

	requestID := varvev1.NewRequestID()
	writeBlock(1)
	assertCopyCode(codes.OK, requestID+"/0")
	assertCopyCode(codes.OK, varvev1.NewRequestID()+"/0")
	sharedContext := client.WithRequestID(ctx)
	for range 2 {
		_, err = cluster.CreateSnapshot(sharedContext, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "shared"})
		require.NoError(t, err)
		writeBlock(2)
	}
	assertCopyCode(codes.OK, requestID+"/1")
	assertCopyCode(codes.AlreadyExists, varvev1.NewRequestID()+"/0")
	assertCopyCode(codes.AlreadyExists, varvev1.NewRequestID()+"/1")
	writeBlock(1)
	assertCopyCode(codes.OK, varvev1.NewRequestID()+"/0")
	_, err = cluster.ResizeVolume(ctx, &varvev1.ResizeVolumeRequest{Name: "data", SizeBytes: 2 * block.Size})
	require.NoError(t, err)
	assertCopyCode(codes.AlreadyExists, varvev1.NewRequestID()+"/0")
}

func TestDelayedDeleteAndResizeChangeNothing(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), nodetest.StartCluster(t, 5)
	requireOK := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	deleteID, resizeID := varvev1.NewRequestID(), varvev1.NewRequestID()
	deleteVolume := func(suffix string) error {
		_, err := cluster.DeleteVolume(metadata.AppendToOutgoingContext(ctx, varvev1.AttemptKey, deleteID+suffix),
			&varvev1.DeleteVolumeRequest{Name: "data", Precondition: readPrecondition(t, cluster, "data")})
		return err
	}
	resizeVolume := func(suffix string) error {
		_, err := cluster.ResizeVolume(metadata.AppendToOutgoingContext(ctx, varvev1.AttemptKey, resizeID+suffix),
			&varvev1.ResizeVolumeRequest{Name: "data", SizeBytes: 2 * block.Size})
		return err
	}
	requireOK(cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: block.Size}))
	require.NoError(t, resizeVolume("/1"))
	require.NoError(t, deleteVolume("/1"))
	requireOK(cluster.PurgeVolume(ctx, &varvev1.PurgeVolumeRequest{Name: "data"}))
	requireOK(cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: block.Size}))

	assert.ErrorContains(t, deleteVolume("/0"), "superseded")
	requireOK(cluster.UndeleteVolume(ctx, &varvev1.UndeleteVolumeRequest{Name: "data"}))
	requireOK(cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data"}))
	assert.ErrorContains(t, resizeVolume("/0"), "superseded")
}

func readPrecondition(t *testing.T, cluster *nodetest.Cluster, name string) *varvev1.Precondition {
	volume, err := cluster.GetVolume(t.Context(), &varvev1.GetVolumeRequest{Name: name})
	require.NoError(t, err)
	return &varvev1.Precondition{VolumeId: volume.Id, Epoch: volume.Epoch}
}

func TestDetachEndsAnAbandonedAttach(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), nodetest.StartCluster(t, 5)
	volume, err := cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: block.Size})
	require.NoError(t, err)
	for _, instant := range []*varvev1.Instant{{}, nil} {
		precondition := &varvev1.Precondition{VolumeId: volume.Id, Epoch: volume.Epoch, DetachCount: volume.DetachCount}
		volume, err = cluster.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: "data", Views: instant != nil})
		require.NoError(t, err)
		_, err = cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data", At: instant, Precondition: precondition})
		assert.Equal(t, codes.Aborted, status.Code(err), "view: %t, error: %v", instant != nil, err)
		_, err = cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: "data", At: instant})
		require.NoError(t, err)
	}
}
