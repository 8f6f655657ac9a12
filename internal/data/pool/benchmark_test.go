package pool_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

// runAtDepth runs b.N operations on depth goroutines in a closed loop.
func runAtDepth(b *testing.B, depth int, operation func(index int) error) {
	latencies := make([]time.Duration, b.N)
	var next atomic.Int64
	var workers errgroup.Group
	b.ReportAllocs()
	b.ResetTimer()
	for range depth {
		workers.Go(func() error {
			for index := int(next.Add(1) - 1); index < b.N; index = int(next.Add(1) - 1) {
				start := time.Now()
				if err := operation(index); err != nil {
					return err
				}
				latencies[index] = time.Since(start)
			}
			return nil
		})
	}
	require.NoError(b, workers.Wait())
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}

// BenchmarkGet cycles through 256 MiB with a 16 MiB cache, so every get misses and fills it.
func BenchmarkGet(b *testing.B) {
	options := pooltest.NewBenchmarkOptions(b)
	options.CacheBytes = 16 << 20
	client := pooltest.NewCluster(b, options).GetNode("n0").Client
	var hashes []block.Hash
	for seed := range uint64(64) {
		blocks := pooltest.GenerateBlocks(seed, 1024)
		_, err := client.Put(b.Context(), blocks, pool.PutOptions{})
		require.NoError(b, err)
		hashes = append(hashes, pooltest.ListHashes(blocks)...)
	}
	var position atomic.Int64
	for _, shape := range []struct{ blockCount, depth int }{{1, 1}, {1, 32}, {256, 1}, {256, 8}} {
		b.Run(fmt.Sprintf("blocks=%d/depth=%d", shape.blockCount, shape.depth), func(b *testing.B) {
			b.SetBytes(int64(shape.blockCount) * block.Size)
			runAtDepth(b, shape.depth, func(int) error {
				first := int(position.Add(1)) * shape.blockCount % len(hashes)
				return client.GetMany(b.Context(), hashes[first:first+shape.blockCount], pool.GetOptions{}, func(int, []byte) {})
			})
		})
	}
}

// BenchmarkPut includes generating, hashing and compressing the new blocks.
func BenchmarkPut(b *testing.B) {
	const blockCount = 1024
	client := pooltest.NewCluster(b, pooltest.NewBenchmarkOptions(b)).GetNode("n0").Client
	b.SetBytes(blockCount * block.Size)
	runAtDepth(b, 4, func(index int) error {
		_, err := client.Put(b.Context(), pooltest.GenerateBlocks(uint64(index), blockCount), pool.PutOptions{})
		return err
	})
}
