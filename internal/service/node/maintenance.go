package node

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/service/api"
)

const maxMaintenanceDuration = 24 * time.Hour

func (s *clusterService) SetMaintenance(ctx context.Context, request *varvev1.SetMaintenanceRequest) (*varvev1.SetMaintenanceResponse, error) {
	duration := request.Duration.AsDuration()
	if duration < 0 || duration > maxMaintenanceDuration {
		return nil, status.Errorf(codes.InvalidArgument, "duration %s is not between 0s and %s; repeat the command to extend a maintenance",
			units.FormatDuration(duration), units.FormatDuration(maxMaintenanceDuration))
	}
	members := s.members.GetSnapshot()
	for _, name := range request.Nodes {
		switch node, exists := members.GetNode(id.Node(name)); {
		case !exists:
			return nil, api.NewUnknownNodeError(codes.NotFound, id.Node(name))
		case node.State != membership.Active && duration > 0:
			return nil, status.Errorf(codes.FailedPrecondition, "node %s is %s, so its replacement cannot be postponed; leave it out", name, node.State)
		}
	}
	end := s.readClusterTime().Add(duration)
	for _, name := range request.Nodes {
		if err := s.members.SetMaintenanceEnd(ctx, id.Node(name), end); err != nil {
			return nil, err
		}
	}
	return &varvev1.SetMaintenanceResponse{Nodes: request.Nodes, EndTime: timestamppb.New(end)}, nil
}

func (p *process) readClusterTime() time.Time {
	return time.Unix(0, int64(p.clock.ReadInterval().Midpoint()))
}

// addMaintenanceStatus accepts a nil table. now is cluster time.
func addMaintenanceStatus(cluster *varvev1.ClusterStatus, members *membership.Snapshot, table *placement.Table, losses []id.Node, now time.Time) {
	var postponedUntil map[id.Node]time.Time
	if table != nil {
		postponedUntil = table.FindPostponedNodes(members, losses, now)
	}
	for _, entry := range cluster.Nodes {
		node, _ := members.GetNode(id.Node(entry.Name))
		if node.State != membership.Active || !now.Before(node.MaintenanceEnd) {
			continue
		}
		entry.MaintenanceEndTime = timestamppb.New(node.MaintenanceEnd)
		effect := "which postpones its replacement"
		if cluster.CatalogAvailable && !node.Up && postponedUntil[node.Name].IsZero() {
			effect = "but is replaced, because its down timeout had passed or another holder of its blocks failed or lost copies"
		}
		addFinding(&cluster.Warnings, "node %s is in maintenance until %s, %s; end that with `varve node maintenance %[1]s --duration 0s`",
			node.Name, node.MaintenanceEnd.UTC().Format(time.RFC3339), effect)
	}
}
