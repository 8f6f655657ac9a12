package gateway

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	testMove    id.Move = 1
	encodedSize         = block.Size + block.EncodingOverhead
)

// testCluster is a pool with a gateway on each node. The embedded one serves the peers.
type testCluster struct {
	*Gateway
	name string
	pool *pooltest.Cluster
	port *transporttest.Port
}

func newTestCluster(t *testing.T, name string) *testCluster {
	c := &testCluster{name: name, port: transporttest.NewPort(t)}
	c.pool = pooltest.NewCluster(t, pooltest.ClusterOptions{CacheBytes: pool.DefaultCacheBytes, OnStart: func(node *pooltest.Node) {
		moves, port := registry.New(node.Catalog), transporttest.NewPort(t)
		g := New(Config{
			Endpoint: node.Endpoint, Members: node.Members, Registry: moves, Link: link.New(moves, transport.DialTCP, func() bool { return true }, nil),
			Pool: node.Client, Index: timeindex.NewStore(timeindex.Config{}),
		})
		if c.Gateway == nil {
			c.Gateway, port = g, c.port
		}
		listener := port.Mux.Listen(pki.ServiceMove, pki.RolePeer)
		node.RunComponent(func(ctx context.Context) error {
			context.AfterFunc(ctx, g.Close)
			return g.config.Link.Serve(t.Context(), listener) // It ends before the port closes.
		})
	}})
	return c
}

func (c *testCluster) addPeer(t *testing.T, peer *testCluster, issuer pki.Authority, role pki.Role, bitsPerSecond uint64) {
	credential, err := issuer.Issue(role, c.name, time.Hour)
	require.NoError(t, err)
	credential.Authority = peer.port.Authority.Certificate
	_, err = c.config.Registry.UpdatePeer(t.Context(), peer.name, func(stored *registry.Peer) error {
		*stored = registry.Peer{Name: peer.name, Addresses: []string{peer.port.Address}, Credential: credential, BitsPerSecond: bitsPerSecond}
		return nil
	})
	require.NoError(t, err)
}

func (c *testCluster) setMove(t *testing.T, moveID id.Move, move registry.Move) {
	_, err := c.config.Registry.UpdateMove(t.Context(), moveID, func(stored *registry.Move) error {
		*stored = move
		return nil
	})
	require.NoError(t, err)
}

func (c *testCluster) putBlocks(t *testing.T, seed uint64, count int) []block.Hash {
	blocks := pooltest.GenerateBlocks(seed, count)
	_, err := c.config.Pool.Put(t.Context(), blocks, pool.PutOptions{})
	require.NoError(t, err)
	return pooltest.ListHashes(blocks)
}

func (c *testCluster) countServedBytes() int {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(c.servedBytes)
	families, _ := metrics.Gather() // One counter cannot be inconsistent.
	return int(families[0].Metric[0].Counter.GetValue())
}

func openMove(t *testing.T, moveID id.Move, source, destination *testCluster, bitsPerSecond uint64, imports ...id.Move) {
	source.addPeer(t, destination, destination.port.Authority, pki.RolePeer, bitsPerSecond)
	destination.addPeer(t, source, source.port.Authority, pki.RolePeer, bitsPerSecond)
	source.setMove(t, moveID, registry.Move{Direction: registry.Outgoing, Peer: destination.name, State: registry.Hydrating, Imports: imports})
	destination.setMove(t, moveID, registry.Move{Direction: registry.Incoming, Peer: source.name, State: registry.Hydrating})
}

func newMovePair(t *testing.T, bitsPerSecond uint64) (source, destination *testCluster) {
	source, destination = newTestCluster(t, "a"), newTestCluster(t, "b")
	openMove(t, testMove, source, destination, bitsPerSecond)
	return source, destination
}

// The stores have a priority that no source paces, because a demand read repeats such a pull once replies are late.
func TestEachAbsentBlockCrossesOnce(t *testing.T) {
	source, destination := newMovePair(t, 1e9)
	absent := source.putBlocks(t, 1, 300)
	hashes := append(source.putBlocks(t, 2, 100), absent...)
	for _, node := range destination.pool.ListNodes() { // A hedged put could omit an owner, whose miss starts a pull.
		owned := slices.DeleteFunc(pooltest.GenerateBlocks(2, 100), func(present block.Block) bool {
			return !slices.Contains(node.ListHolders(present.Hash)[:placement.OwnerCount], node.Name)
		})
		require.NoError(t, node.Store.Put(t.Context(), owned, 0, blockstore.PutOptions{}))
	}
	var requests errgroup.Group
	for range 8 {
		requests.Go(func() error {
			return pooltest.CheckReadable(t.Context(), destination.OpenReader([]id.Move{testMove}, PriorityDemand), hashes)
		})
		requests.Go(func() error {
			_, err := destination.StoreBlocks(t.Context(), testMove, PriorityIndex, 0, hashes)
			return err
		})
	}
	require.NoError(t, requests.Wait())
	require.Equal(t, len(absent)*encodedSize, source.countServedBytes())
	for _, hash := range hashes {
		require.GreaterOrEqual(t, len(destination.pool.ListCopies(hash)), 3)
	}
}

