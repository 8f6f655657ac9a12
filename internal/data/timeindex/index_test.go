package timeindex

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const filledBlockCount = 150_000

// newFilledFixture returns an index with the default geometry whose filledBlockCount blocks are all written.
func newFilledFixture(t require.TestingT, cacheBytes int) *fixture {
	f := newFixture(t, defaultGeometry, cacheBytes)
	f.publishChange(Change{Entries: f.makeSequentialWrites(filledBlockCount), SizeBytes: filledBlockCount * block.Size})
	f.finishMerges()
	return f
}

// requestCounter counts round trips to the pool.
type requestCounter struct {
	Blocks
	count atomic.Int64
}

func (c *requestCounter) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(int, []byte)) error {
	c.count.Add(1)
	return c.Blocks.GetMany(ctx, hashes, options, deliver)
}

func TestSmallPublishWritesFewBytes(t *testing.T) {
	t.Parallel()
	f := newFilledFixture(t, 0)
	const publishCount = 1000
	before := f.blocks.GetCounters().PutBytes
	for range publishCount {
		f.publishChange(Change{Entries: f.makeRandomWrites(3, filledBlockCount)})
	}
	require.Less(t, (f.blocks.GetCounters().PutBytes-before)/publishCount, int64(4<<10))
}

func TestWholeVolumeDiscardIsConstantAndReleasesEverything(t *testing.T) {
	t.Parallel()
	f := newFilledFixture(t, noCache)
	before := f.blocks.GetCounters()
	f.now++
	f.publishChange(Change{Entries: []Entry{{Time: f.now, Count: filledBlockCount}}})
	var holes []uint64
	require.NoError(t, f.index.GetView().ListExtents(f.ctx, 0, filledBlockCount, func(_ block.Index, count uint64, allocated bool) bool {
		require.False(t, allocated)
		holes = append(holes, count)
		return true
	}))
	require.Equal(t, []uint64{filledBlockCount}, holes)
	f.publishChange(Change{TrimBefore: f.now})
	f.finishMerges()
	require.Less(t, f.blocks.GetCounters().GetCount-before.GetCount, int64(5))
	require.Less(t, f.blocks.GetCounters().PutCount-before.PutCount, int64(8))

	require.Empty(t, f.collectGarbage())
	require.Equal(t, []block.Hash{f.index.GetRoot()}, f.blocks.ListHashes())
	require.True(t, f.openIndex(f.index.GetRoot()).HasHeldData())
}

func TestTrimReleasesOverwrittenBlocksAndTheirRecords(t *testing.T) {
	t.Parallel()
	const blockCount = 256
	f := newFixture(t, defaultGeometry, noCache)
	f.publishChange(Change{Entries: f.makeRandomWrites(60_000, blockCount)})
	f.publishChange(Change{TrimBefore: f.now - 10})
	require.Len(t, f.collectGarbage(), blockCount+10)
	require.Less(t, f.getStoredBytes(), blockCount*block.Size/20)
}

func TestColdLookupDescendsAllRunsTogether(t *testing.T) {
	t.Parallel()
	const blockCount = 4000
	f := newFixture(t, smallGeometry, noCache)
	for range 60 {
		f.publishChange(Change{Entries: f.makeRandomWrites(128, blockCount)})
		f.finishMerges()
	}
	counter := &requestCounter{Blocks: f.blocks}
	index, err := f.store.Open(f.ctx, counter, f.index.GetRoot())
	require.NoError(t, err)
	var height uint8
	for _, run := range index.GetView().levels[2:] {
		require.False(t, run.isEmpty())
		height = max(height, run.height)
	}
	require.LessOrEqual(t, height, uint8(10), "height of a tree of half-full pages")
	for range 50 {
		counter.count.Store(0)
		require.NoError(t, index.GetView().Lookup(f.ctx, block.Index(f.random.IntN(blockCount)), make([]block.Hash, 16)))
		require.LessOrEqual(t, counter.count.Load(), int64(height)+1)
	}
}

