package timeindex

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
)

func TestBlockCountEstimateIsCloseAndReadsFewPages(t *testing.T) {
	t.Parallel()
	const blockCount = 1 << 19
	f := newFixture(t, defaultGeometry, DefaultCacheBytes)
	image := make([]block.Hash, 4*blockCount)
	makeDiscards := func(count int, length uint64) []Entry {
		entries := f.makeRandomWrites(count, blockCount)
		for i := range entries {
			entries[i].Hash, entries[i].Count = block.Hash{}, length
		}
		return entries
	}
	for _, step := range []struct {
		name    string
		entries []Entry
	}{
		{"sequential fill", f.makeSequentialWrites(blockCount)},
		{"uniform overwrites", f.makeRandomWrites(blockCount/2, blockCount)},
		{"overwrites of a sixteenth", f.makeRandomWrites(blockCount/5, blockCount/16)},
		{"sparse writes", f.makeRandomWrites(blockCount/5, len(image))},
		{"short discards", makeDiscards(20_000, 8)},
		{"long discards", makeDiscards(200, 2000)},
	} {
		f.finishMerges()
		f.publishChange(Change{Entries: step.entries})
		applyEntries(image, step.entries...)
		pageCount := 0
		f.setHooks(func(context.Context) error {
			pageCount++
			return nil
		})
		estimate, err := f.index.GetView().EstimateBlockCount(f.ctx, nil)
		require.NoError(t, err)
		expected := len(collectHashes(image))
		t.Logf("result: %s: error %+.1f%% from %d pages", step.name, 100*(float64(estimate)/float64(expected)-1), pageCount)
		require.InEpsilon(t, expected, estimate, 0.15, step.name)
		require.LessOrEqual(t, pageCount, levelCount*sampleWindowCount)
	}
}
