package diskcache

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const capacityBytes = 8 << 20

type fixture struct {
	*Cache
	t      *testing.T
	config Config
	random *rand.ChaCha8
	// unusedBytes is the spare space of the disk without the cache.
	unusedBytes atomic.Int64
	// failingKind, unless nil, selects the operations that fail.
	failingKind atomic.Pointer[errorfs.OpKind]
	stop        func()
}

func runWithCache(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, random: rand.NewChaCha8([32]byte{})}
		f.unusedBytes.Store(1 << 40)
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if kind := f.failingKind.Load(); kind != nil && operation.Kind == *kind {
				return unix.ENOSPC
			}
			return nil
		}))
		f.config = Config{
			FS: fileSystem, Directory: "/cache", CapacityBytes: capacityBytes, Scheduler: scheduling.NewScheduler(nil),
			MeasureSpareBytes: func() int64 { return f.unusedBytes.Load() - f.GetUsedBytes() },
		}
		f.startCache()
		test(t, f)
	})
}

func (f *fixture) startCache() {
	f.Cache = New(f.config)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(f.t, f.Run(ctx)) })
	f.stop = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(f.stop)
	synctest.Wait()
}

func (f *fixture) generateContents(count, length int) [][]byte {
	data := make([]byte, count*length)
	_, _ = f.random.Read(data)
	return slices.Collect(slices.Chunk(data, length))
}

func (f *fixture) passContents(add func(block.Hash, []byte), contents [][]byte) {
	for _, content := range contents {
		add(block.ComputeHash(content), content)
		time.Sleep(time.Millisecond)
	}
	time.Sleep(3 * chunkDelay)
}

func (f *fixture) offerBlock(hash block.Hash, content []byte) { f.OfferBlock(hash, content, 1) }

// countHits also requires each hit to be correct.
func (f *fixture) countHits(expected [][]byte) (hitCount int) {
	var hashes []block.Hash
	for _, content := range expected {
		hashes = append(hashes, block.ComputeHash(content))
	}
	finished := make(chan struct{})
	f.StartRead(hashes, func(contents [][]byte) {
		for index, content := range contents {
			if content != nil {
				assert.True(f.t, bytes.Equal(expected[index], content), "block %d", index)
				hitCount++
			}
		}
		close(finished)
	})
	<-finished
	return hitCount
}

func (f *fixture) readFiles() map[string][]byte {
	names, _ := f.config.FS.List(f.config.Directory) // The directory may be absent.
	files := map[string][]byte{}
	for _, name := range names {
		path := f.config.FS.PathJoin(f.config.Directory, name)
		content, err := fileio.ReadFile(f.config.FS, path)
		require.NoError(f.t, err)
		files[path] = content
	}
	return files
}

func (f *fixture) sumFileBytes() (total int) {
	for _, content := range f.readFiles() {
		total += len(content)
	}
	return total
}

func TestBlocksOfAnySizeSurviveARestart(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		var contents [][]byte
		for _, length := range []int{1, pageSize - lengthPrefixSize, pageSize - 1, pageSize, pageSize + 1, block.MaxPageSize} {
			contents = append(contents, f.generateContents(10, length)...)
		}
		f.passContents(f.offerBlock, contents[1:])
		require.Equal(t, len(contents)-1, f.countHits(contents))
		f.offerBlock(block.ComputeHash(contents[0]), contents[0])
		f.stop()
		f.startCache()
		require.Equal(t, len(contents), f.countHits(contents))

		f.stop()
		f.config.CapacityBytes = 0
		f.startCache()
		require.Empty(t, f.readFiles())
	})
}

func TestFullCacheEvictsItsOldestBlocksButNotForAScan(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		const capacity = capacityBytes / block.Size
		contents := f.generateContents(3*capacity, block.Size)
		f.passContents(f.AddBlock, contents)
		f.passContents(f.offerBlock, f.generateContents(capacity, block.Size))
		require.LessOrEqual(t, f.sumFileBytes(), capacityBytes)
		require.Zero(t, f.countHits(contents[:2*capacity]))
		require.Greater(t, f.countHits(contents[2*capacity:]), capacity*9/10)
		require.ErrorIs(t, f.WaitForRoom(t.Context()), ErrFull)
		require.Less(t, len(f.index.sets)*wayCount*8+len(f.history.fingerprints)*2, capacityBytes/300)
	})
}

func TestFirstMissBesideCommitsWritesNothing(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		offerBesideCommit := func(hash block.Hash, content []byte) {
			f.config.Scheduler.ObserveLatency(scheduling.StageLogMember, time.Millisecond)
			f.offerBlock(hash, content)
		}
		contents := f.generateContents(100, block.Size)
		f.passContents(offerBesideCommit, contents)
		require.Empty(t, f.readFiles())
		f.passContents(offerBesideCommit, contents)
		require.Greater(t, f.countHits(contents), 90)
	})
}

func TestBlocksAreAddedAtTheRequestedMiss(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		for minMissCount := 1; minMissCount <= 3; minMissCount++ {
			contents := f.generateContents(1, block.Size)
			for range minMissCount {
				require.Zero(t, f.countHits(contents))
				f.passContents(func(hash block.Hash, content []byte) { f.OfferBlock(hash, content, minMissCount) }, contents)
			}
			require.Equal(t, 1, f.countHits(contents))
		}
	})
}

