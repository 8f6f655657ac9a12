package blockstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/fileio"
)

func openStoreOnDisk(t *testing.T) *Store {
	directory, err := os.MkdirTemp("/var/tmp", "varve-test-") // TMPDIR may be in memory.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return openStore(t, Config{Directories: []string{directory}})
}

func evictPack(t *testing.T, p *pack) {
	if fileio.EvictRange(p.file, 0, 0); !p.isUncached(0, p.size.Load()) {
		t.Skip("the kernel lacks cachestat, or the file system is in memory")
	}
}

func TestTryGetReturnsTheBlockOrNothing(t *testing.T) {
	store, blocks := openStoreOnDisk(t), makeBlocks(0, 100)
	putBlocks(t, store, blocks[1:], 1)
	rebuildIndex(t, store)
	entry, err := store.engine.findEntry(blocks[1].Hash)
	require.NoError(t, err)
	p := store.engine.getPack(entry.location.pack)
	file, err := os.OpenFile(p.getPath(), os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), int64(entry.location.offset)+recordHeaderSize)
	require.NoError(t, errors.Join(err, file.Close()))
	countResults := func() (count int) {
		for index, expected := range blocks {
			result := make(chan block.Encoded, 1)
			store.TryGet(expected.Hash, func(encoded block.Encoded) { result <- slices.Clone(encoded) })
			if actual := <-result; actual != nil {
				require.Greater(t, index, 1, "the block is absent or corrupt")
				require.Equal(t, expected.Encoded, actual)
				count++
			}
		}
		return count
	}
	require.NoError(t, checkBlocks(store, blocks[2:], 1))
	if p.readCached(make([]byte, 1), 0) != nil {
		t.Skip("the kernel lacks cachestat, or the file system lacks RWF_NOWAIT")
	}
	require.Positive(t, countResults(), "cached")
	evictPack(t, p)
	require.Positive(t, countResults(), "first miss")
	require.Less(t, countResults(), len(blocks)/2, "repeated miss") // Entries of the miss history can collide.
}

func TestOnlyARepeatedMissFillsThePageCache(t *testing.T) {
	store, blocks := openStoreOnDisk(t), makeBlocks(0, maxReadCount)
	putBlocks(t, store, blocks, 1)
	entry, err := store.engine.findEntry(blocks[0].Hash)
	require.NoError(t, err)
	p := store.engine.getPack(entry.location.pack)
	isUncached := func() bool { return p.isUncached(entry.location.offset, entry.getRecordEnd()) }
	requireContent := func(expected []block.Block) {
		index := 0
		require.NoError(t, store.GetMany(collectHashes(expected, func(b *block.Block) block.Hash { return b.Hash }), func(actual block.Encoded) {
			require.Equal(t, expected[index].Encoded, actual)
			index++
		}))
	}
	// A busy disk refuses direct reads, so each attempt uses another span.
	for count := len(blocks); count > 0; count-- {
		evictPack(t, p)
		if requireContent(blocks[:count]); isUncached() {
			requireContent(blocks[:count])
			require.False(t, isUncached())
			return
		}
	}
	t.Fatal("every first miss filled the page cache")
}

func TestDeduplicatedPutReadsAdjacentCopiesTogether(t *testing.T) {
	var injector faultInjector
	var readCount atomic.Int64
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeBlocks(0, 256)
	putBlocks(t, store, blocks, 1)
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".pack") {
			readCount.Add(1)
		}
		return nil
	})
	putBlocks(t, store, blocks, 1)
	require.Less(t, int(readCount.Load()), len(blocks)/4)
}

func TestDirectReadsAreCorrectWhileCompactionRemovesTheirPack(t *testing.T) {
	const roundCount = 20
	store, blocks := openStoreOnDisk(t), makeBlocks(0, maxReadCount)
	putBlocks(t, store, blocks, 1)
	hashes := collectHashes(blocks, func(b *block.Block) block.Hash { return b.Hash })
	for round := range roundCount {
		garbage := makeBlocks(len(blocks)+round, 1)
		putBlocks(t, store, garbage, 1)
		dropBlocks(t, store, garbage, 1)
		entry, err := store.engine.findEntry(hashes[0])
		require.NoError(t, err)
		p := store.engine.getPack(entry.location.pack)
		evictPack(t, p)
		file, err := vfs.Default.Open(p.getPath())
		require.NoError(t, err)
		compacted := make(chan error, 1)
		go func() { compacted <- store.Compact(t.Context()) }()
		var reads sync.WaitGroup
		for len(compacted) == 0 {
			fileio.EvictRange(file, 0, 0)
			first := rand.N(len(blocks))
			reads.Add(1)
			store.TryGet(hashes[first], func(actual block.Encoded) {
				defer reads.Done()
				assert.True(t, actual == nil || slices.Equal(blocks[first].Encoded, actual))
			})
			index := first
			require.NoError(t, store.GetMany(hashes[first:][:1+rand.N(len(blocks)-first)], func(actual block.Encoded) {
				require.Equal(t, blocks[index].Encoded, actual)
				index++
			}))
		}
		reads.Wait()
		require.NoError(t, errors.Join(<-compacted, file.Close()))
		require.NoFileExists(t, p.getPath())
	}
}
