package node

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/service/api"
)

// CheckStop relies on the answers of the nodes, so one that has just vanished counts before its liveness timeout.
func (s *clusterService) CheckStop(ctx context.Context, request *varvev1.CheckStopRequest) (*varvev1.CheckStopResponse, error) {
	observed := s.observeCluster(ctx)
	names, err := selectStoppingNodes(slices.Concat(observed.nodes, observed.clientNodes), request)
	if err != nil && observed.volumes != nil { // Without the catalog, the list of nodes may be incomplete.
		return nil, err
	}
	reasons := observed.listStopObstacles(names)
	response := &varvev1.CheckStopResponse{OkToStop: len(reasons) == 0, Nodes: api.FormatNodes(names), Reasons: truncateFindings(reasons)}
	for _, name := range names {
		response.AttachedVolumeCount += uint64(observed.reports[name].WriterCount)
	}
	return response, nil
}

func selectStoppingNodes(nodes []membership.Node, request *varvev1.CheckStopRequest) (names []id.Node, err error) {
	hasZone := false
	for _, node := range nodes {
		isInZone := request.Zone != "" && node.Zone == request.Zone
		if hasZone = hasZone || isInZone; isInZone || slices.Contains(request.Nodes, string(node.Name)) {
			names = append(names, node.Name)
		}
	}
	for _, name := range request.Nodes {
		if !slices.Contains(names, id.Node(name)) {
			return nil, api.NewUnknownNodeError(codes.NotFound, id.Node(name))
		}
	}
	if request.Zone != "" && !hasZone {
		return nil, status.Errorf(codes.NotFound, "no node is in zone %q; see `varve cluster status`", request.Zone)
	}
	if len(names) == 0 {
		return nil, status.Error(codes.InvalidArgument, "the request names no node and no zone")
	}
	return names, nil
}

// listStopObstacles returns the problems of the cluster that the nodes in names do not account for, and those that their stop would add.
func (o *observation) listStopObstacles(names []id.Node) []string {
	others := &varvev1.ClusterStatus{}
	if o.volumes == nil {
		o.addCatalogStatus(others)
		return others.Problems
	}
	for _, node := range o.nodes {
		if !slices.Contains(names, node.Name) {
			o.addNodeStatus(others, node)
		}
	}
	return slices.Concat(others.Problems, o.voters.ListStopObstacles(names), o.pool.ListStopObstacles(names),
		formatVolumeProblems(o.volumes.ListStopObstacles(names)))
}
