package timeindex

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// smallGeometry gives deep trees, all levels and many checkpoints within a few hundred entries.
var smallGeometry = geometry{
	leafCapacity:       4,
	innerCapacity:      4,
	timelineFanout:     3,
	timelineLeafBytes:  200,
	inlineRecordBytes:  100,
	inlineEventBytes:   30,
	recentCapacity:     2,
	flushInterval:      6,
	checkpointInterval: 16,
	topCapacity:        2,
	bypassLength:       12,
	windowLeafCount:    2,
}

// fixture is an index with a pool, a GC floor and a clock.
type fixture struct {
	t      require.TestingT
	ctx    context.Context
	store  *Store
	blocks *pooltest.Memory
	index  *Index
	floor  id.Generation
	now    clock.Timestamp
	random *rand.Rand
}

func newFixture(t require.TestingT, sizes geometry, cacheBytes int) *fixture {
	f := &fixture{
		t: t, ctx: context.Background(), store: NewStore(Config{CacheBytes: cacheBytes}),
		blocks: pooltest.NewMemory(), now: 1000, random: rand.New(rand.NewPCG(1, 2)),
	}
	f.store.geometry = sizes
	f.index = f.openIndex(block.Hash{})
	return f
}

// noCache is a cache size that holds no page, so that every read reaches the pool.
const noCache = 1

func makeHash(content uint64) block.Hash {
	return block.ComputeHash(binary.LittleEndian.AppendUint64(nil, content))
}

func (f *fixture) openIndex(root block.Hash) *Index {
	index, err := f.store.Open(f.ctx, f.blocks, root)
	require.NoError(f.t, err)
	return index
}

// makeWrites returns count writes of unique content, one per clock tick.
func (f *fixture) makeWrites(count int, selectBlock func(i int) int) []Entry {
	entries := make([]Entry, count)
	for i := range entries {
		f.now++
		entries[i] = Entry{Sequence: id.Sequence(f.now), Time: f.now, Block: block.Index(selectBlock(i)), Hash: makeHash(uint64(f.now)), StoredSize: 1000}
	}
	return entries
}

func (f *fixture) makeSequentialWrites(count int) []Entry {
	return f.makeWrites(count, func(i int) int { return i })
}

func (f *fixture) makeRandomWrites(count, blockCount int) []Entry {
	return f.makeWrites(count, func(int) int { return f.random.IntN(blockCount) })
}

// publishChange applies the floor check of the catalog, and retries once after a refusal.
func (f *fixture) publishChange(change Change) {
	update, err := f.index.Prepare(f.ctx, change)
	require.NoError(f.t, err)
	if update.MinGeneration < f.floor {
		f.index.Discard(update)
		update, err = f.index.Prepare(f.ctx, change)
		require.NoError(f.t, err)
		require.GreaterOrEqual(f.t, update.MinGeneration, f.floor)
	}
	f.index.Commit(update)
}

func (f *fixture) finishMerges() {
	for f.index.NeedsMerge() {
		require.NoError(f.t, f.index.Merge(f.ctx, blockstore.NoReserve, pool.GetOptions{}))
		f.publishChange(Change{})
	}
}

type hashSet map[block.Hash]bool

func (s hashSet) addHash(hash block.Hash) { s[hash] = true }

// collectGarbage runs a GC cycle over the index and pinned roots, and returns the marked data blocks.
func (f *fixture) collectGarbage(pinned ...block.Hash) hashSet {
	f.floor++
	f.blocks.SetGeneration(f.floor)
	pages, data := hashSet{}, hashSet{}
	walker := f.store.NewWalker(f.blocks, pages.addHash, data.addHash)
	if f.floor%2 == 0 {
		require.NoError(f.t, walker.WalkLive(f.ctx, f.index.GetRoot())) // It must not change the union of the visits.
	}
	for _, root := range append([]block.Hash{f.index.GetRoot()}, pinned...) {
		require.NoError(f.t, walker.Walk(f.ctx, root))
	}
	f.blocks.Sweep(f.floor, func(hash block.Hash) bool { return pages[hash] })
	require.Len(f.t, f.blocks.ListHashes(), len(pages), "every marked page must exist")
	return data
}

func (f *fixture) getStoredBytes() (total int) {
	for _, hash := range f.blocks.ListHashes() {
		encoded, err := f.blocks.GetEncoded(f.ctx, hash, pool.GetOptions{})
		require.NoError(f.t, err)
		total += len(encoded)
	}
	return total
}

func (f *fixture) readImage(view *View, blockCount int) []block.Hash {
	image := make([]block.Hash, blockCount)
	require.NoError(f.t, view.Lookup(f.ctx, 0, image))
	return image
}

func (f *fixture) getViewAt(instant clock.Timestamp) *View {
	view, err := f.index.GetViewAt(f.ctx, instant)
	require.NoError(f.t, err)
	return view
}

func applyEntries(image []block.Hash, entries ...Entry) {
	for _, entry := range entries {
		for i := range max(entry.Count, 1) {
			image[uint64(entry.Block)+i] = entry.Hash
		}
	}
}

// setHooks runs hook before every get and put.
func (f *fixture) setHooks(hook func(context.Context) error) {
	f.blocks.SetHooks(pooltest.Hooks{
		BeforeGet: func(ctx context.Context, _ block.Hash, _ pool.GetOptions) error { return hook(ctx) },
		BeforePut: func(ctx context.Context, _ []block.Block, _ pool.PutOptions) error { return hook(ctx) },
	})
}
