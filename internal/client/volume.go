package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/retry"
)

// AttachVolume is the API method, with a precondition added if request has none.
func (c *Client) AttachVolume(ctx context.Context, request *varvev1.AttachVolumeRequest, options ...grpc.CallOption) (*varvev1.Attachment, error) {
	request = proto.CloneOf(request)
	return callWithPrecondition(ctx, c, request.Name, &request.Precondition, func() (*varvev1.Attachment, error) {
		return c.VolumeServiceClient.AttachVolume(ctx, request, options...)
	})
}

// DetachVolume is the API method, with a precondition added if request has none.
func (c *Client) DetachVolume(ctx context.Context, request *varvev1.DetachVolumeRequest, options ...grpc.CallOption) (*varvev1.Volume, error) {
	request = proto.CloneOf(request)
	return callWithPrecondition(ctx, c, request.Name, &request.Precondition, func() (*varvev1.Volume, error) {
		return c.VolumeServiceClient.DetachVolume(ctx, request, options...)
	})
}

// RestoreVolume is the API method, with a precondition added if request has none.
func (c *Client) RestoreVolume(ctx context.Context, request *varvev1.RestoreVolumeRequest, options ...grpc.CallOption) (*varvev1.RestoreVolumeResponse, error) {
	request = proto.CloneOf(request)
	return callWithPrecondition(ctx, c, request.Name, &request.Precondition, func() (*varvev1.RestoreVolumeResponse, error) {
		return c.VolumeServiceClient.RestoreVolume(ctx, request, options...)
	})
}

// DeleteVolume is the API method, with a precondition added if request has none.
func (c *Client) DeleteVolume(ctx context.Context, request *varvev1.DeleteVolumeRequest, options ...grpc.CallOption) (*varvev1.Volume, error) {
	request = proto.CloneOf(request)
	return callWithPrecondition(ctx, c, request.Name, &request.Precondition, func() (*varvev1.Volume, error) {
		return c.VolumeServiceClient.DeleteVolume(ctx, request, options...)
	})
}

// callWithPrecondition stores the volume's present state in *precondition and
// runs call. It repeats both if the state changed in between.
func callWithPrecondition[Response any](ctx context.Context, c *Client, name string, precondition **varvev1.Precondition,
	call func() (*Response, error),
) (*Response, error) {
	if *precondition != nil {
		return call()
	}
	var response *Response
	var err error
	// The backoff ends a duel between two clients that fence each other.
	_ = retry.UntilSuccess(ctx, func() error {
		var volume *varvev1.Volume
		if volume, err = c.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: name}); err == nil {
			*precondition = &varvev1.Precondition{VolumeId: volume.Id, Epoch: volume.Epoch}
			response, err = call()
		}
		if status.Code(err) == codes.Aborted {
			return err
		}
		return nil
	})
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
