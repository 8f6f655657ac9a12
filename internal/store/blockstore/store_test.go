package blockstore

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/testenv"
)

func TestRealFilesRoundTrip(t *testing.T) {
	config := Config{Directories: []string{t.TempDir() + "/new/pool"}}
	store, blocks := openStore(t, config), makeBlocks(0, 3*maxBatchCount/2)
	require.NoError(t, store.Put(t.Context(), slices.Concat(blocks, blocks[:10]), 1, PutOptions{}))
	before := store.GetUsage()
	require.EqualValues(t, len(blocks), before.BlockCount)
	require.Zero(t, before.GarbageBytes)

	require.NoError(t, store.Put(t.Context(), blocks, 1, PutOptions{}))
	require.Equal(t, before.FileBytes, store.GetUsage().FileBytes, "a put with the same stamp must write nothing")
	_, err := Open(config)
	require.ErrorIs(t, err, errDirectoryInUse)

	require.NoError(t, store.Close())
	require.ErrorIs(t, checkBlocks(store, blocks, 1), ErrClosed)
	store = openStore(t, config)
	require.NoError(t, checkBlocks(store, blocks, 1))
	requireConsistentCounters(t, store)
}

func TestPutRefusesMalformedEncoding(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	oversized := slices.Concat(makeBlock(1).Encoded, make([]byte, maxPayloadSize))
	for _, encoded := range []block.Encoded{nil, {0xff, 1}, oversized} {
		err := store.Put(t.Context(), []block.Block{makeBlock(0), {Hash: block.Hash{1}, Encoded: encoded}}, 1, PutOptions{})
		require.ErrorIs(t, err, block.ErrCorrupt)
	}
	require.Zero(t, store.GetUsage().BlockCount)
}

func TestRewritesReturnAllGarbage(t *testing.T) {
	fs := vfs.NewMem()
	store, blocks := openStore(t, makeConfig(fs)), makeBlocks(0, 500)
	putBlocks(t, store, blocks, 1)
	putBlocks(t, store, blocks[:50], 2)
	swept, err := store.Sweep(t.Context(), AllHashes, 2, func(entry Entry) (bool, error) { return entry.Hash[31]%4 == 0, nil })
	require.NoError(t, err)
	marked := slices.DeleteFunc(slices.Clone(blocks[50:]), func(b block.Block) bool { return b.Hash[31]%4 != 0 })
	require.EqualValues(t, 450-len(marked), swept.BlockCount)

	require.NoError(t, store.ReclaimSpace(t.Context()))
	require.Less(t, store.GetUsage().GarbageBytes, swept.StoredBytes/4)
	require.NoError(t, rewriteAllGarbage(t.Context(), store))
	usage := store.GetUsage()
	headerBytes := usage.BlockCount*recordHeaderSize + uint64(len(listFiles(t, fs, "/disk0", ".pack")))*fileHeaderSize
	require.Equal(t, usage.StoredBytes+headerBytes, getPackFileBytes(t, fs, "/disk0"))
	require.NoError(t, checkBlocks(store, append(marked, blocks[:50]...), 1))

	_, err = store.Sweep(t.Context(), AllHashes, 3, markNothing)
	require.NoError(t, errors.Join(err, rewriteAllGarbage(t.Context(), store)))
	require.Empty(t, listFiles(t, fs, "/disk0", ".pack"))
	require.Less(t, store.GetUsage().FileBytes, uint64(8<<10))
}

func TestFullStoreKeepsReserveAndRecovers(t *testing.T) {
	store := openStore(t, Config{FS: vfs.NewMem(), Directories: []string{"/disk0"}, CapacityBytes: 8 << 20})
	require.False(t, store.GetUsage().NearlyFull)
	fillStore := func(firstSeed int, options PutOptions) (stored []block.Block) {
		for {
			batch := makeBlocks(firstSeed+len(stored), 8)
			wasWarned := store.GetUsage().NearlyFull
			if err := store.Put(t.Context(), batch, 1, options); err != nil {
				require.ErrorIs(t, err, ErrFull)
				require.True(t, wasWarned)
				return stored
			}
			stored = append(stored, batch...)
		}
	}
	blocks := fillStore(0, PutOptions{})
	require.True(t, store.GetUsage().Full)
	putBlocks(t, store, blocks[:100], 2)
	require.NotEmpty(t, fillStore(1e6, PutOptions{Reserve: TailReserve}))
	require.NotEmpty(t, fillStore(3e6, PutOptions{Reserve: IndexReserve}))
	require.LessOrEqual(t, store.GetUsage().FileBytes, uint64(8<<20))
	require.NoError(t, checkBlocks(store, blocks, 1))

	_, err := store.Sweep(t.Context(), AllHashes, 2, func(entry Entry) (bool, error) { return entry.Hash[31]%2 == 0, nil })
	require.NoError(t, errors.Join(err, store.ReclaimSpace(t.Context())))
	require.False(t, store.GetUsage().Full)
	putBlocks(t, store, makeBlocks(2e6, 100), 2)
}

