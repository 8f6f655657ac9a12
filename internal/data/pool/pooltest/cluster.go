package pooltest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// ClusterOptions configures a Cluster. All fields are optional.
type ClusterOptions struct {
	// NodeCount defaults to 5, PartitionCount to 16 and DownTimeout to one hour.
	NodeCount, PartitionCount int
	DownTimeout               time.Duration
	// CacheBytes defaults to no cache, so that gets reach the stores.
	CacheBytes int
	// NewEndpoint replaces the in-memory network.
	NewEndpoint func(id.Node) *transport.Endpoint
	// ConfigureStore modifies the configuration of each node's store.
	ConfigureStore func(id.Node, *blockstore.Config)
	// WrapStore intercepts the calls of each node's server.
	WrapStore func(id.Node, pool.Store) pool.Store
	// OnStart adds components to each run of a node, before it is reported as up.
	OnStart func(*Node)
}

// Cluster is a pool of real clients, servers and stores in one process, with an
// in-memory network, catalog and disks. Its nodes are named n0, n1 and so on.
type Cluster struct {
	Catalog *catalog.Catalog
	Members *membershiptest.View
	Network *transporttest.Network

	t        testing.TB
	options  ClusterOptions
	database *catalogtest.Store
	mutex    sync.Mutex
	nodes    []*Node
}

// Node is one run of a node of a Cluster.
type Node struct {
	Name id.Node
	Boot id.Boot
	Disk *vfs.MemFS
	// CatalogStore injects faults into this node's Catalog.
	CatalogStore     *catalogtest.Store
	Catalog          *catalog.Catalog
	Endpoint         *transport.Endpoint
	Members          membership.View
	Tables           *placement.Cache
	Store            *blockstore.Store
	Scheduler        *scheduling.Scheduler
	SchedulerMetrics *prometheus.Registry
	Server           *pool.Server
	Client           *pool.Client
	// ListLosses is for the placement controller. OnStart may set it.
	ListLosses func() []id.Node
	// HasUnreadableDisk is for Server.
	HasUnreadableDisk atomic.Bool

	onLoss     atomic.Pointer[func(blockstore.HashRange)]
	lifetime   context.Context
	cancel     context.CancelFunc
	components errgroup.Group
}

// NewCluster returns a cluster whose nodes all have the first table. It stops when the test ends.
func NewCluster(t testing.TB, options ClusterOptions) *Cluster {
	options.NodeCount = cmp.Or(options.NodeCount, 5)
	c := &Cluster{t: t, options: options, Members: membershiptest.NewView(), Network: transporttest.NewNetwork(t)}
	c.Catalog, c.database = catalogtest.NewWithStore(t)
	if options.NewEndpoint == nil {
		c.options.NewEndpoint = c.Network.AddEndpoint
	}
	t.Cleanup(func() {
		for _, node := range c.ListNodes() {
			c.stopNode(node)
		}
	})
	for index := range options.NodeCount {
		c.StartNode(id.Node(fmt.Sprintf("n%d", index)), nil)
	}
	for _, node := range c.ListNodes() {
		_, err := node.Tables.WaitForVersion(t.Context(), 1)
		require.NoError(t, err)
	}
	return c
}

