// Package volumetest runs volume managers in one process, on the real write log and
// time index, with an in-memory network, catalog and block pool.
package volumetest

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
)

const (
	defaultNodeCount    = 5
	maintenanceInterval = 50 * time.Millisecond
	closeTimeout        = time.Minute
)

// Options configures a Cluster. The zero value gives five nodes with exact clocks.
type Options struct {
	NodeCount int
	Limits    datapath.Limits
	// Memory is shared by all nodes. By default, each has its own.
	Memory *scheduling.MemoryBudget
	// Scheduler, if set, is shared likewise.
	Scheduler *scheduling.Scheduler
	// Space, if set, is shared likewise.
	Space *space.Account
	// Registerer, if set, receives the metrics of all nodes, none of which may restart.
	Registerer prometheus.Registerer
	// RequireActiveNode is passed to every node.
	RequireActiveNode catalog.Option
	// ClockErrors holds, by node index, how far a node's estimate of cluster time is
	// off. The node's error bound is just wide enough to cover that.
	ClockErrors []time.Duration
	// LogPreallocationBytes applies to every node.
	LogPreallocationBytes uint64
}

// Cluster is a set of nodes. One goroutine at a time may start and stop them.
type Cluster struct {
	Nodes []*Node
	Log   *writelogtest.Cluster
	// Catalog and Pool are not affected by the faults of nodes.
	Catalog *catalog.Catalog
	Pool    *pooltest.Memory
	// Clock is the true cluster time.
	Clock *clocktest.Shifted

	t       testing.TB
	options Options
}

// Node is one run of a node process.
type Node struct {
	*writelogtest.Node
	Manager  *volume.Manager
	Exporter *Exporter
	Clock    *clocktest.NodeClock

	// stopManager is nil once the node is down.
	stopManager func(timeout time.Duration) error
}

// NewCluster starts a cluster that stops when the test ends.
func NewCluster(t testing.TB, options Options) *Cluster {
	exact, offsets := new(clocktest.Shifted), map[id.Node]time.Duration{}
	for index, offset := range options.ClockErrors {
		offsets[writelogtest.GetNodeName(index)] = offset
	}
	log := writelogtest.NewCluster(t, writelogtest.Config{
		NodeCount: cmp.Or(options.NodeCount, defaultNodeCount), PreallocatedBytes: options.LogPreallocationBytes,
		NewClock: func(name id.Node) clock.Tracker { return clocktest.NewNodeClock(exact, offsets[name]) },
	})
	c := &Cluster{Log: log, Catalog: log.Catalog, Pool: pooltest.NewMemory(), Clock: exact, t: t, options: options}
	for _, name := range log.Names {
		c.Nodes = append(c.Nodes, c.startManager(log.GetNode(name)))
	}
	t.Cleanup(func() {
		for _, node := range c.Nodes {
			if node.stopManager != nil {
				_ = node.stopManager(0) // Aborted writers report the expired timeout.
			}
		}
	})
	return c
}

func (c *Cluster) startManager(process *writelogtest.Node) *Node {
	estimate := process.Clock.(*clocktest.NodeClock)
	node := &Node{Node: process, Clock: estimate, Exporter: NewExporter()}
	node.Manager = volume.NewManager(volume.Config{
		Self: node.Name, Boot: node.Boot, Catalog: node.Catalog, Members: c.Log.Members, Endpoint: node.Endpoint,
		Log: node.Client, Pool: c.Pool, Index: timeindex.NewStore(timeindex.Config{}), Clock: estimate, Local: c.Clock,
		Exporter: node.Exporter, Limits: c.options.Limits, Memory: c.options.Memory, Scheduler: c.options.Scheduler, MaintenanceInterval: maintenanceInterval,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node.Name), RequireActiveNode: c.options.RequireActiveNode, Space: c.options.Space,
		Registerer: prometheus.WrapRegistererWith(prometheus.Labels{"node": string(node.Name)}, c.options.Registerer),
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(c.t, node.Manager.Run(ctx)) })
	node.stopManager = func(timeout time.Duration) error {
		node.stopManager = nil
		cancel()
		running.Wait()
		closeContext, cancelClose := context.WithTimeout(context.Background(), timeout)
		defer cancelClose()
		return node.Manager.Close(closeContext)
	}
	// The query samples the retention clock, before the test can advance it.
	_, err := node.Manager.GetHealth(ctx)
	require.NoError(c.t, err)
	return node
}

// CrashNode stops a node as a power loss does, and marks it as down.
func (c *Cluster) CrashNode(index int) {
	node := c.Nodes[index]
	node.Disk = c.Log.CrashNode(node.Name)
	if node.stopManager != nil {
		_ = node.stopManager(0) // Aborted writers report the expired timeout.
	}
	c.Log.Members.SetUp(node.Name, false)
}

// StopNode shuts a node down cleanly, and marks it as down.
func (c *Cluster) StopNode(index int) {
	require.NoError(c.t, c.Nodes[index].stopManager(closeTimeout))
	c.CrashNode(index)
}

// StartNode starts a node that is down, on its disk.
func (c *Cluster) StartNode(index int) {
	c.Nodes[index] = c.startManager(c.Log.StartNode(c.Nodes[index].Name, c.Nodes[index].Disk))
}

// IsolateNode cuts a node off from the other nodes and the catalog. It remains marked as up.
func (c *Cluster) IsolateNode(index int) {
	c.Nodes[index].CatalogStore.SetUnavailable(true)
	c.Log.Network.Isolate(c.Nodes[index].Name)
}

// Heal reconnects all running nodes.
func (c *Cluster) Heal() {
	c.Log.Network.Heal()
	for _, node := range c.Nodes {
		node.CatalogStore.SetUnavailable(node.stopManager == nil)
	}
}

// GetBackend returns nil if attachment is not exported.
func (c *Cluster) GetBackend(attachment volume.Attachment) volume.Backend {
	for _, node := range c.Nodes {
		if node.Name == attachment.Node {
			return node.Exporter.GetBackend(attachment.ID)
		}
	}
	return nil
}

// CollectGarbage runs one mark and sweep of Pool, with no delay before it raises the floor.
func (c *Cluster) CollectGarbage(ctx context.Context) error {
	state, err := c.Catalog.RaiseGeneration(ctx)
	if err != nil {
		return err
	}
	c.Pool.SetGeneration(state.Generation)
	if _, err := c.Catalog.RaiseFloor(ctx, state.Generation); err != nil {
		return err
	}
	roots, err := c.Catalog.ListRoots(ctx)
	if err != nil {
		return err
	}
	isMarked, store := map[block.Hash]bool{}, timeindex.NewStore(timeindex.Config{})
	markBlock := func(hash block.Hash) { isMarked[hash] = true }
	for _, root := range ListRootHashes(roots) {
		if err := store.NewWalker(c.Pool, markBlock, markBlock).Walk(ctx, root); err != nil {
			return err
		}
	}
	c.Pool.Sweep(roots.GetSweepLimit(state.Generation), func(hash block.Hash) bool { return isMarked[hash] })
	return nil
}

// ListRootHashes returns the roots of the volumes, pins and snapshots.
func ListRootHashes(roots catalog.Roots) []block.Hash {
	var hashes []block.Hash
	for _, record := range roots.Volumes {
		hashes = append(hashes, record.Root)
	}
	for _, pin := range roots.Pins {
		if !defect.IsEnabled(defect.IgnorePins) {
			hashes = append(hashes, pin.Root)
		}
	}
	for _, snapshot := range roots.Snapshots {
		hashes = append(hashes, snapshot.Root)
	}
	return hashes
}
