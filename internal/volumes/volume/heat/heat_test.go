package heat

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

const pageSize = 2 * block.Size

func waitForGrowth(m *Map) {
	m.growthSlot <- struct{}{}
	<-m.growthSlot
}

// readScatteredPages reads count pages of a 2 TiB volume once, and returns their first blocks.
func readScatteredPages(m *Map, seed uint64, count int) (pages []block.Index) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range count {
		offset := block.Offset(random.Uint64N(1<<41/pageSize) * pageSize)
		m.RecordRead(offset, pageSize)
		waitForGrowth(m)
		pages = append(pages, offset.Index())
	}
	return pages
}

func computeRecall(m *Map, pages []block.Index) float64 {
	isHot := map[block.Index]bool{}
	for hot := range (HotSet{m.table.Load().listEntries()}).ListRanges() {
		for index := hot.First; index < hot.End; index++ {
			isHot[index] = true
		}
	}
	return float64(len(slices.DeleteFunc(slices.Clone(pages), func(page block.Index) bool { return !isHot[page] }))) / float64(len(pages))
}

func TestPagesReadOnceSurviveScansAndBulkWrites(t *testing.T) {
	store := NewStore(Config{})
	m := store.NewMap()
	pages := readScatteredPages(m, 1, 50_000)
	require.Greater(t, computeRecall(m, pages), 0.995)

	store.availableBytes.Add(-DefaultBudgetBytes)
	setCount := len(m.table.Load().sets)
	for offset := block.Offset(0); offset < 64<<30; offset += 1 << 20 {
		m.RecordRead(offset, 1<<20)
		m.RecordWrite(offset, 1<<20)
	}
	require.Greater(t, computeRecall(m, pages), 0.995)
	require.Len(t, m.table.Load().sets, setCount)
	m.Close()
	require.Zero(t, store.availableBytes.Load())
}

func TestMapGrowsToHoldADenseWorkingSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, requestSize = 32 << 30, 128 << 10
		m := NewStore(Config{}).NewMap()
		for offset := block.Offset(0); offset < sizeBytes; offset += requestSize {
			if m.RecordRead(offset, requestSize); offset%(4<<20) == 0 {
				synctest.Wait()
			}
		}
		synctest.Wait()
		require.InEpsilon(t, sizeBytes/block.Size, HotSet{entries: m.table.Load().listEntries()}.CountBlocks(), 0.001)
	})
}

func TestNewWorkingSetReplacesOldOneInFullMap(t *testing.T) {
	store := NewStore(Config{})
	store.availableBytes.Store(0)
	m := store.NewMap()
	for range 200 {
		readScatteredPages(m, 1, 2*minSetCount*wayCount)
	}
	var pages []block.Index
	for range 2000 {
		pages = readScatteredPages(m, 2, minSetCount*wayCount/2)
	}
	require.Greater(t, computeRecall(m, pages), 0.9)
}

func TestStoredMapListsHottestBlocksFirst(t *testing.T) {
	blocks, metadata := pooltest.NewMemory(), catalogtest.New(t)
	store := NewStore(Config{Catalog: metadata, Pool: blocks, Index: timeindex.NewStore(timeindex.Config{}), OpenReader: func([]id.Move) pool.Reader { return blocks }})
	volume, err := metadata.CreateVolume(t.Context(), catalog.Volume{Name: "orders"})
	require.NoError(t, err)
	m := store.NewMap()
	m.RecordRead(15*block.Size+1, block.Size)
	m.RecordRead(0, 1)
	for range 10 {
		m.RecordWrite(1<<50-block.Size, block.Size)
	}
	expected := []timeindex.Range{{First: 1<<38 - 1, End: 1 << 38}, {First: 0, End: 1}, {First: 15, End: 16}, {First: 16, End: 17}}
	for range 2 {
		require.NoError(t, store.SaveMap(t.Context(), volume.ID, m))
		m = store.NewMap()
		hotSet, err := store.LoadMap(t.Context(), volume.ID, m)
		require.NoError(t, err)
		require.Equal(t, expected, slices.Collect(hotSet.ListRanges()))
		require.EqualValues(t, 4, hotSet.CountBlocks())
	}

	require.NoError(t, metadata.RemoveVolume(t.Context(), volume))
	require.ErrorIs(t, store.SaveMap(t.Context(), volume.ID, m), catalog.ErrNotFound)
	pins, err := metadata.ListPins(t.Context())
	require.NoError(t, err)
	require.Empty(t, pins)
}

func FuzzDecodeEntries(f *testing.F) {
	f.Add([]byte{formatVersion, 0, 0, 0, 0, 0, 0, 0, 2, 0xff, 0xff, 1})
	f.Add([]byte{formatVersion + 1})
	f.Fuzz(func(t *testing.T, prefix []byte) {
		content := make([]byte, block.Size)
		copy(content, prefix)
		entries, err := decodeEntries(content)
		if content[0] != formatVersion {
			require.ErrorIs(t, err, ErrUnknownFormat)
		}
		hotSet, blockCount := HotSet{entries}, uint64(0)
		for hot := range hotSet.ListRanges() {
			blockCount += uint64(hot.End - hot.First)
		}
		require.Equal(t, hotSet.CountBlocks(), blockCount)
	})
}

func BenchmarkRecordRead(b *testing.B) {
	m := NewStore(Config{}).NewMap()
	pages := readScatteredPages(m, 1, 1<<20)
	for index := 0; b.Loop(); index++ {
		m.RecordRead(pages[index%len(pages)].Offset(), block.Size)
	}
	b.ReportMetric(computeRecall(m, pages), "recall")
}
