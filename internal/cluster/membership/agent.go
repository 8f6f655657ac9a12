package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// publishIntervalPerNode times the node count, in whole steps of publishIntervalStep, is the least
	// time between two snapshots, because each costs every user of the view a pass over the nodes.
	publishIntervalPerNode = 250 * time.Microsecond
	publishIntervalStep    = 10 * time.Millisecond
	// minSaveInterval limits the rewrites of the cache file while many nodes change.
	minSaveInterval = time.Second
	cacheFileName   = "members"
)

var (
	// ErrNameInUse means that another process is registered under this node's name.
	ErrNameInUse = errors.New("node name is in use by another process")
	// ErrRemoved means that an administrator removed this node or declared it destroyed.
	ErrRemoved = errors.New("node was removed from the cluster")
	// ErrForeignCatalog means that the catalog is not the one that this node's data belongs to.
	ErrForeignCatalog = errors.New("data directory belongs to another catalog")
)

// AgentConfig configures NewAgent.
type AgentConfig struct {
	// Self supplies Name, Address, Zone, Directory, Boot, CapacityBytes and IsClientOnly.
	// MaxClusterVersion defaults to version.MaxCluster.
	Self    Node
	Catalog *catalog.Catalog
	// FS defaults to vfs.Default.
	FS vfs.FS
	// Directory holds the last known membership.
	Directory string
	// CatalogID is the catalog that the node's data belongs to. It defaults to LoadCatalogID.
	CatalogID id.Catalog
	// SaveCatalogID, if set, durably stores the ID of the node's first catalog, before the node registers there.
	SaveCatalogID func(id.Catalog) error
	// ClusterVersion is the highest that an earlier process has passed to SaveClusterVersion.
	ClusterVersion version.Cluster
	// SaveClusterVersion, if set, durably stores a cluster version before the view shows it.
	SaveClusterVersion func(version.Cluster) error
	// BeforeRejoin, if set, must succeed before this process is up again after it has counted as down.
	BeforeRejoin func(context.Context) error
	// IsClockSynchronized, if set, reports whether this process knows cluster time. It is used only with Endpoint.
	IsClockSynchronized func() bool
	// Locks are held by this process until it exits. A predecessor that had one of them is replaced at once.
	Locks []LockID
	// Endpoint, if set, checks its connections against the view.
	Endpoint *transport.Endpoint
	Logger   *slog.Logger
}

// Agent keeps one node registered and up, and is that node's View.
type Agent struct {
	View
	*Registry
	config     AgentConfig
	publisher  *Publisher
	catalogID  id.Catalog
	claimLog   rate.Sometimes
	registered chan struct{}
	// hasJoinedBefore means that an earlier process has reached the catalog from this directory.
	hasJoinedBefore bool
	// restoreTime is the catalog.Restore.Time of the catalog that has all nodes of the view.
	restoreTime atomic.Int64
	// heartbeatCount counts the heartbeats that have reached the catalog's leader.
	heartbeatCount atomic.Int64
	// ownLiveness is the newest liveness record of this node in the catalog.
	ownLiveness atomic.Pointer[nodeRecord]
	// changedCapacityBytes replaces that of config.Self unless it is zero.
	changedCapacityBytes atomic.Uint64
}

// cacheFile lets a restarted node name its peers before the catalog is available.
type cacheFile struct {
	CatalogID id.Catalog
	Nodes     []Node
	// RestoreTime is Agent.restoreTime.
	RestoreTime int64 `cbor:",omitempty"`
}

func getCacheFile(fileSystem vfs.FS, directory string) catalog.CacheFile {
	return catalog.CacheFile{FS: fileSystem, Path: filepath.Join(directory, cacheFileName)}
}

func loadCache(fileSystem vfs.FS, directory string, logger *slog.Logger) (cache cacheFile, err error) {
	err = getCacheFile(fileSystem, directory).LoadIfReadable(&cache, logger)
	return cache, err
}

// LoadCatalogID returns the catalog of the membership that is cached in directory, if any. Release 0.1.0 stores it nowhere else.
func LoadCatalogID(fileSystem vfs.FS, directory string, logger *slog.Logger) (id.Catalog, error) {
	cache, err := loadCache(fileSystem, directory, logger)
	return cache.CatalogID, err
}

