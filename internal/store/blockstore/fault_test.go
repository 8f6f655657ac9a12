package blockstore

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

// TestPowerLossBeforeEveryWrite recovers from an image taken before each write operation of a workload.
func TestPowerLossBeforeEveryWrite(t *testing.T) {
	type image struct {
		fs     *vfs.MemFS
		blocks []block.Block
		stamp  id.Generation
	}
	var (
		mutex        sync.Mutex
		acknowledged image
		images       []image
		injector     faultInjector
	)
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	injector.setFunction(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			acknowledged.fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			images = append(images, acknowledged)
		}
		return nil
	})
	store, blocks := openStore(t, makeConfig(injector.wrapFS(fs))), makeBlocks(0, 48)
	for stamp := id.Generation(1); stamp <= 3; stamp++ {
		retained := blocks[stamp*8:][:24]
		putBlocks(t, store, retained, stamp)
		mutex.Lock()
		acknowledged = image{blocks: retained, stamp: stamp}
		mutex.Unlock()
		_, err := store.Sweep(t.Context(), AllHashes, stamp, markNothing)
		require.NoError(t, errors.Join(err, store.EraseGarbage(t.Context())))
		require.NoError(t, rewriteAllGarbage(t.Context(), store))
	}
	rebuildIndex(t, store)
	require.NoError(t, store.Close())
	require.Greater(t, len(images), 100)
	for i, image := range images {
		recovered := openStore(t, makeConfig(image.fs))
		require.NoError(t, checkBlocks(recovered, image.blocks, image.stamp), "image %d", i)
		putBlocks(t, recovered, blocks, 4)
		require.NoError(t, checkBlocks(recovered, blocks, 4), "image %d", i)
		require.EqualValues(t, len(blocks), recovered.GetUsage().BlockCount)
		require.NoError(t, recovered.Close())
	}
}

func TestCorruptRecordIsDiscardedAndReported(t *testing.T) {
	detectors := map[string]func(t *testing.T, store *Store, damaged block.Block){
		"get": func(t *testing.T, store *Store, damaged block.Block) {
			_, err := getBlock(store, damaged.Hash)
			require.ErrorIs(t, err, ErrNotFound)
		},
		"verify": func(t *testing.T, store *Store, damaged block.Block) {
			err := store.Verify(damaged.Hash)
			require.ErrorIs(t, err, ErrNotFound)
			require.ErrorIs(t, err, block.ErrCorrupt)
		},
		"raise": func(t *testing.T, store *Store, damaged block.Block) {
			missing, err := store.RaiseStamps(t.Context(), makeEntries([]block.Block{damaged, makeBlock(6)}, 2))
			require.NoError(t, err)
			require.Equal(t, []block.Hash{damaged.Hash}, missing)
			require.NoError(t, checkBlocks(store, makeBlocks(6, 1), 2))
		},
		"scrub": func(t *testing.T, store *Store, _ block.Block) {
			result, err := store.Scrub(t.Context())
			require.NoError(t, err)
			require.Equal(t, ScrubResult{VerifiedCount: 99, CorruptCount: 1}, result)
		},
		"compact": func(t *testing.T, store *Store, _ block.Block) {
			require.NoError(t, rewriteAllGarbage(t.Context(), store))
		},
		"rebuild": func(t *testing.T, store *Store, _ block.Block) { rebuildIndex(t, store) },
	}
	for name, detect := range detectors {
		for field, offset := range map[string]int{"length": 8, "stamp": 19, "hash": 30, "payload": recordHeaderSize + 100} {
			t.Run(name+"/"+field, func(t *testing.T) {
				blocks, config := makeBlocks(0, 100), makeConfig(vfs.NewMem())
				var isReported atomic.Bool
				config.OnLoss = func(loss HashRange) { isReported.Store(loss.containsHash(blocks[5].Hash)) }
				store := openStore(t, config)
				putBlocks(t, store, blocks, 1)
				dropBlocks(t, store, blocks[:1], 1)
				corruptRecord(t, store, blocks[5].Hash, offset)
				detect(t, store, blocks[5])
				require.True(t, isReported.Load())
				requireConsistentCounters(t, store)
				require.Equal(t, blocks[5:6], listMissing(t, store, blocks[1:], 1))
			})
		}
	}
}