func TestOpenAndReplayReadBoundedTail(t *testing.T) {
	t.Parallel()
	f := newFilledFixture(t, noCache)
	f.publishChange(Change{Entries: f.makeRandomWrites(int(defaultGeometry.flushInterval)-1, filledBlockCount)})
	before := f.blocks.GetCounters().GetCount
	f.openIndex(f.index.GetRoot())
	require.Less(t, f.blocks.GetCounters().GetCount-before, int64(30))
	for instant := clock.Timestamp(0); instant < f.now; instant += 33_000 {
		before = f.blocks.GetCounters().GetCount
		f.getViewAt(instant)
		require.Less(t, f.blocks.GetCounters().GetCount-before, int64(110))
	}
}

func TestChainedRestoresAreExactAndCanBeUndone(t *testing.T) {
	t.Parallel()
	const blockCount = 300
	f := newFixture(t, smallGeometry, 1<<20)
	var instants []clock.Timestamp
	images, image := map[clock.Timestamp][]block.Hash{}, make([]block.Hash, blockCount)
	for range 300 {
		entries := f.makeRandomWrites(5, blockCount)
		applyEntries(image, entries[:3]...)
		instants, images[f.now] = append(instants, f.now), slices.Clone(image)
		applyEntries(images[f.now], entries[3:]...)
		f.publishChange(Change{Entries: entries})
		f.now++
		f.index = f.openIndex(f.index.GetRoot()) // No attachment lasts long enough for a merge.
		f.publishChange(Change{RestoreTo: f.getViewAt(entries[2].Time), Time: f.now})
	}
	f.collectGarbage()
	f.store.cache = newPageCache(noCache)
	f.index = f.openIndex(f.index.GetRoot())
	requireEqualImages(t, image, f.readImage(f.index.GetView(), blockCount))
	for _, instant := range instants {
		requireEqualImages(t, images[instant], f.readImage(f.getViewAt(instant), blockCount))
	}
	before := f.blocks.GetCounters().GetCount
	f.readImage(f.index.GetView(), 1)
	require.LessOrEqual(t, f.blocks.GetCounters().GetCount-before, int64(8))
}

func TestRestoreOfEmptyIndexKeepsEarlierInstants(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultGeometry, 0)
	f.publishChange(Change{RestoreTo: f.getViewAt(10), Time: 20, SizeBytes: block.Size})
	require.Equal(t, uint64(block.Size), f.getViewAt(5).SizeBytes())
	require.False(t, f.index.HasHeldData())
}

func TestHighestBlockIndexIsUsable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallGeometry, noCache)
	entries := append(f.makeSequentialWrites(9), Entry{Time: f.now, Block: maxBlockIndex - 1, Hash: makeHash(1)})
	f.publishChange(Change{Entries: entries})
	f.finishMerges()
	hashes := make([]block.Hash, 2)
	require.NoError(t, f.openIndex(f.index.GetRoot()).GetView().Lookup(f.ctx, maxBlockIndex-2, hashes))
	require.Equal(t, []block.Hash{{}, makeHash(1)}, hashes)
}

func TestPrepareRefusesInvalidChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultGeometry, 0)
	f.publishChange(Change{Entries: f.makeSequentialWrites(1)})
	for name, change := range map[string]Change{
		"time decreases":  {Entries: []Entry{{Time: f.now - 1}}},
		"range overflows": {Entries: []Entry{{Time: f.now, Block: 2, Count: 1<<64 - 1}}},
		"range has hash":  {Entries: []Entry{{Time: f.now, Count: 2, Hash: makeHash(1)}}},
		"event too long":  {Events: []Event{{Detail: strings.Repeat("x", MaxEventSize+1)}}},
	} {
		_, err := f.index.Prepare(f.ctx, change)
		require.ErrorIs(t, err, ErrInvalidChange, name)
	}
}