// ListNodes returns the running nodes, in the order of their start.
func (c *Cluster) ListNodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// GetNode returns a running node, or nil.
func (c *Cluster) GetNode(name id.Node) *Node {
	for _, node := range c.ListNodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// StartNode starts a node with a new boot ID on disk or, if that is nil, on an empty disk.
func (c *Cluster) StartNode(name id.Node, disk *vfs.MemFS) *Node {
	node := &Node{
		Name: name, Boot: id.NewRandom[id.Boot](), Disk: cmp.Or(disk, vfs.NewCrashableMem()),
		CatalogStore: c.database.NewClient(), Members: c.Members, SchedulerMetrics: prometheus.NewRegistry(),
	}
	node.Scheduler = scheduling.NewScheduler(node.SchedulerMetrics)
	node.lifetime, node.cancel = context.WithCancel(context.Background())
	node.Catalog = catalog.New(node.CatalogStore)
	node.Tables = placement.NewCache(placement.CacheConfig{Catalog: node.Catalog})
	store := c.openStore(node)
	node.Endpoint = c.options.NewEndpoint(name)
	node.Server = pool.NewServer(pool.ServerConfig{
		Endpoint: node.Endpoint, Store: store, Tables: node.Tables, Members: c.Members, Scheduler: node.Scheduler,
		HasUnreadableDisk: func() bool { return node.HasUnreadableDisk.Load() || node.Store.HasSkippedData() },
	})
	node.Client = pool.NewClient(pool.ClientConfig{
		Endpoint: node.Endpoint, Catalog: node.Catalog, Members: c.Members, Tables: node.Tables,
		Local: node.Server, CacheBytes: cmp.Or(c.options.CacheBytes, -1),
	})
	if c.options.OnStart != nil {
		c.options.OnStart(node)
	}
	node.RunComponent(node.Tables.Run)
	node.RunComponent(node.Client.Run)
	node.RunComponent(placement.NewController(placement.ControllerConfig{
		Self: name, Catalog: node.Catalog, Members: c.Members, Tables: node.Tables,
		PartitionCount: cmp.Or(c.options.PartitionCount, 16), InitialNodeCount: c.options.NodeCount, ListLosses: node.ListLosses,
		GetDownTimeout: func() time.Duration { return cmp.Or(c.options.DownTimeout, time.Hour) },
	}).Run)
	c.mutex.Lock()
	c.nodes = append(c.nodes, node)
	c.mutex.Unlock()
	c.Members.UpdateNode(name, func(member *membership.Node) {
		member.Boot, member.Up, member.DownSince, member.MaxClusterVersion = node.Boot, true, time.Time{}, version.MaxCluster
	})
	return node
}

func (c *Cluster) openStore(node *Node) pool.Store {
	config := blockstore.Config{FS: node.Disk, Directories: []string{"/pool"}, PackBytes: 1 << 20}
	config.OnLoss = func(loss blockstore.HashRange) {
		if observe := node.onLoss.Load(); observe != nil {
			(*observe)(loss)
		}
	}
	if c.options.ConfigureStore != nil {
		c.options.ConfigureStore(node.Name, &config)
	}
	var err error
	node.Store, err = blockstore.Open(config)
	require.NoError(c.t, err)
	if c.options.WrapStore != nil {
		return c.options.WrapStore(node.Name, node.Store)
	}
	return node.Store
}

// CrashNode stops a node and returns the synced part of its disk. The membership
// reports the node as up until the test changes that.
func (c *Cluster) CrashNode(name id.Node) *vfs.MemFS {
	node := c.GetNode(name)
	node.cancel()
	node.Endpoint.Close()
	disk := node.Disk.CrashClone(vfs.CrashCloneCfg{})
	c.stopNode(node)
	return disk
}

func (c *Cluster) stopNode(node *Node) {
	c.mutex.Lock()
	c.nodes = slices.DeleteFunc(c.nodes, func(running *Node) bool { return running == node })
	c.mutex.Unlock()
	node.cancel()
	node.Endpoint.Close()
	require.NoError(c.t, node.components.Wait())
	require.NoError(c.t, node.Store.Close())
}

// ListCopies returns the running nodes whose store has hash.
func (c *Cluster) ListCopies(hash block.Hash) []id.Node {
	var names []id.Node
	for _, node := range c.ListNodes() {
		if _, err := node.Store.GetEntry(hash); err == nil {
			names = append(names, node.Name)
		}
	}
	return names
}

// RunComponent runs a function until the node stops. It must then return nil.
func (n *Node) RunComponent(run func(context.Context) error) {
	n.components.Go(func() error { return run(n.lifetime) })
}

// ObserveLosses sets the function that receives the losses of the node's store.
func (n *Node) ObserveLosses(observe func(blockstore.HashRange)) { n.onLoss.Store(&observe) }

// ListHolders returns the holders of hash in the node's table, owners first.
func (n *Node) ListHolders(hash block.Hash) []id.Node {
	table := n.Tables.GetTable()
	return table.ListHolders(table.GetPartition(hash))
}

// ReadGrantedBytes returns the work of class that the node's scheduler has granted.
func (n *Node) ReadGrantedBytes(t testing.TB, class scheduling.Class) float64 {
	families, err := n.SchedulerMetrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "varve_scheduler_granted_bytes_total" && metric.GetLabel()[0].GetValue() == class.String() {
				return metric.GetCounter().GetValue()
			}
		}
	}
	return 0
}

// StartCommits reports commits to the scheduler of each running node until ctx ends.
func (c *Cluster) StartCommits(ctx context.Context) {
	go func() {
		for retry.Sleep(ctx, 5*time.Millisecond) == nil {
			for _, node := range c.ListNodes() {
				node.Scheduler.NoteRequests(1)
				node.Scheduler.ObserveLatency(scheduling.StageLogMember, time.Millisecond)
			}
		}
	}()
	time.Sleep(100 * time.Millisecond)
}
