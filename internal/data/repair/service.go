// Package repair keeps every block of the pool on its three owners.
//
// Handoff, repair and rebalancing share one mechanism. An owner compares range
// summaries with the other holders of a partition and copies what it lacks. Any
// other node offers what it has to the owners, and then drops it. The stores'
// contents are the only state, so the work resumes after any interruption.
//
// Invariants:
//   - A node drops a copy only after all three owners have confirmed a durable
//     copy with at least its GC stamp, under the table that is still the node's
//     own during the drop, and only if the stamp has not risen since.
//   - A former holder releases itself only after it has installed a table that
//     sends it no puts, and then found the partition empty. After a loss it also waits until the pool
//     is repaired and, while it has an unreadable disk, until no retained block is missing.
//   - An owner releases an unreachable former holder only after it has copied
//     from all reachable holders under such a table, and only if the unreachable holders
//     that shared a table and the nodes with unresolved losses are at most two, or all unreachable
//     ones are destroyed. A holder that may have the last copy thus stays listed.
//   - A node whose disks are older than it left them keeps the pool unhealthy until it has scrubbed them.
//   - A partition is degraded from any event that may have cost a copy until
//     a comparison that started after that event has completed. A full owner completes it
//     once three other holders have confirmed each block that it lacks.
//   - After three nodes have lost disks or copies before a repair was complete, the pool is
//     unhealthy until a walk has found every retained block that they can have lost.
//   - A block is lost only if pool.Client.Locate proves its absence. One whose state is unknown keeps
//     the pool unhealthy, and the walk is repeated until it is found or lost.
//   - After the upgrade from release 0.1.0, the pool is unhealthy until every node has passed
//     all its copies to their owners, and such a walk has ended. Handoff keeps them meanwhile.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Defaults of Config.
const (
	DefaultBytesPerSecond = 50_000_000
	DefaultScrubInterval  = 7 * 24 * time.Hour
)

const copyLockCount = 64

