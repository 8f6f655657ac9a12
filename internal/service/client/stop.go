package client

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

// CheckStop is the API method. During an upgrade from release 0.2.0, whose nodes lack it, it permits one node of a healthy cluster.
func (c *Client) CheckStop(ctx context.Context, request *varvev1.CheckStopRequest, options ...grpc.CallOption) (*varvev1.CheckStopResponse, error) {
	response, err := c.ClusterServiceClient.CheckStop(ctx, request, options...)
	if status.Code(err) != codes.Unimplemented {
		return response, err
	}
	cluster, err := c.GetStatus(ctx, &varvev1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	response = &varvev1.CheckStopResponse{Reasons: cluster.Problems}
	knownCount, runningCount := 0, 0
	for _, node := range cluster.Nodes {
		isNamed := slices.Contains(request.Nodes, node.Name)
		if isNamed {
			knownCount++
		} else if request.Zone == "" || node.Zone != request.Zone {
			continue
		}
		if node.State != "down" && node.State != "destroyed" {
			runningCount++
		}
		response.Nodes, response.AttachedVolumeCount = append(response.Nodes, node.Name), response.AttachedVolumeCount+node.AttachedVolumeCount
	}
	if len(response.Nodes) == 0 || knownCount < len(slices.Compact(slices.Sorted(slices.Values(request.Nodes)))) {
		return nil, status.Errorf(codes.NotFound, "the cluster lacks one of the nodes %q or the zone %q; see `varve cluster status`", request.Nodes, request.Zone)
	}
	if runningCount > 1 {
		response.Reasons = append(response.Reasons, "the answering node runs release 0.2.0, which can vouch for only one node at a time")
	}
	response.OkToStop = len(response.Reasons) == 0
	return response, nil
}
