// Package node assembles all components into one node process with one TCP port.
//
// Invariants:
//   - One process at a time uses a data directory, and only under the cluster, catalog and
//     node name that first used it.
//   - The API answers from the moment the port is open, with or without a catalog quorum.
//   - No volume runs before the node is registered, its clock is synchronized
//     and it has the placement table and the revocation list.
//   - Components stop in the reverse order of their start, except that the API stops first.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/clocksync"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/cluster/revocation"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/data/gc"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/repair"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/api"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/store/diskcache"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/sys/audit"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/anomaly/fleet"
	"github.com/varve-storage/varve/internal/volumes/migration"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// Options configures a node. JoinPath, DataDirectory and AdvertiseAddress are required.
type Options struct {
	JoinPath string
	// MarkerDirectory records, outside the data disks, that the cluster has started. The default is the directory of JoinPath.
	MarkerDirectory string
	// DataDirectory holds the write log, the catalog replica and a share of the block pool.
	DataDirectory string
	// ExtraDisks are directories on further disks, for the block pool alone.
	ExtraDisks []string
	// CapacityBytes limits the block pool. With zero, only the file systems do.
	CapacityBytes uint64
	// KeepFreePercent is blockstore.Config.KeepFreePercent.
	KeepFreePercent uint64
	// IsClientOnly makes the node attach volumes, but store no block, log or vote.
	IsClientOnly bool
	// StaysRemoved makes a drained node idle after a restart, instead of joining again.
	StaysRemoved bool
	// RepairBitsPerSecond limits repair beside foreground requests. Zero selects the default.
	RepairBitsPerSecond uint64
	AdvertiseAddress    string
	// ListenAddress defaults to the advertised port: on all interfaces, unless the advertised host is loopback.
	ListenAddress string
	// Name defaults to config.DeriveNodeName.
	Name id.Node
	Zone string
	// MetricsAddress serves metrics and health over plain HTTP, and pprof if it is loopback. Empty serves none.
	MetricsAddress string
	// RuntimeDirectory holds the NBD sockets. It defaults to /tmp/varve-UID.
	RuntimeDirectory string
	// DeviceHolderSocket is device.Config.HolderSocket.
	DeviceHolderSocket string
	// GCInterval is the least time between automatic garbage collections. Zero selects gc.DefaultInterval.
	GCInterval time.Duration
	// LogPreallocationBytes is logstore.Config.PreallocatedBytes.
	LogPreallocationBytes uint64
	// LogSendPolicy selects the log members that receive each batch.
	LogSendPolicy writelog.SendPolicy
	// DirectQueueBytes, if set, replaces the value in datapath.DefaultLimits.
	DirectQueueBytes *uint64
	// MemoryLimitBytes bounds buffers and caches together. Zero selects scheduling.DefaultMemoryBytes.
	MemoryLimitBytes uint64
	// DiskCacheBytes, if set, replaces the default size of the read cache in DataDirectory. Zero turns it off.
	DiskCacheBytes *uint64
	// CgroupMemoryBytes, unless it is zero, bounds those and the hash index.
	CgroupMemoryBytes uint64
	// LimitRuntimeMemory, if set, receives the resulting budget.
	LimitRuntimeMemory func(budgetBytes int64)
	// DisabledMoveOptimizations is for measurements.
	DisabledMoveOptimizations gateway.Optimizations
	// Reload makes the node read its credential from JoinPath again.
	Reload <-chan os.Signal
	Logger *slog.Logger
	// IsLogBlocked, if set, reports whether the output of Logger has stopped accepting lines.
	IsLogBlocked func() bool
	// Environment defaults to the operating system and the embedded etcd.
	Environment *Environment
}

// process is one run of a node.
type process struct {
	lifecycle
	options     Options
	environment *Environment
	join        config.Join
	self        membership.Node
	logger      *slog.Logger
	registry    *prometheus.Registry
	isStarted   atomic.Bool
	auditLog    *audit.Log
	pathProblem atomic.Pointer[string]
	// joinProblem is set while a node that started without blocks has yet to see a healthy cluster.
	joinProblem atomic.Pointer[string]
	// isDraining outlasts the node's membership record.
	isDraining atomic.Bool

	directories *directorySet

	expiringCredentials api.ExpiringCredentials

	credential atomic.Pointer[loadedCredential]
	mux        *transport.Mux
	endpoint   *transport.Endpoint

	voters      Voters
	catalog     *catalog.Catalog
	readiness   *readinessProbe
	members     *membership.Agent
	clock       *clocksync.Tracker
	revocations *revocation.List

	space        *space.Service
	spaceAccount *space.Account

	scheduler  *scheduling.Scheduler
	memory     *scheduling.MemoryBudget
	blocks     *blockstore.Store
	tables     *placement.Cache
	diskCache  *diskcache.Cache
	poolServer *pool.Server
	pool       *pool.Client
	logStore   *logstore.Store
	logServer  *writelog.Server
	log        *writelog.Client
	index      *timeindex.Store
	repair     atomic.Pointer[repair.Service] // The block store may report a loss before this is set.
	earlyLoss  atomic.Pointer[blockstore.HashRange]
	exporter   *exporter
	volumes    *volume.Manager
	collector  *gc.Collector
	moves      *migration.Service
	standbys   *standby.Service
	findings   *fleet.Monitor
}