func TestPrepareSurvivesFailureOfEachPoolOperation(t *testing.T) {
	t.Parallel()
	const blockCount = 100
	errInjected := errors.New("injected pool failure")
	for failureIndex := 1; ; failureIndex++ {
		f := newFixture(t, smallGeometry, noCache)
		entries := f.makeRandomWrites(150, blockCount)
		f.publishChange(Change{Entries: entries[:100]})
		require.NoError(t, f.index.Merge(f.ctx, blockstore.NoReserve, pool.GetOptions{}))
		f.index.sampler.writeCredit = 0 // Cold probes ignore failures.

		operationCount := 0
		failOnce := func() error {
			if operationCount++; operationCount == failureIndex {
				return errInjected
			}
			return nil
		}
		f.setHooks(func(context.Context) error { return failOnce() })
		change := Change{Entries: entries[100:], TrimBefore: entries[60].Time}
		_, err := f.index.Prepare(f.ctx, change)
		if operationCount < failureIndex {
			require.NoError(t, err)
			require.Greater(t, failureIndex, 20)
			return
		}
		require.ErrorIs(t, err, errInjected)

		f.publishChange(change)
		f.collectGarbage()
		image := make([]block.Hash, blockCount)
		applyEntries(image, entries...)
		requireEqualImages(t, image, f.readImage(f.index.GetView(), blockCount))
	}
}

func TestWalkFailsOrIsCompleteWithMissingPage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallGeometry, 1<<20)
	f.publishChange(Change{Entries: f.makeRandomWrites(100, 60)})
	f.finishMerges()
	f.publishChange(Change{RestoreTo: f.getViewAt(f.now - 80), Time: f.now + 1, TrimBefore: f.now - 40})
	expectedData, failureCount := f.collectGarbage(), 0
	for _, hash := range f.blocks.ListHashes() {
		encoded, err := f.blocks.GetEncoded(f.ctx, hash, pool.GetOptions{})
		require.NoError(t, err)
		f.blocks.Delete(hash)
		pages, data := hashSet{}, hashSet{}
		walkErr := f.store.NewWalker(f.blocks, pages.addHash, data.addHash).Walk(f.ctx, f.index.GetRoot())
		_, err = f.blocks.Put(f.ctx, []block.Block{{Hash: hash, Encoded: encoded}}, pool.PutOptions{})
		require.NoError(t, err)
		if walkErr != nil {
			require.ErrorIs(t, walkErr, pool.ErrNotFound)
			failureCount++
			continue
		}
		require.Equal(t, expectedData, data)
		require.Equal(t, collectHashes(f.blocks.ListHashes()), pages)
	}
	require.Positive(t, failureCount)
}

func TestHistoryEstimatesOverwrittenShare(t *testing.T) {
	t.Parallel()
	for name, cacheBytes := range map[string]int{"warm": 0, "cold": noCache} {
		t.Run(name, func(t *testing.T) {
			const batchCount, batchSize = 10, 4096
			f := newFilledFixture(t, cacheBytes)
			from, nextNewBlock := f.now+1, filledBlockCount
			shares := []float64{0, 1, 0.5}
			for _, share := range shares {
				for range batchCount {
					f.publishChange(Change{Entries: f.makeWrites(batchSize, func(int) int {
						if f.random.Float64() < share {
							return f.random.IntN(filledBlockCount)
						}
						nextNewBlock++
						return nextNewBlock
					})})
				}
			}
			before := f.blocks.GetCounters().GetCount
			require.Less(t, before, int64(len(shares)*batchCount*batchSize/10), "pages read by all publishes")
			history, err := f.index.ReadHistory(f.ctx, from, f.now+1, batchCount*batchSize)
			require.NoError(t, err)
			require.Less(t, f.blocks.GetCounters().GetCount-before, int64(15))
			for i, share := range shares {
				require.InDelta(t, share, history.Buckets[i].OverwrittenShare, 0.1)
			}
		})
	}
}

func TestHistoryLimits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultGeometry, 0)
	events := make([]Event, MaxEventCount+5)
	for i := range events {
		events[i] = Event{Time: clock.Timestamp(i), Kind: EventAttach}
	}
	f.publishChange(Change{Events: events})
	history, err := f.index.ReadHistory(f.ctx, 0, MaxBucketCount, 1)
	require.NoError(t, err)
	require.Equal(t, events[5:], history.Events)
	require.Equal(t, 5, history.OmittedEventCount)

	_, err = f.index.ReadHistory(f.ctx, 0, MaxBucketCount+1, 1)
	require.ErrorIs(t, err, ErrInvalidInterval)
	_, err = f.index.ReadHistory(f.ctx, 2, 1, 1)
	require.ErrorIs(t, err, ErrInvalidInterval)
	_, err = f.index.ReadHistory(f.ctx, 1, 2, 0)
	require.ErrorIs(t, err, ErrInvalidInterval)
}