func TestCacheReturnsSpaceThatOthersNeed(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		contents := f.generateContents(1000, block.Size)
		f.passContents(f.offerBlock, contents)
		for _, unusedBytes := range []int{6 << 20, 2 << 20, 0, -1 << 20} {
			f.unusedBytes.Store(int64(unusedBytes))
			f.ReleaseSpace()
			require.LessOrEqual(t, f.sumFileBytes(), max(unusedBytes, 0)/spareDivisor)
			require.Equal(t, unusedBytes > 0, f.countHits(contents) > 0)
		}
		f.passContents(f.AddBlock, contents)
		require.Empty(t, f.readFiles())
		f.unusedBytes.Store(1 << 40)
		f.passContents(f.AddBlock, contents)
		require.Equal(t, len(contents), f.countHits(contents))
	})
}

func TestFailedWriteEmptiesTheCacheForAWhile(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		contents := f.generateContents(200, block.Size)
		f.passContents(f.offerBlock, contents[:100])
		f.failingKind.Store(new(errorfs.OpFileWrite))
		f.passContents(f.offerBlock, contents[100:])
		require.Empty(t, f.readFiles())
		require.Zero(t, f.countHits(contents))
		f.failingKind.Store(nil)
		time.Sleep(failureDelay)
		f.passContents(f.offerBlock, contents)
		require.Equal(t, len(contents), f.countHits(contents))
	})
}

func TestCacheRecoversAfterItsFirstFileFailsToOpen(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		contents := f.generateContents(10, block.Size)
		f.failingKind.Store(new(errorfs.OpOpen))
		f.passContents(f.offerBlock, contents)
		require.Zero(t, f.countHits(contents))
		f.failingKind.Store(nil)
		time.Sleep(failureDelay)
		f.passContents(f.offerBlock, contents)
		require.Equal(t, len(contents), f.countHits(contents))
	})
}

func TestDamagedFilesCauseOnlyMisses(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		contents, random := append(f.generateContents(300, block.Size), f.generateContents(50, 5000)...), rand.New(f.random)
		f.passContents(f.offerBlock, contents)
		f.stop()
		files := f.readFiles()
		for index, path := range slices.Sorted(maps.Keys(files)) {
			content := files[path]
			for range 10 {
				content[random.IntN(len(content)/pageSize)*pageSize+random.IntN(8)]++
			}
			if index == 0 {
				content = content[:len(content)/2]
			}
			require.NoError(t, fileio.ReplaceFile(f.config.FS, path, content))
		}
		f.startCache()
		require.InDelta(t, len(contents)/2, f.countHits(contents), float64(len(contents)/2-1))
		f.passContents(f.offerBlock, contents)
		require.Equal(t, len(contents), f.countHits(contents))
	})
}

// A node of release 0.1.0 may have an extra disk there.
func TestOtherFilesInTheDirectoryAreKept(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		f.passContents(f.offerBlock, f.generateContents(10, block.Size))
		f.stop()
		expected := map[string][]byte{"/cache/LABEL": []byte("label"), "/cache/1.cache": []byte("other")}
		for path, content := range expected {
			require.NoError(t, fileio.ReplaceFile(f.config.FS, path, slices.Clone(content)))
		}
		f.startCache()
		require.Subset(t, f.readFiles(), expected)
		require.NoError(t, f.Clear())
		require.Equal(t, expected, f.readFiles())
	})
}

func TestClearFollowsASymbolicLink(t *testing.T) {
	t.Parallel()
	target, link := t.TempDir(), filepath.Join(t.TempDir(), "cache")
	cache := New(Config{FS: vfs.Default, Directory: link})
	require.NoError(t, cache.Clear(), "the directory is absent")
	require.NoError(t, os.Symlink(target, link))
	require.NoError(t, os.WriteFile(cache.getPath(1), []byte("purged"), 0o600))
	require.NoError(t, cache.Clear())
	names, err := os.ReadDir(target)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestClearRemovesWrittenAndQueuedBlocks(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		contents := f.generateContents(101, block.Size)
		f.passContents(f.offerBlock, contents[1:])
		f.offerBlock(block.ComputeHash(contents[0]), contents[0])
		require.NoError(t, f.Clear())
		later := f.generateContents(100, 10)
		f.passContents(f.offerBlock, later)
		require.Zero(t, f.countHits(contents))
		require.Equal(t, len(later), f.countHits(later))
		for _, file := range f.readFiles() {
			require.False(t, slices.ContainsFunc(contents, func(content []byte) bool { return bytes.Contains(file, content[2000:2032]) }))
		}
	})
}

func FuzzParseChunkHeader(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 17})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, fields []byte) {
		header := make([]byte, pageSize)
		copy(header[4:], chunkMagic+string(fields))
		binary.LittleEndian.PutUint32(header, crc32.Checksum(header[4:], castagnoli))
		entries, length := parseChunkHeader(header)
		require.LessOrEqual(t, length, maxChunkBytes)
		require.LessOrEqual(t, len(entries)*pageSize, length)
	})
}
