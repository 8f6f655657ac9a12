package csi

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	pollInterval = 500 * time.Millisecond
	// failureDetectionTime bounds the time from a node's death until the cluster reports it down.
	failureDetectionTime = 5 * time.Second
)

// attachVolume attaches a volume to this node with a block device. While another node has
// it, the call retries for as long as the takeover from a node that just died would take.
func (d *driver) attachVolume(ctx context.Context, volumeID string, filesystem Filesystem) (*varvev1.Attachment, error) {
	deadline := time.Now().Add(failureDetectionTime + d.TakeoverDelay)
	if callDeadline, hasDeadline := ctx.Deadline(); hasDeadline && callDeadline.Before(deadline) {
		deadline = callDeadline.Add(-2 * pollInterval) // The caller should receive the cause, not a timeout.
	}
	for {
		volume, err := d.getVolume(ctx, volumeID)
		if err != nil {
			return nil, err
		}
		attachment, err := d.Cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{
			Name: volume.Name, Node: string(d.Node), Device: true, ForFormat: filesystem != rawBlock,
			TakeoverDelay: d.selectTakeoverDelay(ctx, volume), Precondition: newPrecondition(volume),
		})
		isContended := status.Code(err) == codes.FailedPrecondition || status.Code(err) == codes.Aborted
		if !isContended || time.Now().After(deadline) || retry.Sleep(ctx, pollInterval) != nil {
			return attachment, err
		}
	}
}

// detachVolume ends this node's attachment of a volume, if it has one, and any delayed attach. A volume that was
// deleted or moved away is no error, because its pod could otherwise never terminate.
func (d *driver) detachVolume(ctx context.Context, volumeID string) error {
	volume, err := d.getVolume(ctx, volumeID)
	if err == nil {
		isAttached := volume.AttachedNode == string(d.Node)
		_, err = d.Cluster.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: volume.Name, Node: string(d.Node), SkipFenceResumption: !isAttached})
	}
	return ignoreNotFound(err)
}

// detachDeadWriter ends an attachment that its node cannot unstage. It fails if that node is not down.
func (d *driver) detachDeadWriter(ctx context.Context, volume *varvev1.Volume) error {
	_, err := d.Cluster.DetachVolume(ctx, &varvev1.DetachVolumeRequest{
		Name: volume.Name, TakeoverDelay: d.selectTakeoverDelay(ctx, volume), Precondition: newPrecondition(volume),
	})
	return err
}

// selectTakeoverDelay tells a dead machine from a node process that is restarting. Beside
// the latter the kubelet is alive, and so is the pod, whose I/O resumes after the restart.
func (d *driver) selectTakeoverDelay(ctx context.Context, volume *varvev1.Volume) *durationpb.Duration {
	if d.Kubernetes == nil || volume.AttachedNode == "" || volume.AttachedNode == string(d.Node) {
		return durationpb.New(d.TakeoverDelay)
	}
	isDown, err := d.Kubernetes.IsKubeletDown(ctx, volume.AttachedNode)
	if err != nil {
		d.Logger.Warn("cannot read the lease of a kubelet; assuming that it is alive", "node", volume.AttachedNode, "error", err)
	}
	if isDown {
		return durationpb.New(d.TakeoverDelay)
	}
	return durationpb.New(max(d.RestartTimeout, d.TakeoverDelay))
}

func newPrecondition(volume *varvev1.Volume) *varvev1.Precondition {
	return &varvev1.Precondition{VolumeId: volume.Id, Epoch: volume.Epoch, DetachCount: volume.DetachCount}
}