// NewAgent returns an agent whose view has the last known nodes, all of them down.
func NewAgent(config AgentConfig) (*Agent, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.FS = cmp.Or(config.FS, vfs.Default)
	if err := fileio.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, err
	}
	cache, err := loadCache(config.FS, config.Directory, config.Logger)
	if err != nil {
		return nil, err
	}
	for index := range cache.Nodes {
		cache.Nodes[index].Up, cache.Nodes[index].DownSince = false, time.Now()
		cache.Nodes[index].IsPartlyConnected, cache.Nodes[index].UnreachableCount = false, 0
		cache.Nodes[index].MaxClusterVersion = max(cache.Nodes[index].MaxClusterVersion, version.Cluster1)
	}
	config.Self.MaxClusterVersion = cmp.Or(config.Self.MaxClusterVersion, version.MaxCluster)
	if err := checkVersionSupport(config.Self, config.ClusterVersion); err != nil {
		return nil, err
	}
	publisher := NewPublisher(NewSnapshot(cache.Nodes).WithClusterVersion(config.ClusterVersion))
	agent := &Agent{
		View: publisher, Registry: NewRegistry(config.Catalog),
		config: config, publisher: publisher, catalogID: cmp.Or(config.CatalogID, cache.CatalogID), registered: make(chan struct{}),
		claimLog: rate.Sometimes{Interval: nameConflictTimeout},
	}
	agent.hasJoinedBefore = agent.catalogID != ""
	agent.restoreTime.Store(cache.RestoreTime)
	agent.updateEndpoint(publisher.GetSnapshot(), viewRevisions{})
	return agent, nil
}

// Registered returns a channel that is closed once the view shows this process as up.
func (a *Agent) Registered() <-chan struct{} { return a.registered }

// Run registers the node and keeps it up. When ctx ends, it marks the node as down and
// returns nil. After ErrNameInUse, ErrRemoved or ErrForeignCatalog the process must stop.
func (a *Agent) Run(ctx context.Context) error {
	err := a.runUntilError(ctx)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (a *Agent) runUntilError(ctx context.Context) error {
	if err := a.verifyCatalogID(ctx); err != nil {
		return err
	}
	if err := a.addNodesToRestoredCatalog(ctx); err != nil {
		return err
	}
	if err := a.registerNode(ctx); err != nil {
		return err
	}
	if err := a.raiseClusterVersion(ctx); err != nil {
		return err
	}
	needsLivenessRestore := make(chan struct{}, 1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.sendHeartbeats(ctx) })
	group.Go(func() error { return a.maintainLivenessRecord(ctx, needsLivenessRestore) })
	group.Go(func() error { return a.watchNodes(ctx, needsLivenessRestore) })
	group.Go(func() error { return a.watchRestores(ctx) })
	group.Go(func() error { return a.saveChanges(ctx) })
	group.Go(func() error { return a.maintainClusterVersion(ctx) })
	if !a.config.Self.IsClientOnly {
		group.Go(func() error { return a.removeVanishedClients(ctx) })
	}
	if a.config.Endpoint != nil {
		group.Go(func() error { return a.monitorConnectivity(ctx) })
	}
	return group.Wait()
}

func (a *Agent) watchNodes(ctx context.Context, needsLivenessRestore chan<- struct{}) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Downtime is not counted from the cached view, which may precede a long catalog outage.
	snapshot, isRegistered := NewSnapshot(nil), false
	var revisions viewRevisions
	err := a.records.Watch(ctx, "", func(records map[string]catalog.Record[nodeRecord]) {
		switch isOutdated, err := a.recoverDroppedNodes(ctx, snapshot, records); {
		case err != nil:
			cancel(err)
			return
		case isOutdated:
			return
		}
		adopted, err := a.adoptClusterVersion(ctx, buildSnapshot(records, snapshot))
		if err != nil {
			cancel(err)
			return
		}
		snapshot = adopted
		a.ownLiveness.Store(new(records[livenessKeyPrefix+string(a.config.Self.Name)].Value))
		if !slices.Equal(snapshot.nodes, a.GetSnapshot().nodes) || snapshot.clusterVersion != a.GetSnapshot().clusterVersion {
			revisions.observeRecords(records, a.config.Self)
			a.updateEndpoint(snapshot, revisions)
			a.publisher.PublishSnapshot(snapshot)
		}
		record, exists := records[nodeKeyPrefix+string(a.config.Self.Name)]
		if err := a.checkOwnRecord(&record.Value, exists); err != nil {
			cancel(err)
		} else if self, _ := snapshot.GetNode(a.config.Self.Name); !self.Up || records[livenessKeyPrefix+string(self.Name)].Value.Claimant != 0 {
			notify.Send(needsLivenessRestore)
		} else if !isRegistered {
			isRegistered = true
			close(a.registered)
		}
		_ = retry.Sleep(ctx, (time.Duration(len(snapshot.nodes)) * publishIntervalPerNode).Truncate(publishIntervalStep)) // Watch checks ctx.
	})
	return cmp.Or(context.Cause(ctx), err)
}