func TestCopyWithWrongContentIsReplacedOrDiscarded(t *testing.T) {
	store, blocks := openStore(t, makeConfig(vfs.NewMem())), makeBlocks(0, 3)
	putBlocks(t, store, []block.Block{{Hash: blocks[0].Hash, Encoded: blocks[2].Encoded}, {Hash: blocks[1].Hash, Encoded: blocks[2].Encoded}}, 1)
	putBlocks(t, store, blocks[:1], 1)
	require.NoError(t, store.Verify(blocks[0].Hash))
	require.ErrorIs(t, store.Verify(blocks[1].Hash), block.ErrCorrupt)
	require.EqualValues(t, 1, store.GetUsage().BlockCount)
}

func TestCorruptStampRecordDoesNotLowerStamp(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, blocks := openStore(t, makeConfig(fs)), makeBlocks(0, 1)
	putBlocks(t, store, blocks, 1)
	putBlocks(t, store, blocks, 5)
	path := listFiles(t, fs, "/disk0", ".pack")[0]
	flipBit(t, fs, path, len(readFile(t, fs, path))-1)
	require.NoError(t, checkBlocks(openAfterPowerLoss(t, fs), blocks, 5))
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, blocks := openStore(t, makeConfig(fs)), makeBlocks(0, 200)
	putBlocks(t, store, blocks, 1)
	putBlocks(t, store, blocks, 4)
	require.NoError(t, rewriteAllGarbage(t.Context(), store))
	require.NoError(t, store.Close())
	random := rand.New(rand.NewPCG(3, 4))
	for _, path := range listFiles(t, fs, "/disk0/index", "") {
		size := len(readFile(t, fs, path))
		for trial := range min(size+1, 16) {
			damaged := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			if trial == 0 {
				require.NoError(t, damaged.Remove(path))
			} else {
				flipBit(t, damaged, path, (size-1)*trial/15)
			}
			recovered := openStore(t, makeConfig(damaged))
			require.Empty(t, listMissing(t, recovered, blocks, 4), "%s, trial %d", path, trial)
			require.NoError(t, recovered.Close())
		}
	}
}

func TestMissingAndTruncatedPacksLoseOnlyTheirBlocks(t *testing.T) {
	fs := vfs.NewMem()
	store, blocks := openStore(t, makeConfig(fs)), makeBlocks(0, 300)
	putBlocks(t, store, blocks, 1)
	require.NoError(t, store.Close())
	paths := listFiles(t, fs, "/disk0", ".pack")
	require.NoError(t, fs.Remove(paths[2]))
	writeFile(t, fs, paths[0], readFile(t, fs, paths[0])[:50_000])

	store = openStore(t, makeConfig(fs))
	summary, err := store.Summarize(AllHashes)
	require.NoError(t, err)
	missing := listMissing(t, store, blocks, 1)
	require.InDelta(t, 70, len(missing), 40)
	require.EqualValues(t, len(blocks)-len(missing), summary.Count)
	require.NoError(t, checkBlocks(store, blocks[:8], 1))
	putBlocks(t, store, missing[10:], 1)
	require.NoError(t, rewriteAllGarbage(t.Context(), store))
	require.Equal(t, missing[:10], listMissing(t, store, blocks, 1))
	requireConsistentCounters(t, store)
}

