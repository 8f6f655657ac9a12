package blockstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
)

// putWithSparseGarbage stores dense records and a page run, and drops one block in 20.
func putWithSparseGarbage(t testingT, store *Store) (kept, dropped []block.Block) {
	dense, pages := makeBlocks(0, 120), makeIncompressibleBlocks(rand.NewChaCha8([32]byte{1}), minRunCount)
	putBlocks(t, store, dense, 1)
	require.NoError(t, store.Put(store.lifetime, pages, 1, PutOptions{}))
	require.NoError(t, store.engine.checkpoints.writeCheckpoint(store.lifetime.Err))
	for index, b := range slices.Concat(dense, pages) {
		if index%20 == 3 {
			dropped = append(dropped, b)
		} else {
			kept = append(kept, b)
		}
	}
	dropBlocks(t, store, dropped, 1)
	return kept, dropped
}

// countRemnants returns how many of blocks have their first or last 32 bytes in a pack.
func countRemnants(t testingT, store *Store, blocks []block.Block) (count int) {
	var content []byte
	for _, directory := range store.config.Directories {
		for _, path := range listFiles(t, store.config.FS, directory, ".pack") {
			content = append(content, readFile(t, store.config.FS, path)...)
		}
	}
	for _, b := range blocks {
		if bytes.Contains(content, b.Encoded[1:33]) || bytes.Contains(content, b.Encoded[len(b.Encoded)-32:]) {
			count++
		}
	}
	return count
}

func countReads(injector *faultInjector, suffix string) *atomic.Int64 {
	var count atomic.Int64
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, suffix) {
			count.Add(1)
		}
		return nil
	})
	return &count
}

func TestErasureWritesOnlyTheDeletedPayloads(t *testing.T) {
	for name, store := range map[string]*Store{"memory": openStore(t, makeConfig(vfs.NewMem())), "disk": openStoreOnDisk(t, vfs.Default)} {
		kept, dropped := putWithSparseGarbage(t, store)
		var droppedBytes float64
		for _, b := range dropped {
			droppedBytes += float64(len(b.Encoded))
		}
		require.Equal(t, len(dropped), countRemnants(t, store, dropped), name)
		require.NoError(t, store.EraseGarbage(t.Context()))
		require.Zero(t, countRemnants(t, store, dropped), name)
		require.Zero(t, readCounter(store.metrics.relocatedBlocks), name)
		require.InDelta(t, droppedBytes, readCounter(store.metrics.erasedBytes), float64(len(dropped)), name)

		result, err := store.Scrub(t.Context())
		require.NoError(t, err)
		require.Equal(t, ScrubResult{VerifiedCount: uint64(len(kept))}, result, name)
		putBlocks(t, store, dropped[:1], 1)
		rebuildIndex(t, store)
		require.NoError(t, checkBlocks(store, append(kept, dropped[0]), 1), name)
		require.EqualValues(t, len(kept)+1, store.GetUsage().BlockCount, name)
	}
}

func TestErasureReadsOnlyThePacksWithNewGarbage(t *testing.T) {
	var injector faultInjector
	store := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem())))
	kept, _ := putWithSparseGarbage(t, store)
	require.NoError(t, store.EraseGarbage(t.Context()))
	erasedBytes := readCounter(store.metrics.erasedBytes)

	dropBlocks(t, store, kept[:1], 1)
	readCount := countReads(&injector, ".pack")
	require.NoError(t, store.EraseGarbage(t.Context()))
	require.EqualValues(t, 1, readCount.Load())
	require.EqualValues(t, len(kept[0].Encoded), readCounter(store.metrics.erasedBytes)-erasedBytes)
	require.Zero(t, countRemnants(t, store, kept[:1]))
}

func TestPowerLossDuringAnErasureLeavesNoEntryWithoutItsBlock(t *testing.T) {
	require.NoError(t, losePowerDuringErasure(t))
}

func losePowerDuringErasure(t *testing.T) (violation error) {
	var injector faultInjector
	var mutex sync.Mutex
	var images []*vfs.MemFS
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	store := openStore(t, makeConfig(injector.wrapFS(fs)))
	kept, dropped := putWithSparseGarbage(t, store)
	injector.setFunction(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	})
	require.NoError(t, store.EraseGarbage(t.Context()))
	injector.setFunction(nil)
	final := openStore(t, makeConfig(fs.CrashClone(vfs.CrashCloneCfg{})))
	require.Zero(t, countRemnants(t, final, dropped), "the zeros are durable")

	mutex.Lock()
	defer mutex.Unlock()
	require.Greater(t, len(images), len(dropped))
	for _, image := range images {
		recovered := openStore(t, makeConfig(image))
		require.NoError(t, checkBlocks(recovered, kept, 1))
		returned := slices.DeleteFunc(slices.Clone(dropped), func(b block.Block) bool {
			_, err := recovered.GetEntry(b.Hash)
			return errors.Is(err, ErrNotFound)
		})
		violation = errors.Join(violation, checkBlocks(recovered, returned, 1))
		dropBlocks(t, recovered, dropped, 1)
		require.NoError(t, recovered.EraseGarbage(t.Context()))
		require.Zero(t, countRemnants(t, recovered, dropped))
		require.NoError(t, recovered.Close())
	}
	return violation
}

