package timeindex

import (
	"runtime"
	"testing"

	"github.com/varve-storage/varve/internal/base/block"
)

// benchmarkBlockCount is a 4 GiB volume, whose map fits the default cache.
const benchmarkBlockCount = 1 << 20

func newBenchmarkFixture(b *testing.B) *fixture {
	f := newFixture(b, defaultGeometry, 0)
	f.publishChange(Change{Entries: f.makeSequentialWrites(benchmarkBlockCount)})
	for range 40 {
		f.finishMerges()
		f.publishChange(Change{Entries: f.makeRandomWrites(10_000, benchmarkBlockCount)})
	}
	return f
}

func BenchmarkWarmLookup(b *testing.B) {
	f := newBenchmarkFixture(b)
	view := f.index.GetView()
	for name, count := range map[string]int{"4KiB": 1, "1MiB": 256} {
		b.Run(name, func(b *testing.B) {
			const warmBlockCount = benchmarkBlockCount / 2
			f.readImage(view, warmBlockCount)
			hashes := make([]block.Hash, count)
			b.ReportAllocs()
			for b.Loop() {
				if err := view.Lookup(f.ctx, block.Index(f.random.IntN(warmBlockCount-count)), hashes); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkPublish includes the merges that the entries cause, and generating the entries.
func BenchmarkPublish(b *testing.B) {
	for name, count := range map[string]int{"3 entries": 3, "10000 entries": 10_000} {
		b.Run(name, func(b *testing.B) {
			f := newBenchmarkFixture(b)
			before := f.blocks.GetCounters().PutBytes
			for b.Loop() {
				f.publishChange(Change{Entries: f.makeRandomWrites(count, benchmarkBlockCount)})
				f.finishMerges()
			}
			b.ReportMetric(float64(f.blocks.GetCounters().PutBytes-before)/float64(b.N), "put-B/op")
		})
	}
}

// BenchmarkOpenIdleIndexes opens 30 indexes whose tails have the largest possible length.
func BenchmarkOpenIdleIndexes(b *testing.B) {
	f := newFixture(b, defaultGeometry, 0)
	f.publishChange(Change{Entries: f.makeRandomWrites(int(defaultGeometry.flushInterval)-1, 1<<29)})
	readHeapBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	before, indexes := readHeapBytes(), make([]*Index, 30)
	for b.Loop() {
		for i := range indexes {
			indexes[i] = f.openIndex(f.index.GetRoot())
		}
	}
	b.ReportMetric((readHeapBytes()-before)/(1<<20), "heap-MiB")
	runtime.KeepAlive(indexes)
	runtime.KeepAlive(f)
}