func TestFailedWriteIsNeverAcknowledged(t *testing.T) {
	for name, fault := range map[string]struct {
		kind            errorfs.OpKind
		cause, expected error
	}{
		"sync":     {errorfs.OpFileSyncData, unix.EIO, unix.EIO},
		"write":    {errorfs.OpFileWriteAt, unix.EIO, unix.EIO},
		"no space": {errorfs.OpFileWriteAt, unix.ENOSPC, ErrFull},
	} {
		t.Run(name, func(t *testing.T) {
			var injector faultInjector
			fs := vfs.NewCrashableMem()
			store, blocks := openStore(t, makeConfig(injector.wrapFS(fs))), makeBlocks(0, 16)
			putBlocks(t, store, blocks[:8], 1)
			failedPack := listFiles(t, fs, "/disk0", ".pack")[0]
			failPacks := func(suffix string) {
				injector.setFunction(func(operation errorfs.Op) error {
					if operation.Kind == fault.kind && strings.HasSuffix(operation.Path, suffix) {
						return fault.cause
					}
					return nil
				})
			}
			failPacks(".pack")
			require.ErrorIs(t, store.Put(t.Context(), blocks, 2, PutOptions{}), fault.expected)
			require.Equal(t, blocks[8:], listMissing(t, store, blocks, 1))
			require.Equal(t, []string{failedPack}, listFiles(t, fs, "/disk0", ".pack"))
			sizeAtFailure := len(readFile(t, fs, failedPack))

			injector.setFunction(nil)
			putBlocks(t, store, blocks, 2)
			require.Len(t, readFile(t, fs, failedPack), sizeAtFailure)

			failPacks(listFiles(t, fs, "/disk0", ".pack")[1]) // One failure is retried in a new pack.
			putBlocks(t, store, blocks, 3)
			require.Empty(t, store.GetUsage().Disks[0].Failure)
			require.NoError(t, checkBlocks(openAfterPowerLoss(t, fs), blocks, 3))
		})
	}
}

func TestOneFailedDiskOfSeveral(t *testing.T) {
	for failedIndex, name := range []string{"disk with the index", "other disk"} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { checkOneFailedDisk(t, failedIndex) }) })
	}
}

func checkOneFailedDisk(t *testing.T, failedIndex int) {
	var injector faultInjector
	var lossCount atomic.Int32
	config := makeConfig(injector.wrapFS(vfs.NewMem()), "/disk1", "/disk2")
	config.OnLoss = func(HashRange) { lossCount.Add(1) }
	store, blocks := openStore(t, config), makeBlocks(0, 400)
	putBlocks(t, store, blocks[:300], 1)
	require.NoError(t, store.engine.checkpoints.writeCheckpoint(t.Context().Err))
	putBlocks(t, store, blocks, 2)
	injector.setFunction(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, config.Directories[failedIndex]) {
			return unix.EIO
		}
		return nil
	})
	missing := listMissing(t, store, blocks, 2)
	require.InDelta(t, len(blocks)/3, len(missing), 80)
	for i, status := range store.GetUsage().Disks {
		require.Equal(t, i == failedIndex, status.Failure != "", status)
	}
	repaired := slices.Concat(missing[:20], makeBlocks(1000, 100))
	putBlocks(t, store, repaired, 2)
	require.NoError(t, rewriteAllGarbage(t.Context(), store))
	requireConsistentCounters(t, store)
	require.NoError(t, store.Close())
	require.Positive(t, lossCount.Load())

	injector.setFunction(nil)
	store = openStore(t, config)
	require.NoError(t, checkBlocks(store, append(repaired, blocks...), 2), "a disk that returns brings its blocks back")
	requireConsistentCounters(t, store)
}

func TestScrubNamesFailedAndCorruptDisks(t *testing.T) {
	var injector faultInjector
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()), "/unused")), makeBlocks(0, 1)
	injector.setFunction(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, "/unused") {
			return unix.EIO
		}
		return nil
	})
	require.Eventually(t, func() bool {
		_, err := store.Scrub(t.Context())
		return err == nil
	}, time.Minute, time.Millisecond)
	require.NotEmpty(t, store.GetUsage().Disks[1].Failure)

	putBlocks(t, store, blocks, 1)
	corruptRecord(t, store, blocks[0].Hash, recordHeaderSize+10)
	_, err := store.Scrub(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, store.GetUsage().Disks[0].CorruptCount)
}

