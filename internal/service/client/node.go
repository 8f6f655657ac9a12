package client

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

// RemoveNode is the API method. A node that removes itself can exit before it
// replies, so NOT_FOUND is success for a node that was a member at the start.
// Without the catalog, it may instead come from a node with an outdated view.
func (c *Client) RemoveNode(ctx context.Context, request *varvev1.RemoveNodeRequest, options ...grpc.CallOption) (*emptypb.Empty, error) {
	before, err := c.GetStatus(ctx, &varvev1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	wasMember := slices.ContainsFunc(before.Nodes, func(node *varvev1.NodeStatus) bool { return node.Name == request.Node })
	response, err := c.ClusterServiceClient.RemoveNode(ctx, request, options...)
	if wasMember && status.Code(err) == codes.NotFound && (!request.Destroyed || before.CatalogAvailable) {
		return &emptypb.Empty{}, nil
	}
	return response, err
}
