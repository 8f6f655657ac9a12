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
	"fmt"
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
type Service struct {
	Config
	hydration hydration.Config
	steps     stepTracker
	// abortListingSlots bounds the memory of concurrent calls of Abort.
	abortListingSlots *semaphore.Weighted
}

// NewService registers the service's methods on config.Link.
func NewService(config Config) *Service {
	s := &Service{Config: config, hydration: hydration.Config{
		Catalog: config.Catalog, Registry: config.Registry, Gateway: config.Gateway, Index: config.Index,
	}}
	s.steps.steps, s.hydration.OnProgress = map[stepKey]stepProgress{}, s.steps.recordStoredBatch
	s.abortListingSlots = semaphore.NewWeighted(abortListingConcurrency)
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
	restoreChanged := make(chan struct{}, 1)
	group.Go(func() error { return s.Catalog.WatchRestore(ctx, func() { notify.Send(restoreChanged) }) })
	group.Go(func() error { return s.recoverAfterRestores(ctx, restoreChanged) })
	return group.Wait()
}

func (s *Service) readTime() clock.Timestamp { return s.Clock.ReadInterval().Midpoint() }

// isCoordinator reports whether this node does the work that concerns all moves.
func (s *Service) isCoordinator() bool {
	return s.Members.GetSnapshot().SelectOwner(uint64(catalog.UnconfirmedMove)) == s.Self
}

// checkMovesReplayed must precede any decision about a move.
func (s *Service) checkMovesReplayed(ctx context.Context) error {
	isReplaying, err := s.Registry.IsReplaying(ctx)
	if isReplaying {
		return fmt.Errorf("%w: the catalog of cluster %q was restored, and waits until every node and peer has answered or is removed", ErrWrongState, s.Cluster)
	}
	return err
}

// checkRestoreConfirmed must precede the start of a move.
func (s *Service) checkRestoreConfirmed(ctx context.Context) error {
	restore, err := s.Catalog.GetRestore(ctx)
	if restore.IsUnconfirmed {
		return fmt.Errorf("%w: the catalog of cluster %q was restored, and no move starts until its volumes are confirmed; see its status", ErrWrongState, s.Cluster)
	}
	return err
}