// Run runs a node until ctx ends, the node is removed from the cluster, or a
// component fails. Only the last is an error.
func Run(ctx context.Context, options Options) error {
	p, err := newProcess(options)
	if err != nil {
		return err
	}
	if options.StaysRemoved {
		return p.runUnlessRemoved(ctx)
	}
	return p.runMember(ctx)
}

func (p *process) runMember(ctx context.Context) error {
	runCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	p.fail = fail
	if err := p.openComponents(); err != nil {
		return errors.Join(err, p.runCleanups())
	}
	stopAPI := p.startAPI()
	if err := p.startComponents(runCtx); err != nil {
		fail(err)
	}
	<-runCtx.Done()

	cause := context.Cause(runCtx)
	p.logger.Info("node is stopping", "cause", cause)
	if errors.Is(cause, context.Cause(ctx)) {
		cause = nil
	} else if errors.Is(cause, membership.ErrRemoved) {
		cause = p.recordRemoval()
	}
	p.isStarted.Store(false)
	stopAPI()
	return errors.Join(cause, p.runCleanups())
}

func newProcess(options Options) (*process, error) {
	if err := options.Normalize(); err != nil {
		return nil, err
	}
	join, err := config.LoadJoin(options.JoinPath)
	if err != nil {
		return nil, err
	}
	p := &process{
		options:     options,
		environment: cmp.Or(options.Environment, newSystemEnvironment()),
		join:        join,
		self:        membership.Node{Name: options.Name, Address: options.AdvertiseAddress, Zone: options.Zone, IsClientOnly: options.IsClientOnly, Boot: id.NewRandom[id.Boot]()},
		logger:      cmp.Or(options.Logger, slog.Default()).With("node", options.Name),
		registry:    prometheus.NewRegistry(),
	}
	if err := checkClientAddress(options, join); err != nil {
		return nil, err
	}
	p.scheduler = scheduling.NewScheduler(p.registry)
	p.self.MaxClusterVersion = cmp.Or(p.environment.MaxClusterVersion, version.MaxCluster)
	return p, p.installCredential(join.Credential)
}

// Normalize validates the addresses and names, and fills in their defaults.
func (o *Options) Normalize() (err error) {
	if o.AdvertiseAddress, err = config.NormalizeAddress(o.AdvertiseAddress); err != nil {
		return err
	}
	if o.KeepFreePercent >= 100 {
		return fmt.Errorf("--keep-free-percent is %d, expected 0 to 99", o.KeepFreePercent)
	}
	o.ListenAddress = cmp.Or(o.ListenAddress, deriveListenAddress(o.AdvertiseAddress))
	o.Name = cmp.Or(o.Name, config.DeriveNodeName(o.AdvertiseAddress))
	if o.Zone != "" {
		err = id.ValidateName(o.Zone)
	}
	return errors.Join(id.ValidateName(string(o.Name)), err, o.normalizeClientOnly(), o.LogSendPolicy.Validate(), validateMemoryLimit(o.MemoryLimitBytes))
}

// openComponents constructs everything from local state. It waits for no other node.
func (p *process) openComponents() error {
	for _, open := range []func() error{
		p.claimDirectories,
		p.openNetwork,
		p.openMonitoring,
		p.openBlockStore,
		p.openMemoryBudget,
		p.openCatalog,
		p.openPool,
		p.openWriteLog,
		p.openSpace,
		p.openVolumes,
		p.openMoves,
		p.openCollector,
		p.openRepair,
		p.openJoinGate,
	} {
		if err := open(); err != nil {
			return err
		}
	}
	return nil
}

// startComponents joins the cluster, and waits as long as that takes.
func (p *process) startComponents(ctx context.Context) error {
	p.logger.Info("node is joining", "cluster", p.join.Cluster, "address", p.self.Address, "version", version.Get(), "boot", p.self.Boot)
	p.startNetwork()
	if err := p.joinCluster(ctx); err != nil {
		return err
	}
	if err := p.waitForMinClusterVersion(ctx); err != nil {
		return err
	}
	p.startTask("drain tracker", p.trackDraining)
	if err := p.startPool(ctx); err != nil {
		return err
	}
	p.startSpace()
	p.startVolumes()
	p.startMoves()
	if p.self.IsClientOnly {
		p.startTask("cache erasure", p.clearCacheAtEachCollection)
	} else {
		p.startTask("garbage collector", p.collector.Run)
	}
	p.startJoinGate()
	p.isStarted.Store(true)
	p.logger.Info("node is ready")
	return nil
}
