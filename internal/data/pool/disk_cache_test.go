package pool_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/store/diskcache"
)

// fillDelay exceeds the time for which a disk cache queues a block.
const fillDelay = 5 * time.Second

// newCachingClient returns a client with only a disk cache, each of whose reads runs beforeRead.
func (f *fixture) newCachingClient(name id.Node, beforeRead func() error) (*pool.Client, *diskcache.Cache) {
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && beforeRead != nil {
			return beforeRead()
		}
		return nil
	}))
	node := f.GetNode(name)
	cache := diskcache.New(diskcache.Config{FS: fileSystem, Directory: "/cache", CapacityBytes: 16 << 20, MeasureSpareBytes: func() int64 { return 1 << 30 }})
	node.RunComponent(cache.Run)
	return pool.NewClient(pool.ClientConfig{
		Endpoint: node.Endpoint, Catalog: node.Catalog, Members: node.Members, Tables: node.Tables, Local: node.Server, CacheBytes: -1, DiskCache: cache,
	}), cache
}

func TestDiskCacheServesReadsButIsNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		hashes := pooltest.ListHashes(f.putBlocks("n0", 1, 100))
		owner, ownerCache := f.newCachingClient(holders[0], nil)
		client, _ := f.newCachingClient(holders[4], nil)
		for range 2 {
			require.NoError(t, pooltest.CheckReadable(f.ctx, owner, hashes[:10]))
			require.NoError(t, pooltest.CheckReadable(f.ctx, client, hashes[:10]))
		}
		require.NoError(t, owner.FillDiskCache(f.ctx, hashes))
		require.NoError(t, client.FillDiskCache(f.ctx, hashes[10:]))
		time.Sleep(fillDelay)
		require.Zero(t, ownerCache.GetUsedBytes())

		f.hooks.Store(&storeHooks{beforeGet: func(id.Node) error { return blockstore.ErrNotFound }})
		require.NoError(t, pooltest.CheckReadable(f.ctx, client, hashes))
		for _, options := range []pool.GetOptions{{IsBackground: true}, {BypassesCache: true}} {
			require.ErrorIs(t, pooltest.CheckReadableWithOptions(f.ctx, client, hashes, options), pool.ErrNotFound)
		}
		require.ErrorIs(t, client.GetManyEncoded(f.ctx, hashes, pool.GetOptions{}, func(int, block.Encoded) {}), pool.ErrNotFound)
	})
}

func TestFailedOrStalledDiskCacheLeavesReadsToTheHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		hashes := pooltest.ListHashes(f.putBlocks("n0", 1, 3))
		var readCount atomic.Int32
		isReleased := make(chan struct{})
		defer close(isReleased)
		client, _ := f.newCachingClient(holders[4], func() error {
			if count := readCount.Add(1); count > 1 {
				<-isReleased
			}
			return errorfs.ErrInjected
		})
		require.NoError(t, client.FillDiskCache(f.ctx, hashes))
		time.Sleep(fillDelay)
		start := time.Now()
		for index := range hashes {
			require.NoError(t, pooltest.CheckReadable(f.ctx, client, hashes[index:][:1]))
		}
		require.Less(t, time.Since(start), 20*time.Millisecond)
		require.EqualValues(t, 2, readCount.Load(), "a stalled disk gets no further read")
	})
}

func TestOnlySmallReadsOfDistantHoldersFillTheDiskCacheAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		hashes := pooltest.ListHashes(f.putBlocks("n0", 1, 100))
		for _, latency := range []time.Duration{0, 2 * time.Millisecond} {
			f.hooks.Store(&storeHooks{beforeGet: func(id.Node) error {
				time.Sleep(latency)
				return nil
			}})
			client, cache := f.newCachingClient(holders[4], nil)
			for _, read := range [][]block.Hash{hashes[:1], hashes[1:], hashes[1:]} {
				require.NoError(t, pooltest.CheckReadable(f.ctx, client, read))
			}
			time.Sleep(fillDelay)
			require.Equal(t, latency > 0, cache.HasBlock(hashes[0]))
			require.False(t, slices.ContainsFunc(hashes[1:], cache.HasBlock))
		}
	})
}
