// Package migration hands volumes over between paired clusters. A move sends a root;
// the sub-packages pull the blocks.
//
// Invariants:
//   - A volume never has two owners. The source marks it as leaving before it offers
//     it, and takes it back only after the destination has durably refused that move.
//   - The destination decides each move once, and keeps the outcome until neither cluster can have the move open again.
//   - An offered root has every acknowledged write, and no read lease is left on it.
//   - The source's pins have no timeout once the volume is leaving. Only the destination ends them.
//   - Each side saves a handover record before it offers or imports a volume, before it reports or
//     applies a refusal, and before it releases or asks to release the source's blocks.
//   - A restored catalog decides no move until it has replayed those records. Package ownership then selects the owners.
//   - Every step can be repeated by any node, also concurrently. Which node drives a move affects only speed.
package migration

import (
	"context"
	"log/slog"
	"net"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/hydration"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// The errors of Service, besides those of the packages registry and volume.
var (
	ErrRefused         = transport.NewError(0x0820, "the destination refuses the move")
	ErrPeerUnavailable = transport.NewError(0x0821, "the peer cluster does not answer")
	ErrWrongState      = transport.NewError(0x0822, "the state of a move does not allow this")
)

// PoolUsage is measured in stored bytes of one copy.
type PoolUsage struct {
	StoredBytes, AvailableBytes uint64
}

// Config configures a Service.
type Config struct {
	// Cluster is the name of this cluster.
	Cluster     string
	Self        id.Node
	Catalog     *catalog.Catalog
	Members     membership.View
	Clock       clock.Tracker
	Pool        *pool.Client
	Index       *timeindex.Store
	Volumes     *volume.Manager
	Registry    *registry.Registry
	Handovers   *handover.Store
	Standbys    *standby.Service
	Link        *link.Link
	Gateway     *gateway.Gateway
	MeasurePool func(context.Context) PoolUsage
	// CheckNoStrays fails while Pool may report a stored block as absent.
	CheckNoStrays func(context.Context) error
	// ListNodesWithUnreadableDisks returns the nodes for whose disks a get may wait.
	ListNodesWithUnreadableDisks func(context.Context) []id.Node
	// WaitUntilLossesAreChecked, if set, waits while Pool may have lost blocks that a hydration has pulled.
	WaitUntilLossesAreChecked func(context.Context) error
	// GetLossRevision, if set, lets a hydration end that wait by checking its own blocks. The revision changes with each loss.
	GetLossRevision func(context.Context) (_ id.Revision, isSettled bool, _ error)
	Disabled        gateway.Optimizations
	Logger          *slog.Logger
}

// Service runs the commands of moves and pairing on any node, and drives this node's share of the open moves.
// Each part uses only those before it.
type Service struct {
	*core
	*admission
	*source
	*destination
	*hydrator
	*commands
	*reporter
	*driver
	*historyExchange
	*claimLog
	*replayer
	*ownerSelector
	*recovery
	*expirer
	*pairing
}

// NewService registers the service's methods on config.Link.
func NewService(config Config) *Service {
	s := &Service{core: &core{config}}
	s.admission = &admission{core: s.core}
	s.source = &source{core: s.core}
	s.destination = &destination{core: s.core}
	s.hydrator = &hydrator{core: s.core, destination: s.destination}
	s.commands = &commands{core: s.core, admission: s.admission, abortListingSlots: semaphore.NewWeighted(abortListingConcurrency)}
	s.reporter = &reporter{core: s.core}
	s.driver = &driver{core: s.core, source: s.source, destination: s.destination, hydrator: s.hydrator, steps: stepTracker{steps: map[stepKey]stepProgress{}}}
	s.historyExchange = &historyExchange{core: s.core, source: s.source, destination: s.destination}
	s.claimLog = newClaimLog(s.core)
	s.replayer = &replayer{core: s.core, source: s.source, destination: s.destination, hydrator: s.hydrator, historyExchange: s.historyExchange, claimLog: s.claimLog}
	s.ownerSelector = &ownerSelector{core: s.core, historyExchange: s.historyExchange, claimLog: s.claimLog}
	s.recovery = &recovery{core: s.core, replayer: s.replayer, ownerSelector: s.ownerSelector, claimLog: s.claimLog}
	s.expirer = &expirer{core: s.core, claimLog: s.claimLog}
	s.pairing = &pairing{core: s.core, admission: s.admission, source: s.source, destination: s.destination, hydrator: s.hydrator, replayer: s.replayer}
	s.config = hydration.Config{
		Catalog: config.Catalog, Registry: config.Registry, Gateway: config.Gateway, Index: config.Index, OnProgress: s.steps.recordStoredBatch,
	}
	s.registerHandlers()
	return s
}

// Run serves the peers that connect to listener and drives moves, until ctx ends.
func (s *Service) Run(ctx context.Context, listener net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.Registry.Run(ctx) })
	group.Go(func() error { return s.Handovers.Run(ctx, s.selectExpiredMoves) })
	group.Go(func() error { return s.Link.Serve(ctx, listener) })
	group.Go(func() error { return s.driveMoves(ctx) })
	group.Go(func() error { return s.expireOutcomesPeriodically(ctx) })
	group.Go(func() error { return s.endUnneededHydrationsPeriodically(ctx) })
	group.Go(func() error { return s.followGateways(ctx) })
	group.Go(func() error {
		return (&earlierMoveRecorder{core: s.core, hydrator: s.hydrator}).recordEarlierMovesOnce(ctx)
	})
	group.Go(func() error { return s.deliverClaims(ctx) })
	restoreChanged := make(chan struct{}, 1)
	group.Go(func() error { return s.Catalog.WatchRestore(ctx, func() { notify.Send(restoreChanged) }) })
	group.Go(func() error { return s.recoverAfterRestores(ctx, restoreChanged) })
	return group.Wait()
}