func TestGroupedStoreUsesOneShard(t *testing.T) {
	source, destination := newMovePair(t, 10e9)
	hashes := source.putBlocks(t, 1, 50)
	_, err := destination.StorePaced(t.Context(), testMove, PriorityIndex, 0, Pacing{IsGrouped: true}, slices.Concat(hashes, hashes, hashes))
	require.NoError(t, err)
	require.Equal(t, len(hashes)*encodedSize, source.countServedBytes())
	for _, hash := range hashes {
		require.GreaterOrEqual(t, len(destination.pool.ListCopies(hash)), 3)
	}
	localShardCount := 0
	for range destination.shards.Range {
		localShardCount++
	}
	require.LessOrEqual(t, localShardCount, 1)
}

func TestDemandReadOvertakesQueuedHydration(t *testing.T) {
	source, destination := newMovePair(t, 100_000)
	hashes := source.putBlocks(t, 1, 500)
	go func() { _, _ = destination.StoreBlocks(t.Context(), testMove, PriorityHistory, 0, hashes) }()
	require.Eventually(t, func() bool { return source.countServedBytes() > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, pooltest.CheckReadable(t.Context(), destination.OpenReader([]id.Move{testMove}, PriorityDemand), hashes[len(hashes)-2:]))
	require.Less(t, source.countServedBytes(), len(hashes)/2*encodedSize)
}

func TestRaisedBudgetAppliesToQueuedBlocks(t *testing.T) {
	source, destination := newMovePair(t, 200_000)
	hashes, result := source.putBlocks(t, 1, 1000), make(chan error, 1) // They take 174 s at this rate.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() {
		_, err := destination.StoreBlocks(ctx, testMove, PriorityLive, 0, hashes)
		result <- err
	}()
	require.Eventually(t, func() bool { return source.countServedBytes() > 2*minBatchCount*encodedSize }, time.Minute, time.Millisecond)
	openMove(t, testMove, source, destination, 1e9)
	require.NoError(t, <-result)
}

func TestLocalBlocksAreReadDuringOutageAlthoughOneOwnerLacksThem(t *testing.T) {
	source, destination := newMovePair(t, 1e9)
	destination.addPeer(t, source, destination.port.Authority, pki.RolePeer, 1e9) // The source refuses this credential.
	hashes := destination.putBlocks(t, 1, 50)
	for _, hash := range hashes {
		_, err := destination.pool.ListNodes()[0].Store.DropIfStampAtMost([]blockstore.Entry{{Hash: hash, Stamp: math.MaxUint32}})
		require.NoError(t, err)
	}
	missing, err := destination.config.Pool.ProbeMany(t.Context(), hashes, pool.GetOptions{}, func(int, []byte) {})
	require.NoError(t, err)
	require.NotEmpty(t, missing)
	require.NoError(t, pooltest.CheckReadable(t.Context(), destination.OpenReader([]id.Move{testMove}, PriorityDemand), hashes))
}

func TestLookupBringsPagesAndDataTogether(t *testing.T) {
	source, destination := newMovePair(t, 1e9)
	hashes, entries := source.putBlocks(t, 1, 100), make([]timeindex.Entry, 1<<17)
	for index := range entries {
		entries[index] = timeindex.Entry{Block: block.Index(index), Hash: hashes[index%len(hashes)]}
	}
	index, err := source.config.Index.Open(t.Context(), source.config.Pool, block.Hash{})
	require.NoError(t, err)
	update, err := index.Prepare(t.Context(), timeindex.Change{Entries: entries, SizeBytes: 1 << 30})
	require.NoError(t, err)
	reader := destination.OpenReader([]id.Move{testMove}, PriorityDemand)
	var planBytes atomic.Int64
	view, err := destination.config.Index.OpenView(t.Context(), observedReader{reader, func() { planBytes.Store(int64(source.countServedBytes())) }}, update.Root)
	require.NoError(t, err)

	found := make([]block.Hash, 4)
	require.NoError(t, view.Lookup(t.Context(), 25_598, found))
	require.Equal(t, []block.Hash{hashes[98], hashes[99], hashes[0], hashes[1]}, found)
	require.NoError(t, pooltest.CheckReadable(t.Context(), reader, found))
	require.EqualValues(t, planBytes.Load(), source.countServedBytes())
}

type observedReader struct {
	Reader
	afterPlan func()
}

func (r observedReader) PrefetchLookup(ctx context.Context, plan timeindex.LookupPlan, options pool.GetOptions) bool {
	defer r.afterPlan()
	return r.Reader.PrefetchLookup(ctx, plan, options)
}

func TestBlockThatNoClusterHasFailsOnlyItsOwnRequest(t *testing.T) {
	source, destination := newMovePair(t, 1e9)
	hashes, lost := source.putBlocks(t, 1, 20), block.Hash{1}
	reader := destination.OpenReader([]id.Move{testMove}, PriorityDemand)
	_, err := destination.StoreBlocks(t.Context(), testMove, PriorityLive, 0, append([]block.Hash{lost}, hashes...))
	require.ErrorIs(t, err, ErrMissingAtSource)
	_, err = reader.Get(t.Context(), lost, pool.GetOptions{})
	require.ErrorIs(t, err, pool.ErrNotFound)
	require.NoError(t, pooltest.CheckReadable(t.Context(), reader, hashes))
}

