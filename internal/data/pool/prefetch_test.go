package pool_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestPrefetchBatchGrowsWithTheClusterAndShrinksWithCachePressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 40
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: nodeCount, CacheBytes: 16 << 20})
		client := f.GetNode("n0").Client
		full := client.SizePrefetchBatch(pool.PrefetchBatch{})
		require.Equal(t, 16*nodeCount, full.BlockCount)
		f.requireReadable("n0", f.putBlocks("n0", 1, 3*full.BlockCount))
		reduced := client.SizePrefetchBatch(full)
		require.Less(t, reduced.BlockCount, full.BlockCount/2)
		f.requireReadable("n0", f.putBlocks("n0", 2, reduced.BlockCount))
		require.Equal(t, full.BlockCount, client.SizePrefetchBatch(reduced).BlockCount)
	})
}

func TestRepliesThatArriveInSuccessionAreNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		blocks := f.putBlocks("n0", 1, 2000)
		var taskCount atomic.Int64
		f.hooks.Store(&storeHooks{beforeGet: func(id.Node) error {
			time.Sleep(time.Duration(taskCount.Add(1)) * time.Millisecond)
			return nil
		}})
		f.requireReadable("n0", blocks)
		require.EqualValues(t, len(blocks), f.getCount.Load())
	})
}

func TestSpreadPrefetchAsksOnePeerAtATimeUntilAGetNeedsIt(t *testing.T) {
	const nodeCount = 40
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: nodeCount, PartitionCount: 256, CacheBytes: pool.DefaultCacheBytes})
		blocks, client := f.putBlocks("n0", 1, 800), f.GetNode("n0").Client
		var requestCount atomic.Int64
		f.hooks.Store(&storeHooks{beforeSubmit: func(id.Node) { requestCount.Add(1) }})
		client.Prefetch(pooltest.ListHashes(blocks[:400]), time.Minute)
		synctest.Wait()
		require.EqualValues(t, 1, requestCount.Load())
		time.Sleep(time.Second)
		require.EqualValues(t, 400, f.getCount.Load())

		client.Prefetch(pooltest.ListHashes(blocks[400:]), time.Minute)
		start := time.Now()
		f.requireReadable("n0", blocks)
		require.Zero(t, time.Since(start))
		require.EqualValues(t, len(blocks), f.getCount.Load())
	})
}
