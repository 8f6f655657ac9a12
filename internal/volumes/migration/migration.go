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

// Service connects the parts that move volumes, and runs their background tasks. Any node runs the commands of the exported ones.
type Service struct {
	*core
	Commands *Commands
	Pairing  *Pairing
	Recovery *Recovery
	Reporter *Reporter

	hydrator *hydrator
	driver   *driver
	claimLog *claimLog
	expirer  *expirer
}

// NewService registers the parts' methods on config.Link. Each part uses only those before it.
func NewService(config Config) *Service {
	c := &core{config}
	s := &Service{core: c, Reporter: &Reporter{core: c}, claimLog: newClaimLog(c)}
	admission, source, destination := &admission{core: c}, &source{core: c}, &destination{core: c}
	s.hydrator = &hydrator{core: c, destination: destination}
	s.driver = &driver{core: c, source: source, destination: destination, hydrator: s.hydrator, steps: stepTracker{steps: map[stepKey]stepProgress{}}}
	s.hydrator.config = hydration.Config{Catalog: c.Catalog, Registry: c.Registry, Gateway: c.Gateway, Index: c.Index, OnProgress: s.driver.steps.recordStoredBatch}
	s.expirer = &expirer{core: c, claimLog: s.claimLog}
	s.Commands = &Commands{core: c, admission: admission, abortListingSlots: semaphore.NewWeighted(abortListingConcurrency)}
	history := &historyExchange{core: c, source: source, destination: destination}
	replayer := &replayer{core: c, source: source, destination: destination, hydrator: s.hydrator, historyExchange: history, claimLog: s.claimLog}
	selector := &ownershipResolver{core: c, historyExchange: history, claimLog: s.claimLog}
	s.Recovery = &Recovery{core: c, replayer: replayer, ownershipResolver: selector, claimLog: s.claimLog}
	s.Pairing = &Pairing{core: c, admission: admission, source: source, destination: destination, hydrator: s.hydrator, replayer: replayer}

	c.Link.ClusterName = c.Cluster
	link.Handle(c.Link, checkMethod, admission.handleCheck)
	link.Handle(c.Link, prepareMethod, destination.handlePrepare)
	link.Handle(c.Link, importMethod, requireReplayedMoves(c, destination.handleImport))
	link.Handle(c.Link, refuseMethod, requireReplayedMoves(c, destination.handleRefuse))
	link.Handle(c.Link, reportMethod, s.Reporter.handleReport)
	link.Handle(c.Link, offerMethod, requireReplayedMoves(c, source.handleOffer))
	link.Handle(c.Link, snapshotsMethod, source.handleSnapshots)
	link.Handle(c.Link, releaseMethod, requireReplayedMoves(c, source.handleRelease))
	link.Handle(c.Link, historyMethod, history.handleHistory)
	link.Handle(c.Link, manifestMethod, history.handleManifest)
	link.Handle(c.Link, manifestPageMethod, history.handleManifestPage)
	link.Handle(c.Link, searchMethod, requireReplayedMoves(c, selector.handleSearch))
	link.Handle(c.Link, claimMethod, requireReplayedMoves(c, s.claimLog.handleClaims))
	link.Handle(c.Link, gatewaysMethod, s.Pairing.handleGateways)
	link.Handle(c.Link, expirableMethod, s.expirer.selectExpirableMoves)
	return s
}

// Run serves the peers that connect to listener and drives moves, until ctx ends.
func (s *Service) Run(ctx context.Context, listener net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{
		s.Registry.Run, s.driver.driveMoves, s.expirer.expireOutcomesPeriodically, s.hydrator.endUnneededHydrationsPeriodically, s.Pairing.followGateways,
		s.claimLog.deliverClaims, (&earlierMoveRecorder{core: s.core, hydrator: s.hydrator}).recordEarlierMovesOnce,
	} {
		group.Go(func() error { return task(ctx) })
	}
	group.Go(func() error { return s.Handovers.Run(ctx, s.expirer.selectExpiredMoves) })
	group.Go(func() error { return s.Link.Serve(ctx, listener) })
	restoreChanged := make(chan struct{}, 1)
	group.Go(func() error { return s.Catalog.WatchRestore(ctx, func() { notify.Send(restoreChanged) }) })
	group.Go(func() error { return s.Recovery.recoverAfterRestores(ctx, restoreChanged) })
	return group.Wait()
}

// ListWarnings describes the blocked moves that this node drives, and the peers that only other nodes reach. It does not block.
func (s *Service) ListWarnings() []string { return s.driver.listWarnings() }

// GetRecoveryStatus reads only this cluster's catalog.
func (s *Service) GetRecoveryStatus(ctx context.Context) (RecoveryStatus, error) {
	return s.Recovery.getStatus(ctx)
}

// CountDegradedRecords returns the number of handover records with fewer than three copies.
func (s *Service) CountDegradedRecords(ctx context.Context) (int, error) {
	return s.Handovers.CountDegradedRecords(ctx, s.expirer.selectExpiredMoves)
}
