package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
)

// AttachVolume is the API method, with a precondition added if request has none.
func (c *Client) AttachVolume(ctx context.Context, request *varvev1.AttachVolumeRequest, options ...grpc.CallOption) (*varvev1.Attachment, error) {
	request = proto.CloneOf(request)
	isAutomatic := request.Precondition == nil
	canResume := func(volume *varvev1.Volume, hasUnknownOutcome bool) bool {
		return !hasUnknownOutcome || isAutomatic && (!request.Force || volume.Epoch <= request.Precondition.Epoch+1)
	}
	return callWithPrecondition(ctx, c, request.Name, &request.Precondition, canResume, func(ctx context.Context) (*varvev1.Attachment, error) {
		return c.VolumeServiceClient.AttachVolume(ctx, request, options...)
	})
}

// DetachVolume is the API method, with a precondition added if request has none.
func (c *Client) DetachVolume(ctx context.Context, request *varvev1.DetachVolumeRequest, options ...grpc.CallOption) (*varvev1.Volume, error) {
	request = proto.CloneOf(request)
	canResume := func(volume *varvev1.Volume, hasUnknownOutcome bool) bool {
		return volume.AttachedNode == "" || !mayHaveSuccessor(volume, request.Precondition, hasUnknownOutcome)
	}
	return callWithPrecondition(ctx, c, request.Name, &request.Precondition, canResume, func(ctx context.Context) (*varvev1.Volume, error) {
		return c.VolumeServiceClient.DetachVolume(ctx, request, options...)
	})
}

// RestoreVolume is the API method, with a precondition added if request has none.
func (c *Client) RestoreVolume(ctx context.Context, request *varvev1.RestoreVolumeRequest, options ...grpc.CallOption) (*varvev1.RestoreVolumeResponse, error) {
	request = proto.CloneOf(request)
	// The server resumes or recognizes an earlier attempt by its precondition, so ABORTED means that another client has changed the volume.
	canResume := func(_ *varvev1.Volume, hasUnknownOutcome bool) bool { return !hasUnknownOutcome || request.DryRun }
	return callWithPrecondition(ctx, c, request.Name, &request.Precondition, canResume, func(ctx context.Context) (*varvev1.RestoreVolumeResponse, error) {
		return c.VolumeServiceClient.RestoreVolume(ctx, request, options...)
	})
}

// DeleteVolume is the API method, with a precondition added if request has none.
func (c *Client) DeleteVolume(ctx context.Context, request *varvev1.DeleteVolumeRequest, options ...grpc.CallOption) (*varvev1.Volume, error) {
	request = proto.CloneOf(request)
	canResume := func(volume *varvev1.Volume, hasUnknownOutcome bool) bool {
		return volume.DeletedTime != nil || !mayHaveSuccessor(volume, request.Precondition, hasUnknownOutcome)
	}
	return callWithPrecondition(ctx, c, request.Name, &request.Precondition, canResume, func(ctx context.Context) (*varvev1.Volume, error) {
		return c.VolumeServiceClient.DeleteVolume(ctx, request, options...)
	})
}

// mayHaveSuccessor reports whether a detach or delete may have taken effect before another client changed volume. That
// also holds for an attempt that failed with ABORTED: an attach can follow its fence while it still publishes the log.
func mayHaveSuccessor(volume *varvev1.Volume, precondition *varvev1.Precondition, hasUnknownOutcome bool) bool {
	return hasUnknownOutcome || volume.Epoch > precondition.Epoch+1
}

// hasOnlyWriterRestarted reports whether the epoch has risen within one attachment since previous, which may be nil.
// Every attach, detach, restore and delete that raises the epoch ends the attachment, so none has taken effect.
func hasOnlyWriterRestarted(previous, current *varvev1.Volume) bool {
	return previous.GetAttachmentId() != "" && previous.GetAttachmentId() == current.GetAttachmentId() && current.Epoch > previous.Epoch
}

// unknownOutcomeKey is the context key of a *bool that Invoke sets when it abandons an attempt that a node may have received.
type unknownOutcomeKey struct{}

