package timeindex

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func TestPublishingContinuesWhileMergeIsPaused(t *testing.T) {
	t.Parallel()
	const blockCount = 500
	f := newFixture(t, smallGeometry, 64<<10)
	ready, resume := make(chan struct{}, 1), make(chan struct{})
	pauseMerge := func(ctx context.Context, isMerge bool) error {
		if isMerge {
			select {
			case <-resume:
			case <-ctx.Done():
			}
		}
		return nil
	}
	f.blocks.SetHooks(pooltest.Hooks{
		BeforeGet: func(ctx context.Context, _ block.Hash, options pool.GetOptions) error {
			return pauseMerge(ctx, options.IsBackground)
		},
		BeforePut: func(ctx context.Context, _ []block.Block, options pool.PutOptions) error {
			return pauseMerge(ctx, options.Flow == f.index.store.mergeFlow)
		},
	})
	f.index.StartMerging(func() { notify.Send(ready) })
	defer f.index.Close()

	// The block after the written range never changes, so every concurrent lookup must find it.
	constant := Entry{Time: f.now, Block: blockCount, Hash: makeHash(0)}
	f.publishChange(Change{Entries: []Entry{constant}})
	readCtx, stopReader := context.WithCancel(f.ctx)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer stopReader()
	reader.Go(func() {
		for hashes := make([]block.Hash, 1); readCtx.Err() == nil && !t.Failed(); {
			assert.NoError(t, f.index.GetView().Lookup(f.ctx, constant.Block, hashes))
			assert.Equal(t, constant.Hash, hashes[0])
			time.Sleep(time.Millisecond)
		}
	})

	image := make([]block.Hash, blockCount)
	for i := range 200 {
		if i == 100 {
			require.True(t, f.index.GetView().levels[baseLevel].isEmpty())
			close(resume)
		}
		entries := f.makeRandomWrites(10, blockCount)
		applyEntries(image, entries...)
		f.publishChange(Change{Entries: entries})
		requireEqualImages(t, image, f.readImage(f.index.GetView(), blockCount))
	}
	for f.index.NeedsMerge() {
		select {
		case <-ready:
			f.publishChange(Change{})
		case <-time.After(time.Minute):
			require.FailNow(t, "no merge finished within one minute")
		}
	}
	requireEqualImages(t, image, f.readImage(f.index.GetView(), blockCount))
}

// publishAfterMergeOutputIsSwept returns the error of reading the whole volume afterwards.
func publishAfterMergeOutputIsSwept(t *testing.T) error {
	f := newFixture(t, smallGeometry, noCache)
	f.publishChange(Change{Entries: f.makeRandomWrites(100, 1000)})
	require.NoError(t, f.index.Merge(f.ctx, blockstore.NoReserve, pool.GetOptions{}))
	f.collectGarbage()
	f.publishChange(Change{Entries: f.makeRandomWrites(20, 1000)})
	return f.index.GetView().Lookup(f.ctx, 0, make([]block.Hash, 1000))
}

func TestSweptMergeOutputIsNeverPublished(t *testing.T) {
	t.Parallel()
	require.NoError(t, publishAfterMergeOutputIsSwept(t))
}

func TestMergesFinishWhileFloorRisesOften(t *testing.T) {
	t.Parallel()
	const bytesPerCycle, blockCount = 200 << 10, 400_000
	f := newFixture(t, defaultGeometry, noCache)
	f.publishChange(Change{Entries: f.makeWrites(blockCount/2, func(i int) int { return 2 * i })})
	image := f.readImage(f.index.GetView(), blockCount)
	putBytes := 0
	f.blocks.SetHooks(pooltest.Hooks{BeforePut: func(_ context.Context, blocks []block.Block, options pool.PutOptions) error {
		for _, page := range blocks {
			putBytes += len(page.Encoded)
		}
		if options.Flow == f.index.store.mergeFlow && putBytes >= bytesPerCycle {
			putBytes = 0
			f.floor++
			f.blocks.SetGeneration(f.floor)
		}
		return nil
	}})
	for jobCount := 0; f.index.NeedsMerge(); jobCount++ {
		require.Less(t, jobCount, 500)
		require.NoError(t, f.index.Merge(f.ctx, blockstore.NoReserve, pool.GetOptions{}))
		f.publishChange(Change{})
	}
	require.Greater(t, int(f.floor), 10)
	f.collectGarbage()
	requireEqualImages(t, image, f.readImage(f.index.GetView(), blockCount))
}
