package repair

import (
	"testing"

	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

// BenchmarkRefillEmptyNode times one idle node from its start on an empty disk to a healthy cluster.
func BenchmarkRefillEmptyNode(b *testing.B) {
	f := newFixture(b, pooltest.NewBenchmarkOptions(b))
	for seed := range uint64(128) {
		f.putBlocks(seed, 1024)
	}
	f.waitUntilConverged()
	b.SetBytes(int64(f.GetNode("n4").Store.GetUsage().StoredBytes))
	for b.Loop() {
		b.StopTimer()
		f.CrashNode("n4")
		b.StartTimer()
		f.StartNode("n4", nil)
		f.waitUntilConverged()
	}
}
