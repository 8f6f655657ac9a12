package standby

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/test/bufconn"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/gc"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

const (
	volumeName = "data"
	// waitTimeout is in virtual time.
	waitTimeout = 3 * time.Minute
)

// fixture is two paired clusters in one synctest bubble. The source has a volume, whose content at some instants is recorded.
type fixture struct {
	t                      *testing.T
	ctx                    context.Context
	source, standby        *testCluster
	listeners, connections sync.Map
	isLinkCut              atomic.Bool
	refusedDialCount       atomic.Int64
	contents               map[clock.Timestamp][]byte
}

// testCluster has three nodes. The embedded service is that of the first, which also serves the peer.
type testCluster struct {
	*Service
	fixture   *fixture
	name      string
	authority pki.Authority
	nodes     *pooltest.Cluster
	registry  *registry.Registry
	pool      *pool.Client
	exporter  *volumetest.Exporter
	collector *gc.Collector
	// onSpaceCheck, if set, runs before each batch, and reports whether the pool is nearly full.
	onSpaceCheck atomic.Pointer[func() bool]
	syncCount    atomic.Int64
}

// countingStore counts puts, each of which is one sync.
type countingStore struct {
	pool.Store
	syncCount *atomic.Int64
}

func (s countingStore) Put(ctx context.Context, blocks []block.Block, generation id.Generation, options blockstore.PutOptions) error {
	s.syncCount.Add(1)
	return s.Store.Put(ctx, blocks, generation, options)
}

// runWithClusters calls test with a source that has an empty volume with retention.
func runWithClusters(t *testing.T, retention time.Duration, standbyVersion version.Cluster, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		t.Cleanup(func() {
			cancel()
			time.Sleep(waitTimeout) // The bubble must outlive the timers of stopped nodes.
		})
		f := &fixture{t: t, ctx: ctx, contents: map[clock.Timestamp][]byte{}}
		f.source, f.standby = f.startCluster("a", version.MaxCluster), f.startCluster("b", standbyVersion)
		for c, peer := range map[*testCluster]*testCluster{f.source: f.standby, f.standby: f.source} {
			_, err := c.registry.UpdatePeer(ctx, peer.name, func(stored *registry.Peer) (err error) {
				stored.Name, stored.Addresses, stored.BitsPerSecond = peer.name, []string{peer.name}, 1e9
				stored.Credential, err = peer.authority.Issue(pki.RolePeer, c.name, 24*time.Hour)
				return err
			})
			require.NoError(t, err)
		}
		_, err := f.source.Volumes.Create(ctx, volume.CreateRequest{Name: volumeName, SizeBytes: 64 << 20, Retention: retention})
		require.NoError(t, err)
		test(t, f)
	})
}

func (f *fixture) startCluster(name string, clusterVersion version.Cluster) *testCluster {
	authority, err := pki.NewAuthority(name)
	require.NoError(f.t, err)
	c := &testCluster{fixture: f, name: name, authority: authority}
	c.nodes = pooltest.NewCluster(f.t, pooltest.ClusterOptions{
		NodeCount: 3, OnStart: c.startComponents,
		WrapStore: func(_ id.Node, store pool.Store) pool.Store { return countingStore{store, &c.syncCount} },
	})
	_, err = c.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(clusterVersion))
	require.NoError(f.t, errors.Join(err, c.Catalog.AdvanceRecount(f.ctx, catalog.RecountComplete)))
	return c
}

func (f *fixture) dialCluster(ctx context.Context, name string) (net.Conn, error) {
	if f.isLinkCut.Load() {
		f.refusedDialCount.Add(1)
		return nil, errors.New("the link is cut")
	}
	listener, _ := f.listeners.Load(name)
	connection, err := listener.(*bufconn.Listener).DialContext(ctx)
	if err == nil {
		f.connections.Store(connection, true)
	}
	return connection, err
}

func (f *fixture) cutLink() (heal func()) {
	f.isLinkCut.Store(true)
	for connection := range f.connections.Range {
		_ = connection.(net.Conn).Close() // It may be closed already.
	}
	return func() { f.isLinkCut.Store(false) }
}