func buildSnapshot(records map[string]catalog.Record[nodeRecord], previous *Snapshot) *Snapshot {
	nodes := make([]Node, 0, len(previous.nodes)+1)
	for key, record := range records {
		name, isNode := strings.CutPrefix(key, nodeKeyPrefix)
		if !isNode {
			continue
		}
		value := record.Value
		node := Node{
			Name: id.Node(name), Address: value.Address, Zone: value.Zone, Boot: value.Boot, Directory: value.Directory,
			Voter: value.Voter, State: value.State, CapacityBytes: value.CapacityBytes, IsClientOnly: value.IsClientOnly,
			Up: records[livenessKeyPrefix+name].Value.Boot == value.Boot && value.State != Destroyed,
		}
		node.MaxClusterVersion = getMaxClusterVersion(records, name)
		if !node.Up {
			node.DownSince = time.Now()
			if old, exists := previous.GetNode(node.Name); exists && !old.Up && old.Boot == node.Boot {
				node.DownSince = old.DownSince
			}
		}
		if maintenance, exists := records[maintenanceKeyPrefix+name]; exists {
			node.MaintenanceEnd = time.Unix(0, maintenance.Value.MaintenanceEnd)
		}
		if value.StoreFailed {
			old, _ := previous.GetNode(node.Name)
			node.StoreFailedSince = cmp.Or(old.StoreFailedSince, time.Now())
		}
		nodes = append(nodes, node)
	}
	markPartlyConnected(nodes, records)
	return NewSnapshot(nodes).WithClusterVersion(records[catalog.ClusterVersionKey].Value.ClusterVersion)
}

// checkOwnRecord returns an error unless the node's record still belongs to this process.
func (a *Agent) checkOwnRecord(record *nodeRecord, exists bool) error {
	switch {
	case !exists || record.State == Destroyed:
		return fmt.Errorf("%s: %w", a.config.Self.Name, ErrRemoved)
	case record.Boot != a.config.Self.Boot:
		return a.newNameInUseError(record.Address)
	}
	return nil
}

func (a *Agent) newNameInUseError(address string) error {
	return fmt.Errorf("%s: %w at %s; stop that process or choose another name", a.config.Self.Name, ErrNameInUse, address)
}

// saveChanges saves once more after ctx ends, so that a restart without a quorum knows the newest nodes.
func (a *Agent) saveChanges(ctx context.Context) error {
	for {
		changed, stopErr, nodeCount := a.Changed(), ctx.Err(), a.GetSnapshot().CountNodes()
		if err := a.saveCache(); err != nil {
			a.config.Logger.Warn("cannot save the membership cache", "error", err)
		}
		if stopErr != nil {
			return stopErr
		}
		a.waitForNextSave(ctx, nodeCount)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// waitForNextSave waits for minSaveInterval, or until the view has fewer than nodeCount nodes.
// After a power loss, a removed node in the cache would count as missing.
func (a *Agent) waitForNextSave(ctx context.Context, nodeCount int) {
	ctx, cancel := context.WithTimeout(ctx, minSaveInterval)
	defer cancel()
	for changed := a.Changed(); a.GetSnapshot().CountNodes() >= nodeCount && notify.Wait(ctx, changed) == nil; {
		changed = a.Changed()
	}
}

func (a *Agent) saveCache() error {
	return getCacheFile(a.config.FS, a.config.Directory).Save(cacheFile{CatalogID: a.catalogID, RestoreTime: a.restoreTime.Load(), Nodes: a.GetSnapshot().nodes})
}