func TestPutsLeaveTheConfiguredShareFree(t *testing.T) {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 20 << 30})
	config := makeConfig(fs)
	config.KeepFreePercent = 20
	store := openStore(t, config)
	require.ErrorIs(t, store.Put(t.Context(), makeBlocks(0, 1), 1, PutOptions{Reserve: IndexReserve}), ErrFull)
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 23 << 30})
	putBlocks(t, store, makeBlocks(0, 1), 1)
}

func TestFreeSpaceOfFileSystemLimitsPuts(t *testing.T) {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 800 << 20, AvailBytes: 75 << 20})
	store := openStore(t, makeConfig(fs))
	require.ErrorIs(t, store.Put(t.Context(), makeBlocks(0, 1), 1, PutOptions{}), ErrFull)
	require.NoError(t, store.Put(t.Context(), makeBlocks(0, 1), 1, PutOptions{Reserve: IndexReserve}))
}

func TestScanAndSummarizeMatchModel(t *testing.T) {
	store, blocks := openStore(t, makeConfig(vfs.NewMem())), makeBlocks(0, 2*scanPageCount+100)
	require.NoError(t, store.Put(t.Context(), blocks, 3, PutOptions{}))
	slices.SortFunc(blocks, func(a, b block.Block) int { return a.Hash.Compare(b.Hash) })
	bound := rapid.Custom(func(t *rapid.T) uint64 {
		prefix := GetPrefix(blocks[rapid.IntRange(0, len(blocks)-1).Draw(t, "block")].Hash)
		return rapid.SampledFrom([]uint64{0, prefix - 1, prefix, prefix &^ bucketMask, prefix | bucketMask, AllHashes.Last}).Draw(t, "bound")
	})
	rapid.Check(t, func(t *rapid.T) {
		hashRange := HashRange{bound.Draw(t, "first"), bound.Draw(t, "last")}
		var expectedHashes, actualHashes []block.Hash
		for _, b := range blocks {
			if hashRange.containsHash(b.Hash) {
				expectedHashes = append(expectedHashes, b.Hash)
			}
		}
		var expected Summary
		require.NoError(t, store.Scan(hashRange, func(entry Entry) error {
			actualHashes = append(actualHashes, entry.Hash)
			expected.Add(SummarizeEntry(entry))
			return nil
		}))
		require.True(t, slices.Equal(expectedHashes, actualHashes))
		actual, err := store.Summarize(hashRange)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

// TestOperationsAndCrashesMatchModel checks that every acknowledged block and stamp survives any sequence of operations.
func TestOperationsAndCrashesMatchModel(t *testing.T) {
	universe := makeBlocks(0, 60)
	subset := rapid.SliceOfN(rapid.Map(rapid.IntRange(0, len(universe)-1), func(i int) *block.Block { return &universe[i] }), 1, 20)
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		store := openStore(t, makeConfig(fs, "/disk1"))
		model := map[*block.Block]id.Generation{}
		drawStamp := func() id.Generation { return id.Generation(rapid.IntRange(0, 6).Draw(t, "stamp")) }
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				var stamped []StampedBlock
				for _, b := range subset.Draw(t, "blocks") {
					stamp := drawStamp()
					stamped, model[b] = append(stamped, StampedBlock{*b, stamp}), max(model[b], stamp)
				}
				require.NoError(t, store.PutStamped(t.Context(), stamped, PutOptions{}))
			},
			"sweep": func(t *rapid.T) {
				below := drawStamp()
				_, err := store.Sweep(t.Context(), AllHashes, below, markNothing)
				require.NoError(t, err)
				maps.DeleteFunc(model, func(_ *block.Block, stamp id.Generation) bool { return stamp < below })
				require.NoError(t, store.Scan(AllHashes, func(entry Entry) error {
					require.GreaterOrEqual(t, entry.Stamp, below)
					return nil
				}))
			},
			"compact": func(t *rapid.T) {
				require.NoError(t, rewriteAllGarbage(t.Context(), store))
				require.Zero(t, store.GetUsage().GarbageBytes)
			},
			"erase": func(t *rapid.T) {
				require.NoError(t, store.EraseGarbage(t.Context()))
				for index := range universe {
					if _, err := store.GetEntry(universe[index].Hash); err != nil && universe[index].Encoded.IsRawBlock() {
						require.Zero(t, countRemnants(t, store, universe[index:][:1]))
					}
				}
			},
			"recover": func(t *rapid.T) {
				if rapid.IntRange(0, 3).Draw(t, "kind") == 3 {
					rebuildIndex(t, store)
					return
				}
				random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				require.NoError(t, store.Close())
				store = openStore(t, makeConfig(fs, "/disk1"))
			},
			"": func(t *rapid.T) {
				for b, stamp := range model {
					require.NoError(t, checkBlocks(store, []block.Block{*b}, stamp))
				}
			},
		})
		requireConsistentCounters(t, store)
	})
}

func TestConcurrentPutsGetsSweepsAndCompactions(t *testing.T) {
	runConcurrentWorkload(t, openStore(t, makeConfig(vfs.NewMem())))
	config := makeConfig(vfs.NewMem(), "/disk1")
	config.CheckpointChangeCount = 16
	runConcurrentWorkload(t, openStore(t, config))
}

