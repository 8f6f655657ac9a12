package node

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/migration"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
)

func (p *process) openMoves() error {
	handovers, err := handover.Open(handover.Config{
		Self: p.self.Name, Endpoint: p.endpoint, Members: p.members, FS: p.environment.FS, Directory: p.getDataPath("membership"), Logger: p.logger,
	})
	if err != nil {
		return err
	}
	moves := registry.New(p.catalog)
	peerLink := link.New(moves, p.environment.Dial, p.canServePeers, p.logger)
	standbyRecords := standby.NewRecords(p.catalog)
	pulls := gateway.New(gateway.Config{
		Endpoint: p.endpoint, Members: p.members, Registry: moves, Link: peerLink, Pool: p.pool, Index: p.index,
		Disabled: p.options.DisabledMoveOptimizations, Scheduler: p.scheduler, Registerer: p.registry, FindStandbyPeer: standbyRecords.FindPeer,
	})
	p.addInfallibleCleanup(pulls.Close)
	p.openStandbys(standbyRecords, handovers, peerLink, pulls)
	p.moves = migration.NewService(migration.Config{
		Cluster: p.join.Cluster, Self: p.self.Name, Catalog: p.catalog, Members: p.members, Clock: p.clock,
		Pool: p.pool, Index: p.index, Volumes: p.volumes, Registry: moves, Handovers: handovers, Standbys: p.standbys, Link: peerLink, Gateway: pulls,
		CheckNoStrays:                func(ctx context.Context) error { return p.repair.Load().CheckNoStrays(ctx) },
		ListNodesWithUnreadableDisks: func(ctx context.Context) []id.Node { return p.repair.Load().ListNodesWithUnreadableDisks(ctx) },

		WaitUntilLossesAreChecked: func(ctx context.Context) error { return p.repair.Load().WaitUntilLossesAreChecked(ctx) },
		GetLossRevision:           func(ctx context.Context) (id.Revision, bool, error) { return p.repair.Load().GetLossRevision(ctx) },
		MeasurePool:               p.measurePool, Disabled: p.options.DisabledMoveOptimizations, Logger: p.logger,
	})
	return nil
}

// canServePeers reports whether this node reaches the catalog, and is not cut off from all owners of any block.
// A smaller fault does not count, because a peer may know no other gateway.
func (p *process) canServePeers() bool {
	members := p.members.GetSnapshot()
	if self, _ := members.GetNode(p.self.Name); self.IsPartlyConnected && self.UnreachableCount > 0 {
		downNodes := slices.DeleteFunc(members.ListNodes(), func(node membership.Node) bool { return node.Up || node.State == membership.Destroyed })
		if self.UnreachableCount+len(downNodes) >= placement.OwnerCount {
			return false
		}
	}
	return p.readiness.isReady()
}

func (p *process) startMoves() {
	listener := p.mux.Listen(pki.ServiceMove, pki.RolePeer)
	p.startTask("moves", func(ctx context.Context) error { return p.moves.Run(ctx, listener) })
	p.startTask("standbys", p.standbys.Run)
}

// openImportReader returns the reader of a root whose blocks may still be in another cluster.
func (p *process) openImportReader(imports []id.Move) pool.Reader {
	return p.moves.Gateway.OpenReader(imports, gateway.PriorityDemand)
}

// measurePool counts the nodes that answer.
func (p *process) measurePool(ctx context.Context) (usage migration.PoolUsage) {
	nodes := slices.DeleteFunc(p.members.GetSnapshot().ListNodes(), func(node membership.Node) bool { return !node.Up })
	for _, report := range p.collectReports(ctx, nodes) {
		usage.StoredBytes += report.FileBytes / placement.OwnerCount
		usage.AvailableBytes += report.AvailableBytes / placement.OwnerCount
	}
	return usage
}

func (p *process) listFormerIDs(ctx context.Context, volumes []catalog.Volume) (map[id.Volume][]id.Volume, error) {
	return p.moves.Registry.ListFormerIDs(ctx, volumes)
}
