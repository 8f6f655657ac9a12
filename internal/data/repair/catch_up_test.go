package repair

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// indexReadCounter counts the bytes that are read from the pages of hash indexes.
type indexReadCounter struct {
	vfs.FS
	byteCount *atomic.Int64
}

type countedFile struct {
	vfs.File
	byteCount *atomic.Int64
}

func (c indexReadCounter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if err == nil && strings.HasSuffix(path, ".segment") {
		file = countedFile{file, c.byteCount}
	}
	return file, err
}

func (c countedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	c.byteCount.Add(int64(len(buffer)))
	return c.File.ReadAt(buffer, offset)
}

// newLargeFixture has one partition with blockCount blocks.
func newLargeFixture(t *testing.T, blockCount int) (f *fixture, owners []id.Node, readBytes *atomic.Int64) {
	readBytes = new(atomic.Int64)
	f = newFixture(t, pooltest.ClusterOptions{PartitionCount: 1, ConfigureStore: func(_ id.Node, config *blockstore.Config) {
		config.FS, config.CheckpointChangeCount = indexReadCounter{config.FS, readBytes}, 1024
	}})
	owners = f.listOwners(block.Hash{})
	blocks := generateShortBlocks(0, blockCount)
	for _, name := range owners {
		f.storeBlocks(name, blocks, 0)
	}
	time.Sleep(time.Minute)
	return f, owners, readBytes
}

func TestRestartReadsWhatItMissedAtAnySize(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{20_000, 200_000} {
		synctest.Test(t, func(t *testing.T) {
			f, owners, readBytes := newLargeFixture(t, blockCount)
			disk := f.killNode(owners[0])
			missed := generateShortBlocks(blockCount, 100)
			f.storeBlocks(owners[1], missed, 0) // No spare has them, as after a start from an older disk.
			f.storeBlocks(owners[2], missed, 0)
			readBytes.Store(0)
			node := f.StartNode(owners[0], disk)
			startBytes := readBytes.Swap(0) // The filters of the index and the replay.
			f.waitUntilConverged()
			t.Logf("%d blocks: the start read %d bytes of the index, and the repair %d", blockCount, startBytes, readBytes.Load())
			require.Less(t, readBytes.Load(), int64(len(missed))*8*4096)
			f.requireOnlyOnOwners(missed, 0)
			require.EqualValues(t, blockCount+len(missed), node.Store.GetUsage().BlockCount)
		})
	}
}

func TestCatchUpFindsADifferenceThatIsOlderThanAllRecentChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, owners, _ := newLargeFixture(t, 20_000)
		old := generateShortBlocks(0, 2)
		f.deleteCopy(owners[0], old[0].Hash)
		require.NoError(t, f.GetNode(owners[0]).Store.EraseGarbage(f.ctx))
		disk := f.killNode(owners[0])
		missed := f.putBlocks(1, 100)
		_, err := f.Catalog.RaiseGeneration(f.ctx)
		require.NoError(t, err)
		time.Sleep(time.Second)
		generation, err := f.ListNodes()[0].Client.Put(f.ctx, old[1:], pool.PutOptions{})
		require.NoError(t, err)
		f.StartNode(owners[0], disk)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(append(missed, old[0]), 0)
		f.requireOnlyOnOwners(old[1:], generation)
	})
}

func TestRestartThatMissedATenthOfTheBlocksOnlyScansTheIndex(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const blockCount, entryBytes, maxScanCount = 20_000, 48, 8
		f, owners, readBytes := newLargeFixture(t, blockCount)
		disk := f.killNode(owners[0])
		missed := generateShortBlocks(blockCount, blockCount/10)
		f.storeBlocks(owners[1], missed, 0)
		f.storeBlocks(owners[2], missed, 0)
		f.StartNode(owners[0], disk)
		readBytes.Store(0)
		f.waitUntilConverged()
		t.Logf("the repair read %d bytes of the index", readBytes.Load())
		require.Less(t, readBytes.Load(), int64(maxScanCount*blockCount*entryBytes))
		f.requireOnlyOnOwners(missed, 0)
	})
}

func TestOneScanListsAdjacentParts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const blockCount, entryBytes = 20_000, 48
		f, owners, readBytes := newLargeFixture(t, blockCount)
		missed := generateShortBlocks(blockCount, 100)
		f.storeBlocks(owners[1], missed, 0)
		source := f.getService(owners[1])
		request := compareRequest{Version: source.backlog.getView().table.Version, Range: blockstore.AllHashes}
		request.Summaries = make([]blockstore.Summary, 1024) // All parts differ.
		readBytes.Store(0)
		response, err := source.handleCompare(f.ctx, owners[0], request)
		require.NoError(t, err)
		require.Len(t, response.Entries, blockCount+len(missed))
		require.Less(t, readBytes.Load(), int64(4*blockCount*entryBytes))
	})
}
