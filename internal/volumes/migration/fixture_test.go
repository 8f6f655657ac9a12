package migration

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/test/bufconn"

	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/data/gc"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

const (
	// waitTimeout and pollInterval are in virtual time.
	waitTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond

	recordDirectory = "/membership"
)

// fleet is a set of clusters in one synctest bubble. They have real pools, logs, writers,
// collectors and links, on in-memory disks, networks and catalogs.
type fleet struct {
	t        *testing.T
	ctx      context.Context
	clusters []*testCluster
	// listeners maps the name of each running cluster to its *bufconn.Listener.
	listeners sync.Map
	gate      transitionGate
	// linkBytes counts the replies between clusters.
	linkBytes atomic.Int64
	// nodesWithoutLink has a key "CLUSTER-NODE" for each node whose dials to other clusters are not answered.
	nodesWithoutLink sync.Map
}

// testCluster is a cluster of three nodes. The embedded service is that of the first, which also serves the peers.
type testCluster struct {
	*Service
	fleet     *fleet
	name      string
	authority pki.Authority
	nodes     *pooltest.Cluster
	database  *catalogtest.Store
	exporter  *volumetest.Exporter
	collector *gc.Collector
	disks     map[id.Node]*vfs.MemFS
	// services maps the name of each node to its newest *Service.
	services sync.Map

	// clusterVersion defaults to the newest.
	clusterVersion version.Cluster
	availableBytes uint64
	// This applies from the next start.
	isHydrationDisabled bool
	// These replace the report of repair, which the fixture does not run.
	hasStrays, hasUncheckedLosses, isWalkPostponed atomic.Bool
}

func (c *testCluster) checkNoStrays(context.Context) error {
	if c.hasStrays.Load() {
		return errors.New("a node has not offered its blocks")
	}
	return nil
}

func (c *testCluster) listNodesWithUnreadableDisks(context.Context) (names []id.Node) {
	for _, node := range c.nodes.ListNodes() {
		if node.HasUnreadableDisk.Load() {
			names = append(names, node.Name)
		}
	}
	return names
}

func newFleet(t *testing.T) *fleet {
	ctx, cancel := context.WithTimeout(t.Context(), 5*waitTimeout)
	t.Cleanup(func() {
		cancel()
		time.Sleep(waitTimeout) // The bubble must outlive the timers of stopped nodes.
	})
	return &fleet{t: t, ctx: ctx}
}

func (f *fleet) startCluster(c *testCluster) *testCluster {
	var err error
	c.authority, err = pki.NewAuthority(c.name)
	require.NoError(f.t, err)
	c.fleet, f.clusters = f, append(f.clusters, c)
	c.nodes = pooltest.NewCluster(f.t, pooltest.ClusterOptions{NodeCount: 3, OnStart: c.startComponents})
	_, err = c.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(cmp.Or(c.clusterVersion, version.MaxCluster)))
	err = errors.Join(err, c.Catalog.AdvanceRecount(f.ctx, catalog.RecountComplete))
	require.NoError(f.t, err)
	return c
}

func (f *fleet) pairClusters(first, second *testCluster) {
	for c, peer := range map[*testCluster]*testCluster{first: second, second: first} {
		credential, err := peer.authority.Issue(pki.RolePeer, c.name, 24*time.Hour)
		require.NoError(f.t, err)
		_, err = c.Pairing.SetPeer(f.ctx, registry.Peer{Name: peer.name, Credential: credential, BitsPerSecond: 1e9}, []string{peer.name})
		require.NoError(f.t, err)
	}
}

func (f *fleet) dialCluster(ctx context.Context, name string) (net.Conn, error) {
	listener, _ := f.listeners.Load(name)
	connection, err := listener.(*bufconn.Listener).DialContext(ctx)
	return countingConnection{Conn: connection, count: &f.linkBytes}, err
}

// countingConnection adds the bytes that it receives to count.
type countingConnection struct {
	net.Conn
	count *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.count.Add(int64(length))
	return length, err
}

func (f *fleet) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(pollInterval) {
		require.Less(f.t, time.Since(start), waitTimeout, "expected that %s", description)
	}
}

func (f *fleet) waitUntilSettled() {
	f.t.Helper()
	for _, c := range f.clusters {
		f.waitUntil("cluster "+c.name+" is confirmed and has no open move", func() bool {
			restore, restoreErr := c.Catalog.GetRestore(f.ctx)
			open, movesErr := c.Registry.ListMoves(f.ctx, false)
			require.NoError(f.t, errors.Join(restoreErr, movesErr))
			return !restore.IsUnconfirmed && len(open) == 0
		})
	}
}

