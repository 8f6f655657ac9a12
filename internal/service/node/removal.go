package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/cluster/voter"
	"github.com/varve-storage/varve/internal/service/api"
	"github.com/varve-storage/varve/internal/service/config"
)

func (s *clusterService) RemoveNode(ctx context.Context, request *varvev1.RemoveNodeRequest) (*emptypb.Empty, error) {
	remove := s.drainNode
	if request.Destroyed {
		remove = s.declareDestroyed
	}
	if node, _ := s.members.GetSnapshot().GetNode(id.Node(request.Node)); node.IsClientOnly {
		remove = func(ctx context.Context, _ id.Node) error { return s.removeClientNode(ctx, node) }
	}
	err := remove(ctx, id.Node(request.Node))
	if errors.Is(err, catalog.ErrNotFound) {
		return nil, api.NewUnknownNodeError(codes.NotFound, id.Node(request.Node))
	}
	return &emptypb.Empty{}, err
}

// declareDestroyed keeps the node's record, because recoveries read its state.
// No step may wait for a quorum to return, because the cold start may wait for this declaration.
func (s *clusterService) declareDestroyed(ctx context.Context, name id.Node) error {
	members, voters := s.members.GetSnapshot(), voter.Status{Available: true}
	if s.readiness.checkQuorum(catalogProbeTimeout) != nil {
		voters = s.voters.GetStatus(ctx)
	}
	if slices.Contains(voters.Faulty, name) {
		return s.voters.DeclareDestroyed(ctx, name, members)
	}
	if voters.Available { // A declaration applies to one process, and the view may have an earlier one.
		readContext, cancel := context.WithTimeout(ctx, volumeHealthTimeout)
		defer cancel()
		current, err := s.members.ReadSnapshot(readContext)
		if err != nil {
			return status.Errorf(codes.Unavailable, "node %s cannot read the record of node %s: %v", s.self.Name, name, err)
		}
		members = current
	}
	node, isListed := members.GetNode(name)
	if name == s.self.Name || isListed && len(s.collectReports(ctx, []membership.Node{node})) > 0 {
		return fmt.Errorf("node %s %w", name, voter.ErrRunning)
	}
	if voters.Available { // The voters cannot withdraw a declaration, and would apply a refused one later.
		if err := s.readiness.runWhileQuorumLasts(ctx, func(ctx context.Context) error { return s.checkLockAllowsDestruction(ctx, name) }); err != nil {
			return err
		}
	}
	if err := s.voters.DeclareDestroyed(ctx, name, members); err != nil {
		return err
	}
	if isListed && s.readiness.checkQuorum(catalogProbeTimeout) == nil {
		return s.readiness.runWhileQuorumLasts(ctx, func(ctx context.Context) error {
			return s.markDestroyed(ctx, catalog.Member{Node: name, Boot: node.Boot})
		})
	}
	return nil // The next catalog leader calls applyDeclaration.
}

// addReleaseCommand names every missing node, not only the awaited ones: the log
// recoveries start, and show what they wait for, only after the catalog is released.
// A node in faultyVoters runs, and counts as missing.
func addReleaseCommand(cluster *varvev1.ClusterStatus, faultyVoters ...id.Node) {
	var missing []string
	isAwaited := false
	for _, node := range cluster.Nodes {
		if node.State == stateDown || node.State == stateUnresponsive || slices.Contains(faultyVoters, id.Node(node.Name)) {
			missing = append(missing, node.Name)
			isAwaited = isAwaited ||
				slices.ContainsFunc(cluster.WaitingRecoveries, func(wait *varvev1.RecoveryWait) bool { return slices.Contains(wait.WaitingFor, node.Name) })
		}
	}
	if !isAwaited {
		return
	}
	summary := fmt.Sprintf("%d nodes are missing; start all but two before declaring any destroyed, or acknowledged writes may be lost", len(missing))
	if len(missing) < placement.OwnerCount {
		cluster.ReleaseCommand = fmt.Sprintf("varve node remove %s --destroyed --cluster %s", strings.Join(missing, " "), cluster.Cluster)
		summary = fmt.Sprintf("if %s cannot be started and all other disks are intact, release every waiting recovery with `%s`",
			strings.Join(missing, " and "), cluster.ReleaseCommand)
		if !cluster.CatalogAvailable {
			summary += "; if voters were replaced by nodes that this status does not list, start those instead"
		}
	}
	cluster.Problems = append(cluster.Problems, summary)
}

