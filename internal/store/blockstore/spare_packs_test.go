package blockstore

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

// fillableFS models a full XFS while isFull is set: it creates no file, and /disk0 has room for maxEntryCount entries.
type fillableFS struct {
	vfs.FS
	isFull         atomic.Bool
	maxEntryCount  atomic.Int64
	availableBytes atomic.Uint64
}

func (f *fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: f.availableBytes.Load()}, nil
}

func (f *fillableFS) Rename(oldPath, newPath string) error {
	if names, _ := f.List("/disk0"); f.isFull.Load() && len(names) >= int(f.maxEntryCount.Load()) {
		return unix.ENOSPC
	}
	return f.FS.Rename(oldPath, newPath)
}

// openFilledStore stores blocks, allocates the spare packs, and fills the disk.
func openFilledStore(t *testing.T, memory vfs.FS, blocks []block.Block, logBytes uint64) (*Store, *fillableFS) {
	var injector faultInjector
	fs := &fillableFS{FS: injector.wrapFS(memory)}
	injector.setFunction(func(operation errorfs.Op) error {
		if fs.isFull.Load() && (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFilePreallocate) {
			return unix.ENOSPC
		}
		return nil
	})
	fs.availableBytes.Store(1 << 30)
	store := openStore(t, makeConfig(fs))
	putBlocks(t, store, blocks, 1)
	require.NoError(t, store.ResizeSparePacks(logBytes))
	fs.maxEntryCount.Store(1000)
	fs.availableBytes.Store(0)
	fs.isFull.Store(true)
	t.Cleanup(func() { fs.isFull.Store(false) })
	return store, fs
}

// putUntilFull returns the stored bytes.
func putUntilFull(t *testing.T, store *Store, firstSeed int, reserve Reserve) uint64 {
	before := store.GetUsage().StoredBytes
	for seed := firstSeed; ; seed += 32 {
		if err := store.Put(t.Context(), makeBlocks(seed, 32), 1, PutOptions{Reserve: reserve}); err != nil {
			require.ErrorIs(t, err, ErrFull)
			return store.GetUsage().StoredBytes - before
		}
	}
}

func TestFullDiskAcceptsIndexPagesAfterManyCollections(t *testing.T) {
	memory, blocks := vfs.NewCrashableMem(), makeBlocks(0, 8)
	store, _ := openFilledStore(t, memory, blocks, 0)
	const lastGeneration = id.Generation(20)
	for generation := id.Generation(2); generation <= lastGeneration; generation++ {
		pages := makeBlocks(100*int(generation), 2)
		require.NoError(t, store.Put(t.Context(), pages, generation, PutOptions{Reserve: IndexReserve}))
		dropBlocks(t, store, pages[1:], generation)
		blocks = append(blocks, pages[0])
		require.ErrorIs(t, store.EraseGarbage(t.Context()), ErrFull)
	}
	recovered := openStore(t, makeConfig(memory.CrashClone(vfs.CrashCloneCfg{})))
	require.NoError(t, checkBlocks(recovered, blocks, 1))
	label, err := (&disk{fs: memory.CrashClone(vfs.CrashCloneCfg{}), directory: "/disk0"}).readLabel()
	require.NoError(t, err)
	require.Equal(t, lastGeneration, label.highestStamp)
}

func TestSparePacksSurviveADirectoryThatCannotGrow(t *testing.T) {
	store, fs := openFilledStore(t, vfs.NewMem(), makeBlocks(0, 8), 0)
	fs.maxEntryCount.Store(int64(len(listFiles(t, fs, "/disk0", ""))))
	require.Greater(t, putUntilFull(t, store, 1e6, BackgroundReserve), uint64(sparePackBytes*9/10))

	entryCount := fs.maxEntryCount.Swap(0)
	putUntilFull(t, store, 2e6, IndexReserve)
	fs.maxEntryCount.Store(entryCount)
	require.Greater(t, putUntilFull(t, store, 3e6, IndexReserve), uint64(sparePackBytes*9/10))
}

func TestFailedCompactionsLeaveTheSparePacksOfTails(t *testing.T) {
	const logBytes = 2 * sparePackBytes
	blocks := makeBlocks(0, 8)
	store, _ := openFilledStore(t, vfs.NewMem(), blocks, logBytes)
	dropBlocks(t, store, blocks[:1], 1)
	for range 5 {
		require.ErrorIs(t, store.EraseGarbage(t.Context()), ErrFull)
	}
	require.Greater(t, putUntilFull(t, store, 1e6, TailReserve), uint64(logBytes*9/10))
}

func TestBackgroundWorkLeavesTheLastSparePack(t *testing.T) {
	blocks := makeBlocks(0, 40)
	store, fs := openFilledStore(t, vfs.NewMem(), blocks, 0)
	putUntilFull(t, store, 4e6, TailReserve)
	putUntilFull(t, store, 1e6, BackgroundReserve)
	require.NoError(t, store.Put(t.Context(), makeBlocks(2e6, 128), 1, PutOptions{Reserve: IndexReserve}))
	last := store.engine.appenders.appenders[0].active
	sizeBefore := last.size.Load()
	require.ErrorIs(t, store.Put(t.Context(), makeBlocks(3e6, 1), 1, PutOptions{Reserve: BackgroundReserve}), ErrFull)
	_, err := store.RaiseStamps(t.Context(), makeEntries(blocks, 2))
	require.ErrorIs(t, err, ErrFull)

	fs.isFull.Store(false)
	fs.availableBytes.Store(1 << 20)
	dropBlocks(t, store, blocks[:1], 1)
	require.NoError(t, store.EraseGarbage(t.Context()))
	require.Greater(t, last.size.Load(), sizeBefore, "compaction appends to the active pack")
	require.EqualValues(t, sparePackBytes-sizeBefore, last.allocatedBytes.Load()-uint64(last.size.Load()))
	require.NoError(t, checkBlocks(store, blocks[1:], 1))
}