func runConcurrentWorkload(t *testing.T, store *Store) {
	blocks := makeBlocks(0, 400)
	for generation := range id.Generation(20) {
		var tasks errgroup.Group
		written := make([][]block.Block, 6)
		for worker := range written {
			random := rand.New(rand.NewPCG(uint64(generation), uint64(worker)))
			tasks.Go(func() (err error) {
				for range 8 {
					first := random.IntN(len(blocks) - 8)
					written[worker] = append(written[worker], blocks[first:first+8]...)
					err = errors.Join(err, store.Put(t.Context(), blocks[first:first+8], generation, PutOptions{}),
						checkBlocks(store, written[worker], generation))
				}
				return err
			})
		}
		tasks.Go(func() error {
			_, err := store.Sweep(t.Context(), AllHashes, generation, markNothing)
			return errors.Join(err, rewriteAllGarbage(t.Context(), store))
		})
		tasks.Go(func() error { return rewriteAllGarbage(t.Context(), store) })
		tasks.Go(func() error { return store.EraseGarbage(t.Context()) })
		tasks.Go(func() error {
			_, summaryError := store.Summarize(HashRange{Last: uint64(generation) * (AllHashes.Last / 20)})
			_, scrubError := store.Scrub(t.Context())
			return errors.Join(summaryError, scrubError)
		})
		require.NoError(t, tasks.Wait())
		require.NoError(t, checkBlocks(store, slices.Concat(written...), generation))
	}
	requireConsistentCounters(t, store)
}

func TestGetManyMatchesGetAndCoalescesReads(t *testing.T) {
	var injector faultInjector
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeBlocks(0, 300)
	hashes := collectHashes(blocks, func(b *block.Block) block.Hash { return b.Hash })
	require.NoError(t, store.Put(t.Context(), blocks[:100], 1, PutOptions{}))
	putBlocks(t, store, blocks[100:290], 1)
	var readCount atomic.Int32
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	})
	require.NoError(t, visitBlocks(store, hashes[20:60], func(encoded block.Encoded) { require.NotNil(t, encoded) }))
	require.EqualValues(t, 2, readCount.Load(), "one read of the pages, and one of the compressed records")

	const corruptIndex = 31 // It is compressed, so its record has a checksum.
	corruptRecord(t, store, hashes[corruptIndex], recordHeaderSize+1)
	checkIndexes := func(t require.TestingT, indexes []int) {
		require.NoError(t, visitBlocks(store, collectHashes(indexes, func(i *int) block.Hash { return hashes[*i] }), func(encoded block.Encoded) {
			if i := indexes[0]; i == corruptIndex || i >= 290 {
				require.Nil(t, encoded)
			} else {
				require.Equal(t, blocks[i].Encoded, encoded)
			}
			indexes = indexes[1:]
		}))
		require.Empty(t, indexes)
	}
	checkIndexes(t, []int{corruptIndex - 1, corruptIndex, corruptIndex + 1})
	require.EqualValues(t, 289, store.GetUsage().BlockCount)
	checkIndexes(t, rand.New(rand.NewPCG(1, 2)).Perm(len(blocks)))
	rapid.Check(t, func(t *rapid.T) { checkIndexes(t, rapid.SliceOf(rapid.IntRange(0, len(blocks)-1)).Draw(t, "indexes")) })
}

func TestPutsContinueWhileOneDiskIsStalled(t *testing.T) {
	var injector faultInjector
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()), "/disk1")), makeBlocks(0, 100)
	putBlocks(t, store, blocks[:16], 1)
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			injector.setFunction(nil)
			putBlocks(t, store, blocks[24:], 1)
		}
		return nil
	})
	putBlocks(t, store, blocks[16:24], 1)
	require.NoError(t, checkBlocks(store, blocks, 1))
}

func TestCompactionOnDiskFilledByAnotherProgram(t *testing.T) {
	testenv.RequireRoot(t)
	directory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=32m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, 0)) })
	store, blocks := openStore(t, Config{Directories: []string{directory}, PackBytes: 128 << 10}), makeBlocks(0, 4000)
	putBlocks(t, store, blocks, 1)
	require.Eventually(t, func() bool {
		var status unix.Stat_t
		return unix.Stat(directory+"/"+reserveName, &status) == nil && status.Blocks*512 >= 240<<10
	}, testTimeout, pollInterval)
	require.ErrorIs(t, os.WriteFile(directory+"/other", make([]byte, 32<<20), 0o600), unix.ENOSPC)

	isMarked := func(hash block.Hash) bool { return hash[31]%4 == 0 }
	_, err := store.Sweep(t.Context(), AllHashes, 2, func(entry Entry) (bool, error) { return isMarked(entry.Hash), nil })
	require.NoError(t, errors.Join(err, rewriteAllGarbage(t.Context(), store)))
	require.Zero(t, store.GetUsage().GarbageBytes)
	require.NoError(t, checkBlocks(store, slices.DeleteFunc(blocks, func(b block.Block) bool { return !isMarked(b.Hash) }), 1))
}
