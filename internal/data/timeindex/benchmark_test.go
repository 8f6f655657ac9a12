package timeindex

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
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

// BenchmarkTrimStep counts the uncached work of one periodic trim, in the steady state of histories that retain 3 and 300 such steps.
func BenchmarkTrimStep(b *testing.B) {
	const blockCount, stepWriteCount = 1 << 18, 10_000
	for _, retainedStepCount := range []int{3, 300} {
		b.Run(fmt.Sprint(retainedStepCount, " steps"), func(b *testing.B) {
			f := newFixture(b, defaultGeometry, noCache)
			f.publishChange(Change{Entries: f.makeSequentialWrites(blockCount)})
			var getCount, putBytes int64
			runStep := func() {
				b.StopTimer()
				f.publishChange(Change{Entries: f.makeRandomWrites(stepWriteCount, blockCount)})
				f.finishMerges()
				before := f.blocks.GetCounters()
				b.StartTimer()
				f.publishChange(Change{TrimBefore: max(f.now-clock.Timestamp(retainedStepCount*stepWriteCount), 0)})
				getCount += f.blocks.GetCounters().GetCount - before.GetCount
				putBytes += f.blocks.GetCounters().PutBytes - before.PutBytes
			}
			for range retainedStepCount + 1 {
				runStep()
			}
			getCount, putBytes = 0, 0
			for b.Loop() {
				runStep()
			}
			b.ReportMetric(float64(getCount)/float64(b.N), "gets/op")
			b.ReportMetric(float64(putBytes)/float64(b.N), "put-B/op")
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
