// Package volume is the control plane of volumes: it runs their commands, starts and
// stops the writers of a node, and maintains the volumes that have no writer.
//
// Invariants:
//   - A writer starts only in an epoch that was raised for it, after the log of all
//     earlier epochs is closed and their read lease has expired or was surrendered.
//   - A command validates its arguments before it raises an epoch, and the transaction
//     that raises it repeats the checks of the volume's state.
//   - A command reads a past state only from a pinned root that has every write
//     acknowledged before that instant.
//   - Timeouts only select between two safe ways to make progress.
package volume

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/scheduling"
	"github.com/varve-storage/varve/internal/space"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/transport"
	"github.com/varve-storage/varve/internal/volume/datapath"
	"github.com/varve-storage/varve/internal/volume/destage"
	"github.com/varve-storage/varve/internal/volume/heat"
	"github.com/varve-storage/varve/internal/volume/retention"
	"github.com/varve-storage/varve/internal/writelog"
)

const (
	defaultMaintenanceInterval = 5 * time.Second
	// clockSampleInterval bounds the delay until a step that this node has followed is stored.
	clockSampleInterval = time.Second
	// maxTailCount bounds the log tails of other writers that a node publishes at once, apart from blocked ones.
	maxTailCount = 8
	// commandConcurrency is the number of volumes that one command works on at once.
	commandConcurrency = 64
)

// Config configures a Manager.
type Config struct {
	Self     id.Node
	Boot     id.Boot
	Catalog  *catalog.Catalog
	Members  membership.View
	Endpoint *transport.Endpoint
	Log      *writelog.Client
	Pool     destage.Pool
	Index    *timeindex.Store
	// Clock must be synchronized before Run and before any command.
	Clock clock.Tracker
	// Local defaults to clock.System.
	Local    clock.Local
	Exporter Exporter
	// OpenReader returns the reader of a volume with imports. It defaults to Pool.
	// A pool.Prefetcher gets sequential readahead.
	OpenReader func(imports []id.Move) pool.Reader
	// Limits defaults to datapath.DefaultLimits.
	Limits datapath.Limits
	// Memory defaults to a budget of scheduling.DefaultMemoryBytes.
	Memory *scheduling.MemoryBudget
	// Space defaults to an account without a limit.
	Space *space.Account
	// OnScan, if set, receives all volume records after each scan by this node. It must not block or change them.
	OnScan func([]catalog.Volume)
	// MaintenanceInterval is the shortest time between two scans of the volumes. It defaults to 5 s.
	MaintenanceInterval time.Duration
	Logger              *slog.Logger
	Registerer          prometheus.Registerer
}

// Manager runs volume commands. Every method works from any node, and is safe to call
// again after an interruption.
type Manager struct {
	// allNodesUpSince is nil while a node is down.
	allNodesUpSince atomic.Pointer[time.Time]

	config    Config
	datapath  datapath.Config
	destage   *destage.Service
	retention *retention.Clock
	tailSlots scheduling.ExpiringSlots
	trimSlot  scheduling.StaggerSlot
	views     viewSet

	// ctx outlives requests and Run. It ends in Close.
	ctx     context.Context
	cancel  context.CancelFunc
	started chan struct{}
	tasks   sync.WaitGroup

	// claimLocks makes raising an epoch and registering its attachment one step.
	claimLocks [64]*semaphore.Weighted

	mutex       sync.Mutex
	isClosing   bool
	attachments map[id.Volume]*localAttachment
}