func (f *fleet) collectGarbage() {
	f.t.Helper()
	for _, c := range f.clusters {
		_, err := c.collector.Collect(f.ctx, "")
		require.NoError(f.t, err, "cluster %s", c.name)
	}
}

func (c *testCluster) startComponents(node *pooltest.Node) {
	t := c.fleet.t
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", c.name+"-"+string(node.Name))
	node.CatalogStore.SetBeforeCommit(c.fleet.gate.waitBeforeCommit)
	logStore, err := logstore.Open(logstore.Config{FS: node.Disk, Directory: "/log", Boot: node.Boot, MaxFileSize: logstore.MinFileSize, Summarize: writelog.SummarizeBatch})
	require.NoError(t, err)
	log := writelog.NewClient(writelog.ClientConfig{Endpoint: node.Endpoint, Catalog: node.Catalog, Members: node.Members, Clock: clocktest.Virtual{}})
	logServer := writelog.NewServer(writelog.ServerConfig{Endpoint: node.Endpoint, Store: logStore, Boot: node.Boot, Catalog: node.Catalog, Client: log})
	index, moves, exporter := timeindex.NewStore(timeindex.Config{}), registry.New(node.Catalog), volumetest.NewExporter()
	dialCluster := func(ctx context.Context, name string) (net.Conn, error) {
		if _, isCutOff := c.fleet.nodesWithoutLink.Load(c.name + "-" + string(node.Name)); isCutOff {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return c.fleet.dialCluster(ctx, name)
	}
	peerLink := link.New(moves, dialCluster, func() bool { return true }, logger)
	standbyRecords := standby.NewRecords(node.Catalog)
	pulls := gateway.New(gateway.Config{
		Endpoint: node.Endpoint, Members: node.Members, Registry: moves, Link: peerLink, Pool: node.Client, Index: index, FindStandbyPeer: standbyRecords.FindPeer,
	})
	openReader := func(imports []id.Move) pool.Reader { return pulls.OpenReader(imports, gateway.PriorityDemand) }
	volumes := volume.NewManager(volume.Config{
		Self: node.Name, Boot: node.Boot, Catalog: node.Catalog, Members: node.Members, Endpoint: node.Endpoint,
		Log:  log,
		Pool: node.Client, Index: index, Clock: clocktest.Virtual{}, Local: clocktest.Virtual{}, Exporter: exporter, OpenReader: openReader, Logger: logger,
		ListFormerIDs: moves.ListFormerIDs,
	})
	collector, err := gc.NewCollector(gc.Config{
		Self: node.Name, Endpoint: node.Endpoint, Catalog: node.Catalog, Members: node.Members, Tables: node.Tables, Store: node.Store,
		Index: index, Pool: node.Client, OpenReader: openReader, ApplyRetention: volumes.ApplyRetention, FS: node.Disk, SpoolDirectory: "/marks", Logger: logger,
	})
	require.NoError(t, err)
	handovers, err := handover.Open(handover.Config{Self: node.Name, Endpoint: node.Endpoint, Members: node.Members, FS: node.Disk, Directory: recordDirectory, Logger: logger})
	require.NoError(t, err)
	standbys := standby.NewService(standby.Config{
		Cluster: c.name, Self: node.Name, Catalog: node.Catalog, Members: node.Members, Clock: clocktest.Virtual{}, Index: index, Volumes: volumes,
		Records: standbyRecords, Handovers: handovers, Link: peerLink, Gateway: pulls, IsPoolNearlyFull: func() bool { return false }, Logger: logger,
	})
	service := NewService(Config{
		Standbys: standbys,
		Cluster:  c.name, Self: node.Name, Catalog: node.Catalog, Members: node.Members, Clock: clocktest.Virtual{}, Pool: node.Client, Index: index,
		Volumes: volumes, Registry: moves, Handovers: handovers, Link: peerLink, Gateway: pulls, Disabled: gateway.Optimizations{Hydration: c.isHydrationDisabled},
		MeasurePool: func(context.Context) PoolUsage { return PoolUsage{AvailableBytes: c.availableBytes} }, CheckNoStrays: c.checkNoStrays, Logger: logger,
		ListNodesWithUnreadableDisks: c.listNodesWithUnreadableDisks,
		WaitUntilLossesAreChecked:    c.waitUntilLossesAreChecked,
		GetLossRevision:              func(context.Context) (id.Revision, bool, error) { return 1, c.isWalkPostponed.Load(), nil },
	})
	listener := bufconn.Listen(64 << 10)
	mux := c.openMux(listener)
	c.services.Store(node.Name, service)
	if node.Name == "n0" {
		c.Service, c.database, c.exporter, c.collector = service, node.CatalogStore, exporter, collector
		c.fleet.listeners.Store(c.name, listener)
	}
	node.RunComponent(func(ctx context.Context) error {
		var components errgroup.Group
		components.Go(func() error { return logServer.Run(ctx) })
		components.Go(func() error { return volumes.Run(ctx) })
		components.Go(func() error {
			_ = standbys.Run(ctx) // It reports the end of ctx.
			return nil
		})
		_ = service.Run(ctx, mux.Listen(pki.ServiceMove, pki.RolePeer)) // It reports the end of ctx.
		pulls.Close()
		err := components.Wait()
		_ = volumes.Close(ctx) // Aborted writers report it too.
		return errors.Join(err, mux.Close(), logStore.Close())
	})
}

func (c *testCluster) openMux(listener net.Listener) *transport.Mux {
	credential, err := c.authority.Issue(pki.RoleNode, c.name, 24*time.Hour)
	require.NoError(c.fleet.t, err)
	config, err := credential.NewServerConfig()
	require.NoError(c.fleet.t, err)
	return transport.NewMux(listener, config, nil)
}

func (c *testCluster) crashNodes() {
	c.disks = map[id.Node]*vfs.MemFS{}
	for _, node := range c.nodes.ListNodes() {
		c.disks[node.Name] = c.nodes.CrashNode(node.Name)
	}
}

func (c *testCluster) startNodes() {
	for name, disk := range c.disks {
		c.nodes.StartNode(name, disk)
	}
}

func (c *testCluster) createBackup() catalog.Backup {
	backup, _, err := c.Volumes.CreateBackup(c.fleet.ctx, false)
	require.NoError(c.fleet.t, err)
	return backup
}

// restoreCatalog requires that the nodes have crashed.
func (c *testCluster) restoreCatalog(backup catalog.Backup) {
	time.Sleep(time.Second)
	require.NoError(c.fleet.t, c.database.RestoreBackup(backup, c.readTime()))
}

func (c *testCluster) crashAndRestore(backup catalog.Backup) {
	c.crashNodes()
	c.restoreCatalog(backup)
	c.startNodes()
}

// transition is a commit of a move's record in one cluster.
type transition struct {
	direction registry.Direction
	state     registry.State
	isSealed  bool
}

// transitionGate suspends all moves of a fleet just before one transition.
type transitionGate struct {
	mutex     sync.Mutex
	target    transition
	isReached bool
	// opened is nil while the gate is open.
	opened chan struct{}
}

func (g *transitionGate) closeAt(target transition) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.target, g.isReached, g.opened = target, false, make(chan struct{})
}

