package datapath

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

// fixedPrefetcher is a constant batch size in blocks.
type fixedPrefetcher int

func (fixedPrefetcher) Prefetch([]block.Hash, time.Duration) {}

func (p fixedPrefetcher) SizePrefetchBatch(pool.PrefetchBatch) pool.PrefetchBatch {
	return pool.PrefetchBatch{BlockCount: int(p)}
}

func TestReadaheadOfALongStreamUsesWholeBatches(t *testing.T) {
	const length, rampBytes, streamBytes = 128 << 10, 32 << 20, 256 << 20
	for _, batch := range []fixedPrefetcher{64, 512, 3072} {
		var detector readahead
		for offset := block.Offset(0); offset < streamBytes; offset += length {
			if first, end, _ := detector.reserveWindow(batch, offset, length, 2*streamBytes); first < end {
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
			first, end, _ := detector.reserveWindow(fixedPrefetcher(512), offset, length, volumeEnd)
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
		first, end, _ := detector.reserveWindow(fixedPrefetcher(512), block.Index(random.IntN(volumeEnd/block.Size)).Offset(), block.Size, volumeEnd)
		require.Equal(t, first, end)
	}
}

func TestOnlySlowStreamsSpreadTheirPrefetches(t *testing.T) {
	const length, batch = 64 << 10, fixedPrefetcher(3072)
	for readInterval, isSpread := range map[time.Duration]bool{100 * time.Microsecond: false, 75 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			var detector readahead
			for offset := block.Offset(0); offset < 64<<20; offset += length {
				leadTime := readInterval * time.Duration((max(detector.streams[0].prefetchedEnd, offset)-offset)/length)
				if first, end, spread := detector.reserveWindow(batch, offset, length, 1<<30); first < end {
					detector.releaseWindow()
					require.Equal(t, isSpread, spread > 0, "offset %d", offset)
					require.True(t, leadTime == 0 || spread < leadTime, "spread %s at offset %d exceeds %s", spread, offset, leadTime)
				}
				time.Sleep(readInterval)
			}
		})
	}
}
