package blockstore

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
)

func makeTinyBlocks(firstSeed, count int) []block.Block {
	blocks := make([]block.Block, count)
	for i := range blocks {
		blocks[i] = block.New(binary.LittleEndian.AppendUint64(nil, uint64(firstSeed+i)))
	}
	return blocks
}

// BenchmarkSteadyCompaction counts the relocations of a database whose history of seven days is collected daily.
// The ratios are the fleet's: a day's writes are 5.9% of the live data, and 40% of them go to a circular log.
func BenchmarkSteadyCompaction(b *testing.B) {
	const (
		liveCount, logCount, dailyCount = 50_000, 500, 2_950
		retainedDayCount, dayCount      = 7, 200
	)
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.01, 1, liveCount-logCount-1)
	for name, drawPage := range map[string]func() int{
		"zipf":    func() int { return int(zipf.Uint64() * 2654435761 % (liveCount - logCount)) },
		"80-20":   func() int { return random.IntN(liveCount-logCount)/5*5 + min(random.IntN(5)/4, 1)*(1+random.IntN(4)) },
		"uniform": func() int { return random.IntN(liveCount - logCount) },
	} {
		b.Run(name, func(b *testing.B) {
			store := openStore(b, Config{FS: vfs.NewMem(), Directories: []string{"/disk0"}, PackBytes: 8 << 10})
			put := func(blocks []block.Block) {
				for batch := range slices.Chunk(blocks, 32) {
					require.NoError(b, store.Put(b.Context(), batch, 1, PutOptions{}))
				}
			}
			image, replaced := makeTinyBlocks(0, liveCount), make([][]block.Block, dayCount)
			put(image)
			var logPosition int
			var relocatedAtHalf, peakGarbageShare float64
			for day := range dayCount {
				written := makeTinyBlocks(liveCount+day*dailyCount, dailyCount)
				for _, next := range written {
					index := logCount + drawPage()
					if random.IntN(5) < 2 {
						index, logPosition = logPosition%logCount, logPosition+1
					}
					replaced[day], image[index] = append(replaced[day], image[index]), next
				}
				if put(written); day >= retainedDayCount {
					dropBlocks(b, store, replaced[day-retainedDayCount], 1)
				}
				usage := store.GetUsage()
				peakGarbageShare = max(peakGarbageShare, float64(usage.GarbageBytes)/float64(usage.StoredBytes+usage.BlockCount*recordHeaderSize))
				require.NoError(b, store.ReclaimSpace(b.Context()))
				if day == dayCount/2-1 {
					relocatedAtHalf = readCounter(store.metrics.relocatedBlocks)
				}
			}
			b.ReportMetric((readCounter(store.metrics.relocatedBlocks)-relocatedAtHalf)/(dayCount/2*dailyCount), "relocated/new")
			b.ReportMetric(peakGarbageShare, "garbage/retained")
		})
	}
}
