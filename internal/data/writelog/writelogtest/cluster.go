// Package writelogtest runs log members in one process, on in-memory disks that
// lose their unsynced writes in a crash.
package writelogtest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/store/logstore"
)

const sweepInterval = 200 * time.Millisecond

// Config configures a Cluster. Only NodeCount is required.
type Config struct {
	NodeCount int
	Policy    writelog.SendPolicy
	// NewClock, if set, returns the clock of a node that starts. By default it is exact.
	NewClock     func(id.Node) clock.Tracker
	MaxLiveBytes int64
	// PreallocatedBytes is logstore.Config.PreallocatedBytes.
	PreallocatedBytes uint64
	// Seed selects the unsynced pages that survive a crash.
	Seed uint64
	// WrapDisk, if set, returns the file system on which a node opens its log store.
	WrapDisk func(id.Node, vfs.FS) vfs.FS
}

// Cluster is a set of nodes named node0, node1 and so on. One goroutine at a
// time may start and crash nodes; GetNode is safe for concurrent use.
type Cluster struct {
	Network *transporttest.Network
	// Catalog is a client that the faults of the nodes do not affect.
	Catalog *catalog.Catalog
	Members *membershiptest.View
	Names   []id.Node

	t            testing.TB
	config       Config
	random       *rand.Rand
	catalogStore *catalogtest.Store
	mutex        sync.Mutex
	nodes        map[id.Node]*Node
}

// Node is one run of a node process.
type Node struct {
	Name     id.Node
	Boot     id.Boot
	Disk     *vfs.MemFS
	Endpoint *transport.Endpoint
	Store    *logstore.Store
	Client   *writelog.Client
	Clock    clock.Tracker
	// Metrics has those of Client.
	Metrics *prometheus.Registry
	// Catalog is the node's own client, and CatalogStore injects its faults.
	Catalog      *catalog.Catalog
	CatalogStore *catalogtest.Store

	stopProcess func()
}

// NewCluster starts a cluster that stops when the test ends.
func NewCluster(t testing.TB, config Config) *Cluster {
	c := &Cluster{
		Network: transporttest.NewNetwork(t), Members: membershiptest.NewView(),
		t: t, config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), nodes: make(map[id.Node]*Node),
	}
	c.Catalog, c.catalogStore = catalogtest.NewWithStore(t)
	for index := range config.NodeCount {
		name := GetNodeName(index)
		c.Names = append(c.Names, name)
		c.Members.SetNode(membershiptest.NewNode(name))
		c.StartNode(name, vfs.NewCrashableMem())
	}
	t.Cleanup(func() {
		for _, node := range c.nodes {
			node.stopProcess()
		}
	})
	return c
}

// GetNodeName returns the name of the node at index in Cluster.Names.
func GetNodeName(index int) id.Node { return id.Node(fmt.Sprintf("node%d", index)) }

// GetNode returns the latest run of a node, which may have crashed.
func (c *Cluster) GetNode(name id.Node) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[name]
}

// StartNode starts a new or crashed node on disk, which must be crashable, and marks it as up.
func (c *Cluster) StartNode(name id.Node, disk *vfs.MemFS) *Node {
	node := &Node{Name: name, Boot: id.NewRandom[id.Boot](), Disk: disk, CatalogStore: c.catalogStore.NewClient()}
	var fileSystem vfs.FS = disk
	if c.config.WrapDisk != nil {
		fileSystem = c.config.WrapDisk(name, disk)
	}
	var err error
	node.Store, err = logstore.Open(logstore.Config{
		FS: fileSystem, Directory: "/log", Boot: node.Boot, MaxFileSize: logstore.MinFileSize, MaxLiveBytes: c.config.MaxLiveBytes,
		PreallocatedBytes: c.config.PreallocatedBytes, Summarize: writelog.SummarizeBatch,
	})
	require.NoError(c.t, err)
	node.Catalog, node.Endpoint = catalog.New(node.CatalogStore), c.Network.AddEndpoint(name)
	if node.Clock = new(clocktest.Shifted); c.config.NewClock != nil {
		node.Clock = c.config.NewClock(name)
	}
	node.Metrics = prometheus.NewRegistry()
	node.Client = writelog.NewClient(writelog.ClientConfig{
		Endpoint: node.Endpoint, Catalog: node.Catalog, Members: c.Members, Clock: node.Clock, Policy: c.config.Policy, Registerer: node.Metrics,
	})
	server := writelog.NewServer(writelog.ServerConfig{
		Endpoint: node.Endpoint, Store: node.Store, Boot: node.Boot, Catalog: node.Catalog, Client: node.Client, SweepInterval: sweepInterval,
	})

	ctx, cancel := context.WithCancel(context.Background())
	var sweeper sync.WaitGroup
	sweeper.Go(func() { assert.NoError(c.t, server.Run(ctx)) })
	node.stopProcess = func() {
		cancel()
		sweeper.Wait()
		node.Endpoint.Close()
		assert.NoError(c.t, node.Store.Close())
	}
	c.mutex.Lock()
	c.nodes[name] = node
	c.mutex.Unlock()
	c.Members.UpdateNode(name, func(entry *membership.Node) {
		entry.Boot, entry.Up, entry.DownSince = node.Boot, true, time.Time{}
	})
	return node
}

// CrashNode stops a node as a power loss does, and returns its disk with a random half of
// the unsynced pages. The node remains up in Members, as it does until a failure is detected.
func (c *Cluster) CrashNode(name id.Node) *vfs.MemFS {
	node := c.GetNode(name)
	node.CatalogStore.SetUnavailable(true)
	node.Endpoint.Close()
	disk := node.Disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: c.random})
	node.stopProcess()
	return disk
}

// RestartNode crashes a node and starts it on the same disk.
func (c *Cluster) RestartNode(name id.Node) *Node { return c.StartNode(name, c.CrashNode(name)) }

// CopyDisk returns the synced content of the node's disk, for a later start on an old disk.
func (n *Node) CopyDisk() *vfs.MemFS { return n.Disk.CrashClone(vfs.CrashCloneCfg{}) }