func (c *testCluster) startComponents(node *pooltest.Node) {
	t := c.fixture.t
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", c.name+"-"+string(node.Name))
	logStore, storeErr := logstore.Open(logstore.Config{FS: node.Disk, Directory: "/log", Boot: node.Boot, MaxFileSize: logstore.MinFileSize, Summarize: writelog.SummarizeBatch})
	log := writelog.NewClient(writelog.ClientConfig{Endpoint: node.Endpoint, Catalog: node.Catalog, Members: node.Members, Clock: clocktest.Virtual{}})
	logServer := writelog.NewServer(writelog.ServerConfig{Endpoint: node.Endpoint, Store: logStore, Boot: node.Boot, Catalog: node.Catalog, Client: log})
	index, peers, records, exporter := timeindex.NewStore(timeindex.Config{}), registry.New(node.Catalog), NewRecords(node.Catalog), volumetest.NewExporter()
	peerLink := link.New(peers, c.fixture.dialCluster, func() bool { return true }, logger)
	pulls := gateway.New(gateway.Config{
		Endpoint: node.Endpoint, Members: node.Members, Registry: peers, Link: peerLink, Pool: node.Client, Index: index, FindStandbyPeer: records.FindPeer,
	})
	volumes := volume.NewManager(volume.Config{
		Self: node.Name, Boot: node.Boot, Catalog: node.Catalog, Members: node.Members, Endpoint: node.Endpoint, Log: log,
		Pool: node.Client, Index: index, Clock: clocktest.Virtual{}, Local: clocktest.Virtual{}, Exporter: exporter, Logger: logger, Scheduler: node.Scheduler,
	})
	collector, collectorErr := gc.NewCollector(gc.Config{
		Self: node.Name, Endpoint: node.Endpoint, Catalog: node.Catalog, Members: node.Members, Tables: node.Tables, Store: node.Store,
		Index: index, Pool: node.Client, ApplyRetention: volumes.ApplyRetention, FS: node.Disk, SpoolDirectory: "/marks", Logger: logger,
	})
	handovers, handoversErr := handover.Open(handover.Config{Self: node.Name, Endpoint: node.Endpoint, Members: node.Members, FS: node.Disk, Directory: "/records", Logger: logger})
	service := NewService(Config{
		Cluster: c.name, Self: node.Name, Catalog: node.Catalog, Members: node.Members, Clock: clocktest.Virtual{}, Index: index, Volumes: volumes,
		Records: records, Handovers: handovers, Link: peerLink, Gateway: pulls, Logger: logger,
		IsPoolNearlyFull: func() bool {
			check := c.onSpaceCheck.Load()
			return check != nil && (*check)()
		},
	})
	credential, credentialErr := c.authority.Issue(pki.RoleNode, c.name, 24*time.Hour)
	tlsConfig, err := credential.NewServerConfig()
	require.NoError(t, errors.Join(storeErr, collectorErr, handoversErr, credentialErr, err))
	listener := bufconn.Listen(64 << 10)
	mux := transport.NewMux(listener, tlsConfig, nil)
	if node.Name == "n0" {
		c.Service, c.registry, c.pool, c.exporter, c.collector = service, peers, node.Client, exporter, collector
		c.fixture.listeners.Store(c.name, listener)
	}
	node.RunComponent(func(ctx context.Context) error {
		var components errgroup.Group
		serveLink := func(ctx context.Context) error { return peerLink.Serve(ctx, mux.Listen(pki.ServiceMove, pki.RolePeer)) }
		for _, run := range []func(context.Context) error{logServer.Run, volumes.Run, peers.Run, service.Run, serveLink} {
			components.Go(func() error { return run(ctx) })
		}
		_ = components.Wait() // It reports the end of ctx.
		pulls.Close()
		_ = volumes.Close(ctx) // Aborted writers report it too.
		return errors.Join(mux.Close(), logStore.Close())
	})
}