// NewManager returns a Manager and registers its transport handlers, which wait for Run.
func NewManager(config Config) *Manager {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Local = cmp.Or[clock.Local](config.Local, clock.System{})
	config.Limits = cmp.Or(config.Limits, datapath.DefaultLimits)
	config.Memory = cmp.Or(config.Memory, scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil))
	config.Space = cmp.Or(config.Space, space.NewAccount())
	config.MaintenanceInterval = cmp.Or(config.MaintenanceInterval, defaultMaintenanceInterval)
	retentionClock := retention.NewClock(config.Catalog, config.Clock, config.Local)
	service := destage.NewService(destage.Config{
		Catalog: config.Catalog, Pool: config.Pool, Index: config.Index, OpenReader: config.OpenReader, Retention: retentionClock,
		OnPoolFull: config.Space.NotePoolRefusal, Logger: config.Logger, Registerer: config.Registerer,
	})
	m := &Manager{
		config: config,
		datapath: datapath.Config{
			Catalog: config.Catalog, Log: config.Log, Members: config.Members, Pool: config.Pool, Destage: service, Clock: config.Clock,
			Budget: datapath.NewBudget(config.Limits, config.Memory, config.Space, config.Registerer), Logger: config.Logger,
			Heat: heat.NewStore(heat.Config{
				Catalog: config.Catalog, Pool: config.Pool, Index: config.Index, OpenReader: service.OpenReader,
				BudgetBytes: config.Memory.ScaleSize(heat.DefaultBudgetBytes),
			}),
		},
		destage:     service,
		retention:   retentionClock,
		tailSlots:   make(scheduling.ExpiringSlots, maxTailCount),
		trimSlot:    scheduling.NewStaggerSlot(),
		views:       newViewSet(config.Catalog),
		started:     make(chan struct{}),
		attachments: map[id.Volume]*localAttachment{},
	}
	for index := range m.claimLocks {
		m.claimLocks[index] = semaphore.NewWeighted(1)
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.registerHandlers()
	return m
}

// Run resumes and follows this node's attachments, and takes part in maintenance, until
// ctx ends. Writers keep running until Close.
func (m *Manager) Run(ctx context.Context) error {
	close(m.started)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return m.config.Catalog.WatchAttachments(groupContext, m.config.Self, m.observeAttachments)
	})
	group.Go(func() error { return m.saveHeatPeriodically(groupContext) })
	group.Go(func() error { return m.sampleStalls(groupContext) })
	group.Go(func() error { return m.watchViews(groupContext) })
	group.Go(func() error {
		return m.retention.Run(groupContext, min(clockSampleInterval, m.config.MaintenanceInterval))
	})
	group.Go(func() error { return newMaintainer(m).run(groupContext) })
	group.Go(func() error { return m.trackRejoinTime(groupContext) })
	m.startTask(m.pruneDevices)
	m.startTask(func() { m.datapath.Budget.Run(m.ctx) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// Close publishes the logs of this node's writers and surrenders their leases, or aborts
// the writers when ctx ends. The attachments remain, for the next start of the node.
func (m *Manager) Close(ctx context.Context) error {
	m.mutex.Lock()
	m.isClosing = true
	attachments := slices.Collect(maps.Values(m.attachments))
	m.mutex.Unlock()
	err := runForEach(attachments, func(attachment *localAttachment) error {
		if writer := attachment.getWriter(); writer != nil {
			return writer.Close(ctx, destage.Change{})
		}
		return nil
	})
	m.cancel()
	m.tasks.Wait()
	return err
}

// CountWriters returns the number of volumes that are attached to this node. It does not block.
func (m *Manager) CountWriters() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.attachments)
}

// ListLostLogs returns an ErrDataLost for each writer of this node that cannot start because its log is lost.
func (m *Manager) ListLostLogs() (losses []error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, attachment := range m.attachments {
		if err := attachment.getOpenError(); errors.Is(err, ErrDataLost) {
			losses = append(losses, err)
		}
	}
	return losses
}

// ListRefusedVolumes returns the sorted names of this node's volumes whose writes are refused for lack of space.
func (m *Manager) ListRefusedVolumes() (names []string) {
	m.mutex.Lock()
	attachments := slices.Collect(maps.Values(m.attachments))
	m.mutex.Unlock()
	for _, attachment := range attachments {
		if writer := attachment.getWriter(); writer != nil && writer.IsRefusingWrites() {
			names = append(names, attachment.getExport().Name)
		}
	}
	slices.Sort(names)
	return names
}

// startTask runs task in the background, unless the manager is closing.
func (m *Manager) startTask(task func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isClosing {
		m.tasks.Go(task)
	}
}

// logFailure reports the failure of background work, unless ctx has ended.
func (m *Manager) logFailure(ctx context.Context, err error, message string, arguments ...any) {
	if err != nil && ctx.Err() == nil {
		m.config.Logger.Warn(message, append(arguments, "error", err)...)
	}
}

// runForEach runs operation for all items, commandConcurrency at a time, and joins the errors in order.
func runForEach[T any](items []T, operation func(T) error) error {
	errs := make([]error, len(items))
	var group errgroup.Group
	slots := make(scheduling.ExpiringSlots, commandConcurrency)
	for index, item := range items {
		slots.StartOperation(&group, func() error {
			errs[index] = operation(item)
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(errs...))
}
