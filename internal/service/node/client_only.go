package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/service/api"
	"github.com/varve-storage/varve/internal/service/config"
)

// normalizeClientOnly turns off whatever would put volume data on the disk of a client-only node, where no purge could reach it.
func (o *Options) normalizeClientOnly() error {
	if !o.IsClientOnly {
		return nil
	}
	if len(o.ExtraDisks) > 0 || o.CapacityBytes > 0 || o.DiskCacheBytes != nil && *o.DiskCacheBytes > 0 {
		return errors.New("a node with --client-only stores no data, so it takes no --extra-disk, --capacity or --disk-cache-size")
	}
	o.DiskCacheBytes, o.LogPreallocationBytes = new(uint64), 0
	return nil
}

// checkClientAddress refuses the address of an initial voter, at which an empty node would take over that vote.
func checkClientAddress(options Options, join config.Join) error {
	if options.IsClientOnly && slices.Contains(join.Voters, options.AdvertiseAddress) {
		return fmt.Errorf("%s lists %s as a voter, which cannot be client-only; advertise another address, or run `varve cluster refresh` on that file if the voter is gone",
			options.JoinPath, options.AdvertiseAddress)
	}
	return nil
}

// clearCacheAtEachCollection drops the blocks of purged volumes from memory, because a client-only node takes no part in their erasure.
func (p *process) clearCacheAtEachCollection(ctx context.Context) error {
	return p.catalog.WatchGCState(ctx, func(catalog.GCState) { p.pool.ClearCache() })
}

// removeClientNode waits until the catalog has recorded that node is down, unless it answers.
func (s *clusterService) removeClientNode(ctx context.Context, node membership.Node) error {
	return retry.UntilSuccess(ctx, func() error {
		if len(s.collectReports(ctx, []membership.Node{node})) > 0 {
			return retry.Permanent(status.Errorf(codes.FailedPrecondition, "node %s is client-only, and needs no drain; stop it, and the cluster removes it", node.Name))
		}
		err := s.members.RemoveClientNode(ctx, node.Name)
		if err != nil && !errors.Is(err, membership.ErrActive) {
			return retry.Permanent(err)
		}
		return err
	})
}

func (o *observation) isClientOnly(name id.Node) bool {
	_, isFound := slices.BinarySearchFunc(o.clientNodes, name, func(node membership.Node, name id.Node) int { return strings.Compare(string(node.Name), string(name)) })
	return isFound
}

func (o *observation) listRunningClients() []membership.Node {
	return slices.DeleteFunc(slices.Clone(o.clientNodes), func(node membership.Node) bool { return !node.Up })
}

// addClientStatus adds no problem for the state of a client-only node, but for that of its volumes.
func (o *observation) addClientStatus(cluster *varvev1.ClusterStatus, node membership.Node) {
	described, report := o.describeNode(node), o.reports[node.Name]
	cluster.ClientNodes = append(cluster.ClientNodes, described)
	cluster.WritesRefused = cluster.WritesRefused || report.RefusedVolumeCount > 0
	unreachable := slices.DeleteFunc(slices.Sorted(maps.Keys(report.UnreachablePeers)), o.isClientOnly)
	switch {
	case described.State != stateUp && described.AttachedVolumeCount > 0:
		addFinding(&cluster.Warnings, "client-only node %s is %s, and has %d attached volumes; start it, or attach them elsewhere with --force",
			node.Name, described.State, described.AttachedVolumeCount)
	case len(unreachable) > 0:
		addFinding(&cluster.Warnings, "client-only node %s cannot reach %s: %s", node.Name,
			strings.Join(api.FormatNodes(unreachable[:min(len(unreachable), maxNamedCallerCount)]), ", "), report.UnreachablePeers[unreachable[0]])
	}
	o.addReportedFindings(cluster, node.Name)
}