func (c *testCluster) crashNodes() (restart func()) {
	disks := map[id.Node]*vfs.MemFS{}
	for _, node := range c.nodes.ListNodes() {
		disks[node.Name] = c.nodes.CrashNode(node.Name)
	}
	return func() {
		for name, disk := range disks {
			c.nodes.StartNode(name, disk)
		}
	}
}

func (c *testCluster) collectGarbage() {
	_, err := c.collector.Collect(c.fixture.ctx, "")
	require.NoError(c.fixture.t, err)
}

func (c *testCluster) attachVolume(name string) volume.Backend {
	attachment, err := c.Volumes.Attach(c.fixture.ctx, volume.AttachRequest{Name: name, Force: true})
	require.NoError(c.fixture.t, err)
	return c.exporter.GetBackend(attachment.ID)
}

func (c *testCluster) listPins() []catalog.Pin {
	pins, err := c.Catalog.ListPins(c.fixture.ctx)
	require.NoError(c.fixture.t, err)
	return pins
}

// writeBlocks overwrites the start of the volume, and returns the instant under which it records the content.
func (f *fixture) writeBlocks(count int) clock.Timestamp {
	content, backend := make([]byte, count*block.Size), f.source.attachVolume(volumeName)
	_, _ = rand.Read(content) // It never fails.
	result := make(chan error, 1)
	backend.StartWrite(nil, 0, bytes.Clone(content), func(err error) { result <- err })
	backend.Dispatch()
	require.NoError(f.t, <-result)
	instant := f.source.readTime()
	f.contents[instant] = content
	time.Sleep(time.Millisecond)
	return instant
}

func (f *fixture) createStandby() {
	require.NoError(f.t, f.source.Create(f.ctx, volumeName, f.standby.name))
}

func (f *fixture) waitForStandby(description string, condition func(Info) bool) Info {
	f.t.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		infos, err := f.standby.List(f.ctx, "")
		require.NoError(f.t, err)
		if condition(infos[0]) {
			return infos[0]
		}
		require.Less(f.t, time.Since(start), waitTimeout, "expected that the standby %s: %+v", description, infos[0])
	}
}

func (f *fixture) waitForState(expected State) Info {
	f.t.Helper()
	return f.waitForStandby("is "+string(expected), func(info Info) bool { return info.State == expected })
}

func (f *fixture) waitForPresent() Info {
	f.t.Helper()
	now := f.source.readTime()
	return f.waitForStandby("has the present", func(info Info) bool { return info.Watermark > now })
}

// requireHistory collects garbage, and compares a clone at each recorded instant. A clone has no access to the source.
func (f *fixture) requireHistory() {
	f.t.Helper()
	f.standby.collectGarbage()
	for instant, expected := range f.contents {
		name := id.NewRandom[id.Volume]().String()
		_, err := f.standby.Clone(f.ctx, volumeName, name, instant)
		require.NoError(f.t, err)
		actual := make([]byte, len(expected))
		require.NoError(f.t, blockio.Read(f.ctx, f.standby.attachVolume(name), 0, actual))
		require.True(f.t, bytes.Equal(expected, actual), "content at %s", instant)
		require.NoError(f.t, f.standby.Volumes.Delete(f.ctx, volume.DeleteRequest{Name: name, Force: true}))
		_, err = f.standby.Volumes.Purge(f.ctx, name)
		require.NoError(f.t, err)
	}
}

// editSourceRecord does what a changed program in the source could. It detaches the volume first.
func (f *fixture) editSourceRecord(edit func(*catalog.Volume)) {
	require.NoError(f.t, f.source.Volumes.Detach(f.ctx, volume.DetachRequest{Name: volumeName}))
	record, err := f.source.Catalog.GetVolumeByName(f.ctx, volumeName)
	require.NoError(f.t, err)
	_, err = f.source.Catalog.UpdateVolume(f.ctx, record, func(record *catalog.Volume) error {
		edit(record)
		return nil
	})
	require.NoError(f.t, err)
}