// Config configures a Service.
type Config struct {
	Boot     id.Boot
	Endpoint *transport.Endpoint
	Catalog  *catalog.Catalog
	Members  membership.View
	Tables   *placement.Cache
	Store    *blockstore.Store
	Server   *pool.Server
	Client   *pool.Client
	Index    *timeindex.Store
	// IsClientOnly means that this node stores nothing. It only follows the pool's state, and reports its late puts.
	IsClientOnly bool
	// BytesPerSecond limits what this node copies while it serves foreground requests, or what
	// a new node copies from each other one. An idle node copies idleRateFactor times as fast.
	BytesPerSecond int
	Scheduler      *scheduling.Scheduler
	// ScrubInterval is the mean time between background scrubs of this node's disks.
	ScrubInterval time.Duration
	// BaselineBlockCount is the size of the resolver's store from which it keeps a baseline.
	BaselineBlockCount uint64
	// OpenReader returns the reader of a root whose pages may be in another cluster.
	OpenReader func(imports []id.Move) pool.Reader
	// ListAbsentAtSources returns the hashes that no source of imports has. Only roots with imports need it and OpenReader.
	ListAbsentAtSources func(ctx context.Context, imports []id.Move, hashes []block.Hash) ([]block.Hash, error)
	// PublishDirectWrites makes the roots name the blocks that only logs name. It is optional, and
	// precedes the walk after three disk losses.
	PublishDirectWrites func(context.Context) error
	// ScrubLog, which is optional, verifies and repairs this node's log files.
	ScrubLog func(context.Context) error
	// IsSweeping reports whether this node has deleted garbage that other nodes
	// still have. It is optional, and postpones periodic comparisons.
	IsSweeping func() bool
	// ObserveDrop, which is optional, precedes each drop of entries that were handed off.
	ObserveDrop func([]blockstore.Entry)
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Service is one node's part of repair, scrub and cluster status.
type Service struct {
	config    Config
	self      id.Node
	lifetime  context.Context // Ends with Run.
	stop      context.CancelFunc
	startTime time.Time
	backlog   *backlog
	throttle  *throttle
	// copyLocks keep a comparison and an offer from copying the same block twice.
	copyLocks      [copyLockCount]*semaphore.Weighted
	extraCopySlots *semaphore.Weighted
	damage         atomic.Pointer[damageRecord]
	diskLosses     *diskLosses
	garbage        unsweptGarbage
	// These times belong to resolveDiskLosses.
	nextPartialWalk, nextRepeatedWalk, nextEarlyCheck time.Time
	// isVerifyingStore is set during the scrub of an outdated store.
	isVerifyingStore atomic.Bool
	// isStoreVerified is set once that scrub, if any, has ended and the serial has risen.
	isStoreVerified atomic.Bool
	// hasUnreadableCopy and needsNewSerial wake replaceUnreadableCopies and raiseSerials.
	hasUnreadableCopy, needsNewSerial chan struct{}
	// serialRequests passes the result channel of each InvalidateDiskImages to raiseSerials.
	serialRequests chan chan<- error
	// hasUnscrubbedLoss is set from a bad copy until the end of a scrub of this node's disks.
	hasUnscrubbedLoss atomic.Bool
	runningScrubCount atomic.Int32
	// isFilling is the last result of detectFill.
	isFilling atomic.Bool
	// lossTokens maps each lossTokenKey to its last compareRequest.LossToken.
	lossTokens sync.Map
	// runningCopies has a chan struct{} as a key from each fetch of blocks until they are stored. It is then closed.
	runningCopies sync.Map

	copiedBlockCount, copiedBytes, droppedBlockCount, lookupCount atomic.Uint64
}

// NewService registers the repair methods on config.Endpoint.
func NewService(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.ScrubInterval = cmp.Or(config.ScrubInterval, DefaultScrubInterval)
	config.BaselineBlockCount = cmp.Or(config.BaselineBlockCount, DefaultBaselineBlockCount)
	isStoreEmpty := config.Store.GetUsage().BlockCount == 0
	s := &Service{
		config:    config,
		startTime: time.Now(),
		self:      config.Endpoint.GetSelf(),
		backlog:   newBacklog(config.Endpoint.GetSelf(), config.Tables, config.Members, isStoreEmpty),
		throttle:  newThrottle(cmp.Or(config.BytesPerSecond, DefaultBytesPerSecond), config.Scheduler),
	}
	s.diskLosses = newDiskLosses(config, s.backlog.hasProgress)
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.serialRequests = make(chan chan<- error)
	s.hasUnreadableCopy, s.needsNewSerial = make(chan struct{}, 1), make(chan struct{}, 1)
	s.extraCopySlots = semaphore.NewWeighted(extraCopySlotCount)
	for index := range s.copyLocks {
		s.copyLocks[index] = semaphore.NewWeighted(1)
	}
	s.registerMetrics()
	config.Client.SetUnlistedSource(s.listUnlistedNodes)
	config.Server.ObserveSparePuts(s.backlog.addSparePuts)
	s.garbage.isLoaded = make(chan struct{})
	transport.HandleTyped(config.Endpoint, compareMethod, s.handleCompare)
	transport.HandleTyped(config.Endpoint, catchUpMethod, s.handleCatchUp)
	transport.HandleTyped(config.Endpoint, finishBacklogMethod, s.handleFinishBacklog)
	transport.HandleTyped(config.Endpoint, raiseSerialMethod, s.handleRaiseSerial)
	transport.HandleTyped(config.Endpoint, offerMethod, s.handleOffer)
	transport.HandleTyped(config.Endpoint, delegateMethod, s.handleDelegate)
	transport.HandleTyped(config.Endpoint, reportMethod, s.handleReport)
	transport.HandleTyped(config.Endpoint, scrubNodeMethod, s.handleScrubNode)
	transport.HandleTyped(config.Endpoint, scrubRootMethod, s.handleScrubRoot)
	transport.HandleTyped(config.Endpoint, lookupMethod, s.handleLookup)
	transport.HandleTyped(config.Endpoint, lastPutMethod, s.handleLastPut)
	transport.HandleTyped(config.Endpoint, checkViewMethod, s.handleCheckView)
	return s
}

// Run repairs in the background. It returns nil when ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.stop()
	group, groupContext := errgroup.WithContext(ctx)
	tasks := []func(context.Context) error{
		s.replaceUnreadableCopies, s.scrubAfterLosses,
		s.runTasks, s.publishReleases, s.watchDamage, s.scrubPeriodically, s.comparePeriodically,
		s.diskLosses.watchRecords, s.resolveDiskLosses, s.maintainSerial, s.maintainBaseline,
		s.watchRecount, s.driveRecount, s.notifySuccessors, s.queryStaleClients, s.watchMissedSweeps,
	}
	if s.config.IsClientOnly {
		tasks = []func(context.Context) error{s.runTasks, s.watchDamage, s.diskLosses.watchRecords, s.watchRecount, s.notifySuccessors}
	}
	for _, run := range tasks {
		group.Go(func() error { return run(groupContext) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// ReportLoss schedules the repair of copies that the store has discarded or cannot read. It does not block.
func (s *Service) ReportLoss(loss blockstore.HashRange) {
	s.backlog.addLoss(loss)
	if loss != blockstore.AllHashes {
		s.hasUnscrubbedLoss.Store(true)
		notify.Send(s.hasUnreadableCopy)
	}
	notify.Send(s.needsNewSerial)
}
