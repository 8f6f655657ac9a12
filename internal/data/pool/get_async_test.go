package pool_test

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// getAsync returns the hashes of the contents that StartGetMany delivered before done. Like a
// volume's read, it reuses the argument in done. A second call of done panics.
func (f *fixture) getAsync(from id.Node, hashes []block.Hash) (delivered []block.Hash, err error) {
	argument, finished := append([]block.Hash{}, hashes...), make(chan struct{})
	delivered = make([]block.Hash, len(hashes))
	deliver := func(index int, content []byte) { delivered[index] = block.ComputeHash(content) }
	client := f.GetNode(from).Client
	pool.StartGetMany(f.ctx, client, argument, pool.GetOptions{}, deliver, func(result error) {
		clear(argument)
		err = result
		close(finished)
	})
	require.NoError(f.t, notify.Wait(f.ctx, finished))
	return delivered, err
}

func (f *fixture) requireAsyncGet(from id.Node, hashes []block.Hash) {
	f.t.Helper()
	delivered, err := f.getAsync(from, hashes)
	require.NoError(f.t, err)
	require.Equal(f.t, hashes, delivered)
}

func TestStartGetManyReportsWhetherItDeliveredAll(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{CacheBytes: pool.DefaultCacheBytes})
	hashes := pooltest.ListHashes(f.putBlocks("n0", 1, 8))
	for _, node := range f.ListNodes() {
		for _, count := range []int{0, 1, 1, 4, 8, 8} { // None, some or all of the blocks are cached.
			f.requireAsyncGet(node.Name, hashes[:count])
		}
		delivered, err := f.getAsync(node.Name, []block.Hash{hashes[0], {1}, hashes[0]})
		require.ErrorIs(t, err, pool.ErrNotFound)
		require.Equal(t, []block.Hash{hashes[0], {}, hashes[0]}, delivered)
	}
}

func TestConcurrentStartGetManyCallsReadRealFiles(t *testing.T) {
	directory := t.TempDir()
	f := newFixture(t, pooltest.ClusterOptions{ConfigureStore: func(name id.Node, config *blockstore.Config) {
		config.FS, config.Directories = vfs.Default, []string{filepath.Join(directory, string(name))}
	}})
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
		stallLocalDisk := func(name id.Node) {
			if name == local {
				inlineCount.Add(1)
				<-t.Context().Done()
			}
		}
		f.hooks.Store(&storeHooks{beforeSubmit: stallLocalDisk})
		f.requireAsyncGet(local, hashes[:1])
		require.EqualValues(t, 1, inlineCount.Load())

		// The local store is now asked only after the replies of the other holders, whose connections must stay usable.
		f.hooks.Store(&storeHooks{beforeSubmit: stallLocalDisk, beforeGet: func(id.Node) error { return blockstore.ErrClosed }})
		missing, err := f.GetNode(local).Client.TryGetMany(f.ctx, hashes[1:2], pool.GetOptions{}, func(int, []byte) {})
		require.NoError(t, err)
		require.Len(t, missing, 1)
		require.EqualValues(t, 2, inlineCount.Load())
		f.hooks.Store(&storeHooks{})
		_, err = f.getAsync(local, []block.Hash{{1}})
		require.ErrorIs(t, err, pool.ErrNotFound, "every holder must answer")
	})
}

func TestCachedGetCompletesDuringTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{CacheBytes: pool.DefaultCacheBytes})
		client, hashes := f.GetNode("n0").Client, pooltest.ListHashes(f.putBlocks("n0", 1, 30))
		var doneCount atomic.Int32
		startGets := func() {
			for index := range hashes {
				pool.StartGetMany(f.ctx, client, hashes[index:][:1], pool.GetOptions{}, func(int, []byte) {}, func(err error) {
					assert.NoError(t, err)
					doneCount.Add(1)
				})
			}
		}
		startGets()
		synctest.Wait()
		startGets()
		require.EqualValues(t, 2*len(hashes), doneCount.Load())
	})
}

func TestSmallGetPrefersTheOwnerThatTheLogKeepsAwake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		reader, hashes := holders[len(holders)-1], pooltest.ListHashes(f.putBlocks("n0", 1, 20))
		var askedOwner atomic.Value
		f.hooks.Store(&storeHooks{beforeSubmit: func(name id.Node) { askedOwner.Store(name) }})
		method := transport.Method{Code: 0x7fff, Lane: transport.LaneLog, Name: "test.confirm"}
		for _, awake := range holders[:placement.OwnerCount] {
			f.GetNode(awake).Endpoint.HandleInline(method, func(_ id.Node, _ []byte, responder transport.Responder) { responder.Reply() })
			time.Sleep(time.Second)
			_, err := f.GetNode(reader).Endpoint.Call(f.ctx, awake, method)
			require.NoError(t, err)
			for index := range hashes {
				f.requireAsyncGet(reader, hashes[index:][:1])
				require.Equal(t, awake, askedOwner.Load())
				f.requireAsyncGet(reader, hashes[index:])
				require.Equal(t, awake, askedOwner.Load())
			}
		}
	})
}