func TestErasureRewritesThePacksThatItCannotOverwrite(t *testing.T) {
	faults := map[string]func(t *testing.T, store *Store, injector *faultInjector, dropped block.Block){
		"failed write": func(_ *testing.T, store *Store, injector *faultInjector, _ block.Block) {
			path := store.engine.packs.listPacks()[0].getPath()
			injector.setFunction(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWriteAt && operation.Path == path {
					return unix.EIO
				}
				return nil
			})
		},
		"corrupt header": func(t *testing.T, store *Store, _ *faultInjector, dropped block.Block) {
			path := store.engine.packs.listPacks()[0].getPath()
			flipBit(t, store.config.FS, path, bytes.Index(readFile(t, store.config.FS, path), dropped.Hash[:]))
		},
	}
	for name, injectFault := range faults {
		var injector faultInjector
		store := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem())))
		kept, dropped := putWithSparseGarbage(t, store)
		injectFault(t, store, &injector, dropped[0])
		require.NoError(t, store.EraseGarbage(t.Context()), name)
		require.Zero(t, countRemnants(t, store, dropped), name)
		require.NoError(t, checkBlocks(store, kept, 1), name)
	}
}

func TestErasureRemovesATornLastRecord(t *testing.T) {
	fs, blocks := vfs.NewCrashableMem(), makeIncompressibleBlocks(rand.NewChaCha8([32]byte{}), 24)
	putBlocks(t, openStore(t, makeConfig(fs)), blocks, 1)
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	path := listFiles(t, fs, "/disk0", ".pack")[0]
	content := readFile(t, fs, path)
	writeFile(t, fs, path, content[:len(content)-100])
	store := openStore(t, makeConfig(fs))
	require.Equal(t, 1, countRemnants(t, store, blocks[23:]))
	require.NoError(t, store.EraseGarbage(t.Context()))
	require.Zero(t, countRemnants(t, store, blocks[23:]))
	require.NoError(t, checkBlocks(store, blocks[:23], 1))
}

func TestCompactCopiesAtMostTwiceTheGarbage(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	blocks := makeBlocks(0, 1000)
	putBlocks(t, store, blocks, 1)
	for index := 0; index < len(blocks); index += 2 + min(index/100, 1)*20 { // Only the first packs are half empty.
		dropBlocks(t, store, blocks[index:][:1], 1)
	}
	before, writtenBytes := store.GetUsage().GarbageBytes, readCounter(store.metrics.writtenBytes)
	require.NoError(t, store.Compact(t.Context()))
	freedBytes := float64(before - store.GetUsage().GarbageBytes)
	require.Positive(t, freedBytes)
	require.LessOrEqual(t, readCounter(store.metrics.writtenBytes)-writtenBytes, maxCopiedPerFreedByte*freedBytes)
}

func TestDamagedPackNeedsNoIndexScanWhileItsReferencedHeadersAreIntact(t *testing.T) {
	var injector faultInjector
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeBlocks(0, 8)
	putBlocks(t, store, blocks, 1)
	store.engine.appenders.sealPacks(store.engine.packs.listPacks())
	const otherCount = 200_000
	require.NoError(t, store.Put(t.Context(), makeTinyBlocks(0, otherCount), 1, PutOptions{}))
	corruptRecord(t, store, blocks[0].Hash, 20)
	corruptRecord(t, store, blocks[1].Hash, recordHeaderSize+1)
	dropBlocks(t, store, blocks[:1], 1)
	require.NoError(t, store.engine.checkpoints.writeCheckpoint(t.Context().Err))

	readCount := countReads(&injector, ".segment")
	require.NoError(t, store.Scan(AllHashes, func(Entry) error { return nil }))
	scanReadCount := readCount.Swap(0)
	require.NoError(t, rewriteAllGarbage(t.Context(), store))
	require.Less(t, readCount.Load(), scanReadCount/2)
	require.ErrorIs(t, store.Verify(blocks[1].Hash), ErrNotFound)
	require.NoError(t, checkBlocks(store, blocks[2:], 1))
}

func TestErasureLooksUpOnlyTheDeletedRecords(t *testing.T) {
	const blockCount = 30_000
	var injector faultInjector
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeTinyBlocks(0, blockCount)
	require.NoError(t, store.Put(t.Context(), blocks, 1, PutOptions{}))
	require.NoError(t, store.engine.checkpoints.writeCheckpoint(t.Context().Err))
	for index := 0; index < blockCount; index += 1000 {
		dropBlocks(t, store, blocks[index:][:1], 1)
	}
	readCount := countReads(&injector, ".segment")
	require.NoError(t, store.EraseGarbage(t.Context()))
	require.Less(t, readCount.Load(), int64(blockCount/100))
	require.EqualValues(t, blockCount/1000*len(blocks[0].Encoded), readCounter(store.metrics.erasedBytes))
}
