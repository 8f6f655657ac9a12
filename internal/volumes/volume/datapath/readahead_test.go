package datapath

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

// fixedPrefetcher is a constant batch size in blocks.
type fixedPrefetcher int

func (fixedPrefetcher) Prefetch([]block.Hash) {}

func (p fixedPrefetcher) SizePrefetchBatch(pool.PrefetchBatch) pool.PrefetchBatch {
	return pool.PrefetchBatch{BlockCount: int(p)}
}

func TestReadaheadOfALongStreamUsesWholeBatches(t *testing.T) {
	const length, rampBytes, streamBytes = 128 << 10, 32 << 20, 256 << 20
	for _, batch := range []fixedPrefetcher{64, 512, 3072} {
		var detector readahead
		for offset := block.Offset(0); offset < streamBytes; offset += length {
			if first, end := detector.reserveWindow(batch, offset, length, 2*streamBytes); first < end {
				detector.releaseWindow()
				require.True(t, offset < rampBytes || end-first == block.Index(batch), "%d blocks at offset %d", end-first, offset)
			}
			require.True(t, offset < rampBytes || detector.streams[0].prefetchedEnd >= offset+block.Index(batch).Offset())
		}
	}
}

func TestReadaheadCoversInterleavedStreamsOnce(t *testing.T) {
	const length, streamBytes, volumeEnd = 128 << 10, 32 << 20, 2 * (32 << 20)
	var detector readahead
	isPrefetched := map[block.Index]bool{}
	for index := range block.Offset(streamBytes / length) {
		for _, start := range []block.Offset{0, streamBytes} {
			offset := start + (index^1)*length // Adjacent reads arrive swapped.
			require.True(t, index <= minSequentialReads || isPrefetched[offset.Index()], "offset %d", offset)
			first, end := detector.reserveWindow(fixedPrefetcher(512), offset, length, volumeEnd)
			require.LessOrEqual(t, end.Offset(), min(offset+2*length+baseWindowBytes, volumeEnd))
			for target := first; target < min(end, (start+streamBytes).Index()); target++ {
				require.False(t, isPrefetched[target])
				isPrefetched[target] = true
			}
			if first < end {
				detector.releaseWindow()
			}
		}
	}
}

func TestReadaheadIgnoresRandomReads(t *testing.T) {
	const volumeEnd = 1 << 30
	var detector readahead
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		first, end := detector.reserveWindow(fixedPrefetcher(512), block.Index(random.IntN(volumeEnd/block.Size)).Offset(), block.Size, volumeEnd)
		require.Equal(t, first, end)
	}
}