// addDrainStatus names what each drain waits for. `varve node remove` selects these warnings by their first words.
func (s *clusterService) addDrainStatus(ctx context.Context, cluster *varvev1.ClusterStatus, observed *observation) {
	if !cluster.CatalogAvailable || observed.pool.TableVersion == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, volumeHealthTimeout)
	defer cancel()
	for _, node := range observed.nodes {
		if node.State != membership.Draining {
			continue
		}
		if wait, isListed := observed.pool.DrainWaits[node.Name]; isListed {
			addFinding(&cluster.Warnings, "the drain of node %s waits for %s", node.Name, wait)
		} else if node.Voter {
			addFinding(&cluster.Warnings, "the drain of node %s waits for another node to take over its vote; if this persists, start the nodes that are down, or add a node", node.Name)
		} else if err := s.checkHoldsNoLog(ctx, node.Name); err != nil {
			addFinding(&cluster.Warnings, "the drain of node %s waits for its logs to be published: %v", node.Name, err)
		} else {
			addFinding(&cluster.Warnings, "node %s is drained; unless `varve node remove %[1]s` is still running, repeat it to remove the node", node.Name)
		}
	}
}

// drainNode returns once the node holds no blocks, no log and no vote, and is no member.
func (s *clusterService) drainNode(ctx context.Context, name id.Node) error {
	if !s.IsStarted() {
		return status.Errorf(codes.Unavailable, "node %s is starting", s.self.Name)
	}
	if err := checkDrainFits(s.members.GetSnapshot(), name, s.estimateRequiredCapacity()); err != nil {
		return err
	}
	if err := beginDrain(ctx, s.catalog, s.members.GetSnapshot(), name); err != nil {
		return err
	}
	return finishDrain(ctx, s.catalog, name, func() error {
		if _, isListed := s.tables.GetTable().FindNode(name); isListed {
			return fmt.Errorf("other nodes do not have all blocks of node %s yet", name)
		}
		if err := s.checkHoldsNoLog(ctx, name); err != nil {
			return err
		}
		return s.moves.Handovers.Drain(ctx, name)
	})
}

// finishDrain removes the node name once checkEmpty returns nil and the node is no voter.
// It fails if the node becomes active, as it does at a start after it was declared destroyed.
func finishDrain(ctx context.Context, metadata *catalog.Catalog, name id.Node, checkEmpty func() error) error {
	registry := membership.NewRegistry(metadata)
	err := retry.UntilSuccess(ctx, func() error {
		_, err := metadata.Transact(ctx, registry.RequireNotActive(name))
		if err == nil {
			err = checkEmpty()
		}
		if err == nil {
			err = registry.RemoveNode(ctx, name, registry.RequireNotActive(name))
		}
		if errors.Is(err, membership.ErrActive) {
			return retry.Permanent(err)
		}
		return err
	})
	if errors.Is(err, membership.ErrActive) {
		return status.Errorf(codes.FailedPrecondition, "node %s has become active again during its drain, and was not removed; repeat the command to remove it", name)
	}
	return err
}

// beginDrain leaves the node draining and without attachments, which no attach can then add.
func beginDrain(ctx context.Context, metadata *catalog.Catalog, members *membership.Snapshot, name id.Node) error {
	if _, exists := members.GetNode(name); !exists {
		return catalog.ErrNotFound
	}
	registry := membership.NewRegistry(metadata)
	return registry.BeginDrain(ctx, name, func(tx *catalog.Transaction) error { return checkRemainingNodes(tx, registry, members, name) })
}

// checkRemainingNodes reads the states in tx, so that concurrent drains cannot count each other's nodes.
func checkRemainingNodes(tx *catalog.Transaction, registry *membership.Registry, members *membership.Snapshot, name id.Node) error {
	remainingCount := 0
	for _, node := range members.ListNodes() {
		if node.Name == name || !node.Up || node.State != membership.Active {
			continue
		}
		if err := registry.RequireActive(node.Name)(tx); errors.Is(err, membership.ErrNotActive) {
			continue
		} else if err != nil {
			return err
		}
		if remainingCount++; remainingCount == config.VoterCount {
			return nil
		}
	}
	return status.Errorf(codes.FailedPrecondition,
		"removing %s would leave %d running nodes, but surviving the loss of two takes %d; add a node first, or pass --destroyed if its disk is gone",
		name, remainingCount, config.VoterCount)
}

// checkHoldsNoLog returns an error while the node is a member of any log segment.
func (s *clusterService) checkHoldsNoLog(ctx context.Context, name id.Node) error {
	volumes, err := s.catalog.ListVolumes(ctx)
	for _, volume := range volumes {
		if isLogMember(volume, name) {
			return fmt.Errorf("node %s still holds the log of volume %s", name, volume.Name)
		}
	}
	return err
}

func isLogMember(volume catalog.Volume, name id.Node) bool {
	return slices.ContainsFunc(volume.Segments, func(segment catalog.Segment) bool {
		return slices.ContainsFunc(segment.Members, func(member catalog.Member) bool { return member.Node == name })
	})
}