func TestPeerReadsOnlyUnderItsOwnOpenMove(t *testing.T) {
	source, destination := newMovePair(t, 1e9)
	other, hashes := newTestCluster(t, "c"), source.putBlocks(t, 1, 1)
	openMove(t, 2, other, source, 1e9)
	pullBlock := func(from *testCluster, moveID id.Move, channel int) error {
		_, err := link.Call[[]block.Encoded](t.Context(), from.config.Link, link.Route{Peer: "a", Channel: channel}, demandReadMethod, pullRequest{Move: moveID, Hashes: hashes})
		return err
	}
	require.NoError(t, pullBlock(destination, testMove, 0))
	require.ErrorIs(t, pullBlock(other, testMove, 0), ErrMoveClosed, "the move goes to another peer")
	require.ErrorIs(t, pullBlock(other, 2, 0), ErrMoveClosed, "the move comes from this peer")
	require.ErrorIs(t, pullBlock(destination, 3, 0), ErrMoveClosed, "the move does not exist")

	destination.addPeer(t, source, destination.port.Authority, pki.RolePeer, 1e9)
	require.ErrorIs(t, pullBlock(destination, testMove, 1), transport.ErrUnreachable, "the peer's own authority issued the credential")
	destination.addPeer(t, source, source.port.Authority, pki.RoleOperator, 1e9)
	require.ErrorIs(t, pullBlock(destination, testMove, 2), transport.ErrUnreachable, "the credential has another role")
	destination.addPeer(t, source, source.port.Authority, pki.RolePeer, 1e9)

	source.setMove(t, testMove, registry.Move{Direction: registry.Outgoing, Peer: "b", State: registry.Completed})
	require.ErrorIs(t, pullBlock(destination, testMove, 0), ErrMoveClosed)
	require.NoError(t, source.config.Registry.RemovePeer(t.Context(), "b"))
	require.ErrorIs(t, pullBlock(destination, testMove, 0), registry.ErrNotPaired)
}

// countStaleCopies stores present and absent blocks after the GC generation has risen.
func countStaleCopies(t *testing.T) (staleCount int) {
	source, destination := newMovePair(t, 1e9)
	hashes := append(source.putBlocks(t, 1, 20), destination.putBlocks(t, 2, 20)...)
	state, err := destination.pool.Catalog.RaiseGeneration(t.Context())
	require.NoError(t, err)
	_, err = destination.StoreBlocks(t.Context(), testMove, PriorityLive, state.Generation, hashes)
	require.NoError(t, err)
	for _, hash := range hashes {
		missingCount := 3
		for _, node := range destination.pool.ListNodes() {
			if entry, err := node.Store.GetEntry(hash); err == nil && entry.Stamp >= state.Generation {
				missingCount--
			}
		}
		staleCount += max(missingCount, 0)
	}
	return staleCount
}

func TestStoreStampsBlocksThatArePresent(t *testing.T) { require.Zero(t, countStaleCopies(t)) }

// readAfterMovingBackTwice reads a block that the second source does not find, so that the pull returns to the shard that started it.
func readAfterMovingBackTwice(t *testing.T, timeout time.Duration) error {
	a, b := newMovePair(t, 1e9)
	openMove(t, 2, b, a, 1e9, testMove)
	openMove(t, 3, a, b, 1e9, 2)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := b.OpenReader([]id.Move{3}, PriorityDemand).Get(ctx, block.Hash{1}, pool.GetOptions{})
	return err
}

func TestForwardedPullEndsAtEarliestMove(t *testing.T) {
	require.ErrorIs(t, readAfterMovingBackTwice(t, time.Minute), pool.ErrNotFound)
}

func TestListAbsentAtSourcesFollowsEarlierMovesWithoutPulling(t *testing.T) {
	a, b := newMovePair(t, 1e9)
	c := newTestCluster(t, "c")
	openMove(t, 2, b, c, 1e9, testMove)
	hashes := slices.Concat(a.putBlocks(t, 1, maxHashesPerFind), []block.Hash{{1}}, b.putBlocks(t, 2, 5))
	absent, err := c.ListAbsentAtSources(t.Context(), []id.Move{2}, hashes)
	require.NoError(t, err)
	require.Equal(t, []block.Hash{{1}}, absent)
	require.Zero(t, a.countServedBytes()+b.countServedBytes())

	absent, err = c.ListAbsentAtSources(t.Context(), []id.Move{3}, hashes)
	require.NoError(t, err)
	require.Equal(t, hashes, absent, "a move that is not open has no blocks")
}

// No registry of the fixture watches the catalog, as on a node that has just started.
func TestClusterReaderUsesAMoveThatIsNotCached(t *testing.T) {
	source, destination := newMovePair(t, 1e9)
	require.NoError(t, pooltest.CheckReadable(t.Context(), destination.OpenClusterReader(), source.putBlocks(t, 1, 3)))
}
