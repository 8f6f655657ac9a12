package blockstore

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
)

func TestDiskThatRefusesFilesBesideFreeBytesCountsAsFull(t *testing.T) {
	store, fs := openFilledStore(t, vfs.NewMem(), makeBlocks(0, 8), 0)
	fs.availableBytes.Store(1 << 30)
	putUntilFull(t, store, 1e6, NoReserve)
	space, err := store.MeasureSharedSpace(0)
	require.NoError(t, err)
	require.Zero(t, space.PoolBytes)
	require.True(t, store.GetUsage().Full)
	require.Greater(t, putUntilFull(t, store, 2e6, IndexReserve), uint64(sparePackBytes), "index pages use the spare packs")

	fs.isFull.Store(false)
	require.NoError(t, store.ResizeSparePacks(0))
	require.False(t, store.GetUsage().Full)
}

func TestCopiesOfACompactionTakeNoSpaceFromThePool(t *testing.T) {
	var injector faultInjector
	config, blocks := makeConfig(injector.wrapFS(vfs.NewMem())), makeBlocks(0, 256)
	config.CapacityBytes = 64 << 20
	store := openStore(t, config)
	putBlocks(t, store, blocks, 1)
	for index := 0; index < len(blocks); index += 2 {
		dropBlocks(t, store, blocks[index:index+1], 1)
	}
	measurePoolBytes := func() int64 {
		space, err := store.MeasureSharedSpace(0)
		assert.NoError(t, err)
		return int64(space.PoolBytes) + store.engine.space.indexBytes.Load()
	}
	var duringRemovals []int64
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove && strings.HasSuffix(operation.Path, ".pack") {
			duringRemovals = append(duringRemovals, measurePoolBytes())
		}
		return nil
	})
	before := measurePoolBytes()
	require.NoError(t, store.Compact(t.Context()))
	injector.setFunction(nil)
	require.Greater(t, slices.Min(duringRemovals), before-block.Size, "only the headers of new packs count")
	require.Zero(t, store.engine.space.relocatedBytes.Load())
}

// fullFirstDiskFS has no space for index segments on /disk0 while isFull is set.
type fullFirstDiskFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (f *fullFirstDiskFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.isFull.Load() && strings.HasPrefix(path, "/disk0") {
		return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 1 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 8 << 30}, nil
}

func TestIndexContinuesOnAnExtraDiskWhenItsDiskIsFull(t *testing.T) {
	memory, fs := vfs.NewCrashableMem(), &fullFirstDiskFS{}
	fs.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if fs.isFull.Load() && operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, "/disk0") && strings.HasSuffix(operation.Path, ".segment") {
			return unix.ENOSPC
		}
		return nil
	}))
	config := makeConfig(fs, "/disk1")
	config.CheckpointChangeCount = 16
	store, blocks := openStore(t, config), makeBlocks(0, 400)
	putBlocks(t, store, blocks[:100], 1)
	fs.isFull.Store(true)
	putBlocks(t, store, blocks[100:], 1)
	dropBlocks(t, store, blocks[:10], 1)
	require.NoError(t, store.EraseGarbage(t.Context()))

	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	require.NotEmpty(t, listFiles(t, crashed, "/disk1/"+indexOverflowName, ".segment"))
	recovered := openStore(t, makeConfig(crashed, "/disk1"))
	require.NoError(t, checkBlocks(recovered, blocks[10:], 1))
	require.Zero(t, recovered.engine.index.minimumStamp, "a rebuild of the index raises the stamps")

	withoutSegments := memory.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, withoutSegments.RemoveAll("/disk1/"+indexOverflowName))
	require.NoError(t, checkBlocks(openStore(t, makeConfig(withoutSegments, "/disk1")), blocks[10:], 1))
}

func TestDirectoriesOnOneFileSystemShareItsCapacity(t *testing.T) {
	single := openStore(t, Config{Directories: []string{t.TempDir()}})
	double := openStore(t, Config{Directories: []string{t.TempDir(), t.TempDir()}})
	require.InEpsilon(t, single.GetUsage().CapacityBytes, double.GetUsage().CapacityBytes, 0.01)
}
