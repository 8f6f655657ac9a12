package pool_test

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/blockstore"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/pool/pooltest"
)

// getAsync returns the hashes of the contents that StartGetMany delivered before done. Like a
// volume's read, it reuses the argument in done. A second call of done panics.
func (f *fixture) getAsync(from id.Node, hashes []block.Hash) (delivered []block.Hash, isComplete bool) {
	argument, finished := append([]block.Hash{}, hashes...), make(chan struct{})
	delivered = make([]block.Hash, len(hashes))
	deliver := func(index int, content []byte) { delivered[index] = block.ComputeHash(content) }
	go f.GetNode(from).Client.StartGetMany(argument, deliver, func(result bool) {
		clear(argument)
		isComplete = result
		close(finished)
	})
	require.NoError(f.t, notify.Wait(f.ctx, finished))
	return delivered, isComplete
}

func (f *fixture) requireAsyncGet(from id.Node, hashes []block.Hash) {
	f.t.Helper()
	delivered, isComplete := f.getAsync(from, hashes)
	require.True(f.t, isComplete)
	require.Equal(f.t, hashes, delivered)
}

func TestStartGetManyReportsWhetherItDeliveredAll(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{CacheBytes: pool.DefaultCacheBytes})
	f.hooks.Store(&storeHooks{beforeTryGet: func(id.Node) bool { return true }})
	hashes := pooltest.ListHashes(f.putBlocks("n0", 1, 8))
	for _, node := range f.ListNodes() {
		for _, count := range []int{0, 1, 1, 4, 8, 8} { // None, some or all of the blocks are cached.
			f.requireAsyncGet(node.Name, hashes[:count])
		}
		delivered, isComplete := f.getAsync(node.Name, []block.Hash{hashes[0], {1}, hashes[0]})
		require.False(t, isComplete)
		require.Equal(t, []block.Hash{hashes[0], {}, hashes[0]}, delivered)
	}
}

func TestConcurrentStartGetManyCallsReadRealFiles(t *testing.T) {
	directory := t.TempDir()
	f := newFixture(t, pooltest.ClusterOptions{ConfigureStore: func(name id.Node, config *blockstore.Config) {
		config.FS, config.Directories = vfs.Default, []string{filepath.Join(directory, string(name))}
	}})
	f.hooks.Store(&storeHooks{beforeTryGet: func(id.Node) bool { return true }})
	hashes := pooltest.ListHashes(f.putBlocks("n0", 1, 64))
	var readers sync.WaitGroup
	for reader := range 4 {
		readers.Go(func() {
			for index := range len(hashes) - 1 {
				f.requireAsyncGet("n0", hashes[index:][:1+reader/3])
			}
		})
	}
	readers.Wait()
}

func TestBlockedInlineReadIsHedgedAndNeverRunsOnAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		local, hashes := holders[0], pooltest.ListHashes(f.putBlocks("n0", 1, 2))
		var inlineCount atomic.Int32
		stallLocalDisk := func(name id.Node) bool {
			if name == local {
				inlineCount.Add(1)
				<-t.Context().Done()
			}
			return false
		}
		f.hooks.Store(&storeHooks{beforeTryGet: stallLocalDisk})
		f.requireAsyncGet(local, hashes[:1])
		require.EqualValues(t, 1, inlineCount.Load())

		// The local store is now overdue, so it is asked only after the reply of another holder.
		f.hooks.Store(&storeHooks{beforeTryGet: stallLocalDisk, beforeGet: func(name id.Node) error {
			if name != local {
				return blockstore.ErrClosed
			}
			return nil
		}})
		f.requireAsyncGet(local, hashes[1:])
		require.EqualValues(t, 1, inlineCount.Load())
	})
}