// callWithPrecondition runs call. If *precondition is nil, it stores the volume's present state there, and
// repeats both if the state changed in between. After an attempt with an unknown outcome, it also renews a given precondition.
// The change may be the request's own, followed by those of other clients, so a precondition is renewed
// only if canResume or hasOnlyWriterRestarted accepts the new state, and never for another volume of the same name.
func callWithPrecondition[Response any](ctx context.Context, c *Client, name string, precondition **varvev1.Precondition,
	canResume func(volume *varvev1.Volume, hasUnknownOutcome bool) bool, call func(context.Context) (*Response, error),
) (response *Response, err error) {
	isAutomatic, hasUnknownOutcome := *precondition == nil, false
	callCtx := context.WithValue(ctx, unknownOutcomeKey{}, &hasUnknownOutcome)
	var previous *varvev1.Volume
	// The backoff ends a duel between two clients that fence each other.
	_ = retry.UntilSuccess(ctx, func() error {
		if isRenewal := err != nil; isRenewal || isAutomatic {
			volume, readErr := c.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: name})
			if readErr != nil {
				err = readErr
				return retry.Permanent(err)
			}
			if isRenewal && (volume.Id != (*precondition).VolumeId || !hasOnlyWriterRestarted(previous, volume) && !canResume(volume, hasUnknownOutcome)) {
				return retry.Permanent(err)
			}
			previous = volume
			*precondition = &varvev1.Precondition{VolumeId: volume.Id, Epoch: volume.Epoch, DetachCount: volume.DetachCount}
		}
		if response, err = call(callCtx); status.Code(err) == codes.Aborted && (isAutomatic || hasUnknownOutcome) {
			return err
		}
		return nil
	})
	if (hasUnknownOutcome || isAutomatic) && status.Code(err) == codes.Aborted {
		return nil, status.Errorf(codes.Aborted, "the request was interrupted and may have taken effect, and volume %q has changed since; "+
			"check `varve volume history %[1]s` before repeating it", name)
	}
	return response, err
}

// ListAllVolumes returns the volumes of all pages of ListVolumes.
func (c *Client) ListAllVolumes(ctx context.Context, request *varvev1.ListVolumesRequest) ([]*varvev1.Volume, error) {
	request = proto.CloneOf(request)
	return collectPages(func(token string) ([]*varvev1.Volume, string, error) {
		request.PageToken = token
		page, err := c.ListVolumes(ctx, request)
		return page.GetVolumes(), page.GetNextPageToken(), err
	})
}

// ListAllViews returns the views of the named volume, or of every volume if it is empty.
func (c *Client) ListAllViews(ctx context.Context, volume string) ([]*varvev1.View, error) {
	return collectPages(func(token string) ([]*varvev1.View, string, error) {
		page, err := c.ListViews(ctx, &varvev1.ListViewsRequest{Volume: volume, PageToken: token})
		return page.GetViews(), page.GetNextPageToken(), err
	})
}

// ListAllSnapshots returns the snapshots of the named volume, or of every volume if it is empty.
func (c *Client) ListAllSnapshots(ctx context.Context, volume string) ([]*varvev1.Snapshot, error) {
	return c.ListMatchingSnapshots(ctx, &varvev1.ListSnapshotsRequest{Volume: volume})
}

// ListMatchingSnapshots returns all pages of request, whose page token it overwrites.
func (c *Client) ListMatchingSnapshots(ctx context.Context, request *varvev1.ListSnapshotsRequest) ([]*varvev1.Snapshot, error) {
	return collectPages(func(token string) ([]*varvev1.Snapshot, string, error) {
		request.PageToken = token
		page, err := c.ListSnapshots(ctx, request)
		return page.GetSnapshots(), page.GetNextPageToken(), err
	})
}

func collectPages[Item any](getPage func(token string) (items []Item, nextToken string, err error)) ([]Item, error) {
	var all []Item
	for token := ""; ; {
		items, nextToken, err := getPage(token)
		if err != nil {
			return nil, err
		}
		if all, token = append(all, items...), nextToken; token == "" {
			return all, nil
		}
	}
}
