package timeindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func TestRestoreOnAFullPoolStoresOnlyItsTail(t *testing.T) {
	t.Parallel()
	const blockCount, tailCount = 1 << 16, 1000
	f := newFixture(t, defaultGeometry, noCache)
	entries := append(f.makeSequentialWrites(blockCount), f.makeRandomWrites(tailCount, blockCount)...)
	f.publishChange(Change{Entries: entries})
	source, previousBytes := f.index.GetView(), f.getStoredBytes()
	f.publishChange(Change{Entries: f.makeSequentialWrites(10)})
	f.publishChange(Change{RestoreTo: source, Time: f.now + 1, PutOptions: pool.PutOptions{Reserve: blockstore.IndexReserve}})
	require.Less(t, f.getStoredBytes()-previousBytes, 100*tailCount)

	expected, actual := make([]block.Hash, blockCount), make([]block.Hash, blockCount)
	for _, entry := range entries {
		expected[entry.Block] = entry.Hash
	}
	f.publishChange(Change{TrimBefore: f.now + 2})
	require.Len(t, f.collectGarbage(), blockCount)
	require.NoError(t, f.openIndex(f.index.GetRoot()).GetView().Lookup(f.ctx, 0, actual))
	require.Equal(t, expected, actual)
}

func TestTrimOnAFullPoolRewritesNoRun(t *testing.T) {
	t.Parallel()
	const blockCount = 1 << 14
	f := newFixture(t, defaultGeometry, noCache)
	f.publishChange(Change{Entries: f.makeSequentialWrites(blockCount)})
	f.publishChange(Change{Entries: f.makeRandomWrites(500, blockCount)})
	previousBytes := f.getStoredBytes()
	f.publishChange(Change{TrimBefore: f.now, PutOptions: pool.PutOptions{Reserve: blockstore.BackgroundReserve}})
	require.Less(t, f.getStoredBytes()-previousBytes, 2*block.Size)
	require.Len(t, f.collectGarbage(), blockCount)
	require.True(t, f.index.NeedsTrim(f.now+1), "a later trim must drop the records")
}

func TestRestoreOnAFullPoolRefersToItsTail(t *testing.T) {
	t.Parallel()
	const blockCount, instantCount = 1 << 16, 20
	f := newFixture(t, defaultGeometry, noCache)
	f.publishChange(Change{Entries: f.makeSequentialWrites(blockCount)})
	var instants []clock.Timestamp
	for range instantCount {
		f.publishChange(Change{Entries: f.makeRandomWrites(3000, blockCount)})
		instants = append(instants, f.now)
	}
	expected, previousBytes := f.readImage(f.index.GetView(), blockCount), f.getStoredBytes()
	for _, instant := range instants {
		f.now++
		f.publishChange(Change{RestoreTo: f.getViewAt(instant), Time: f.now, AllowsRanges: true, PutOptions: pool.PutOptions{Reserve: blockstore.IndexReserve}})
	}
	restoreBytes := (f.getStoredBytes() - previousBytes) / instantCount
	t.Logf("%d bytes per restore", restoreBytes)
	require.Less(t, restoreBytes, 2*block.Size)

	f.publishChange(Change{TrimBefore: f.now, PutOptions: pool.PutOptions{Reserve: blockstore.BackgroundReserve}})
	require.Len(t, f.collectGarbage(), blockCount)
	requireEqualImages(t, expected, f.readImage(f.openIndex(f.index.GetRoot()).GetView(), blockCount))
}