func (g *transitionGate) open() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

func (g *transitionGate) hasSuspendedMoves() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isReached
}

func (g *transitionGate) waitBeforeCommit(ctx context.Context, writes []catalog.Write) {
	var written catalog.Backup
	for _, write := range writes {
		if write.Value != nil {
			written.Entries = append(written.Entries, catalog.Entry{Key: write.Key, Value: write.Value})
		}
	}
	for _, collectionName := range []string{"move", "move-outcome"} {
		records, _ := catalog.ListBackupRecords[registry.Move](written, collectionName) // The registry has just encoded them.
		for _, record := range records {
			g.mutex.Lock()
			g.isReached = g.isReached || g.target == transition{record.Value.Direction, record.Value.State, !record.Value.Root.IsZero()}
			isReached, opened := g.isReached, g.opened
			g.mutex.Unlock()
			if isReached && opened != nil {
				_ = notify.Wait(ctx, opened) // The commit fails if ctx has ended.
			}
		}
	}
}

// deleteRecordFiles deletes the handover records of a cluster whose nodes have crashed.
func (c *testCluster) deleteRecordFiles() {
	for _, disk := range c.disks {
		require.NoError(c.fleet.t, disk.RemoveAll(recordDirectory))
	}
}

func (c *testCluster) describeRecovery() string {
	status, err := c.GetRecoveryStatus(c.fleet.ctx)
	require.NoError(c.fleet.t, err)
	return status.Description
}