func TestDiskRotationContinuesAfterRestart(t *testing.T) {
	config := makeConfig(vfs.NewMem(), "/second")
	for seed := range 2 {
		store := openStore(t, config)
		putBlocks(t, store, makeBlocks(seed, 1), 1)
		require.NoError(t, store.Close())
	}
	require.Len(t, listFiles(t, config.FS, "/second", ".pack"), 1)
}

func TestOnlyDiskFailsAndReturns(t *testing.T) {
	var injector faultInjector
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeBlocks(0, 50)
	putBlocks(t, store, blocks, 1)
	injector.setFunction(func(errorfs.Op) error { return unix.EIO })
	for _, b := range blocks {
		_, err := getBlock(store, b.Hash)
		require.ErrorIs(t, err, ErrUnavailable)
	}
	injector.setFunction(nil)
	require.Empty(t, listMissing(t, store, blocks, 1))
}

func TestUnreadableSectorLosesOnlyItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var injector faultInjector
		fs := vfs.NewMem()
		store, blocks := openStore(t, makeConfig(injector.wrapFS(fs))), makeBlocks(0, 40)
		putBlocks(t, store, blocks, 1)
		injector.setFunction(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".pack") && operation.Offset < sectorSize {
				return unix.EIO
			}
			return nil
		})
		rebuildIndex(t, store)
		require.InDelta(t, 2.5, len(listMissing(t, store, blocks, 1)), 1.5)
	})
}

func TestUnreadableSectorOnADiskWithoutALabelDoesNotExcludeTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var injector faultInjector
		config := makeConfig(injector.wrapFS(vfs.NewMem()))
		store, blocks := openStore(t, config), makeBlocks(0, 40)
		putBlocks(t, store, blocks, 1)
		require.NoError(t, store.Close())
		require.NoError(t, errors.Join(config.FS.Remove("/disk0/"+labelName), config.FS.RemoveAll("/disk0/"+indexName)))
		injector.setFunction(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".pack") && operation.Offset < sectorSize {
				return unix.EIO
			}
			return nil
		})
		require.InDelta(t, 2.5, len(listMissing(t, openStore(t, config), blocks, 1)), 1.5)
	})
}

func TestIndexOutOfSpaceKeepsReadsWorking(t *testing.T) {
	var injector faultInjector
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeBlocks(0, 100)
	putBlocks(t, store, blocks, 1)
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return unix.ENOSPC
		}
		return nil
	})
	dropBlocks(t, store, blocks[:90], 1)
	require.ErrorIs(t, rewriteAllGarbage(t.Context(), store), ErrFull)
	require.NoError(t, checkBlocks(store, blocks[90:], 1))
	injector.setFunction(nil)
	require.Eventually(t, func() bool { return rewriteAllGarbage(t.Context(), store) == nil }, testTimeout, pollInterval)
	require.Zero(t, store.GetUsage().GarbageBytes)
}

func TestUnknownVersionIsRefused(t *testing.T) {
	for _, suffix := range []string{labelName, ".pack"} {
		fs := vfs.NewMem()
		store := openStore(t, makeConfig(fs))
		putBlocks(t, store, makeBlocks(0, 1), 1)
		require.NoError(t, store.Close())
		path := listFiles(t, fs, "/disk0", suffix)[0]
		content := readFile(t, fs, path)
		binary.LittleEndian.PutUint32(content[8:], formatVersion+1)
		binary.LittleEndian.PutUint32(content[28:], crc32.Checksum(content[:28], castagnoli))
		writeFile(t, fs, path, content)
		_, err := Open(makeConfig(fs))
		require.ErrorIs(t, err, ErrUnknownVersion)
	}
}
