package blockstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

func openStoreOnDisk(t *testing.T, fileSystem vfs.FS) *Store {
	directory, err := os.MkdirTemp("/var/tmp", "varve-test-") // TMPDIR may be in memory.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return openStore(t, Config{FS: fileSystem, Directories: []string{directory}})
}

func evictPack(t *testing.T, p *pack) {
	if fileio.EvictRange(p.file, 0, 0); !fileio.IsUncached(p.file, 0, int64(p.size.Load())) {
		t.Skip("the kernel lacks cachestat, or the file system is in memory")
	}
}

// visitBlocks waits for StartGetMany, and visits each encoding on the calling goroutine.
func visitBlocks(store *Store, hashes []block.Hash, visit func(block.Encoded)) error {
	var copies []block.Encoded
	result := make(chan error, 1)
	store.StartGetMany(hashes, func(payloads []block.Encoded, err error) {
		for _, payload := range payloads {
			copies = append(copies, slices.Clone(payload))
		}
		result <- err
	})
	if err := <-result; err != nil {
		return err
	}
	for _, encoded := range copies {
		visit(encoded)
	}
	return nil
}

// countingFS counts the blocking reads of real files, which keep their descriptors.
type countingFS struct {
	vfs.FS
	readCount *atomic.Int64
}

type countingFile struct {
	vfs.File
	readCount *atomic.Int64
}

func (f countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return countingFile{file, f.readCount}, nil
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readCount.Add(1)
	return f.File.ReadAt(buffer, offset)
}

func TestMissesInTheIndexAndThePacksNeedNoBlockingRead(t *testing.T) {
	fileSystem, blocks := countingFS{vfs.Default, new(atomic.Int64)}, makeBlocks(0, 100)
	store := openStoreOnDisk(t, fileSystem)
	putBlocks(t, store, blocks, 1)
	rebuildIndex(t, store)
	segmentPaths, err := filepath.Glob(filepath.Join(store.config.Directories[0], indexName, "*.segment"))
	require.NoError(t, err)
	require.NotEmpty(t, segmentPaths)
	// A busy disk refuses direct reads, so one success suffices.
	for _, expected := range blocks {
		for _, p := range store.engine.packs.listPacks() {
			evictPack(t, p)
		}
		for _, path := range segmentPaths {
			file, err := vfs.Default.Open(path)
			require.NoError(t, err)
			fileio.EvictRange(file, 0, 0)
			require.NoError(t, file.Close())
		}
		fileSystem.readCount.Store(0)
		require.NoError(t, visitBlocks(store, []block.Hash{expected.Hash}, func(actual block.Encoded) { require.Equal(t, expected.Encoded, actual) }))
		if fileSystem.readCount.Load() == 0 {
			return
		}
	}
	t.Fatal("every get made a blocking read")
}

func TestOnlyARepeatedMissFillsThePageCache(t *testing.T) {
	store, blocks := openStoreOnDisk(t, vfs.Default), makeBlocks(0, maxReadCount)
	putBlocks(t, store, blocks, 1)
	entry, err := store.engine.index.findEntry(blocks[0].Hash)
	require.NoError(t, err)
	p := store.engine.packs.getPack(entry.location.pack)
	isUncached := func() bool { return fileio.IsUncached(p.file, int64(entry.location.offset), 1) }
	requireContent := func(expected []block.Block) {
		index := 0
		require.NoError(t, visitBlocks(store, collectHashes(expected, func(b *block.Block) block.Hash { return b.Hash }), func(actual block.Encoded) {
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
	store, blocks := openStoreOnDisk(t, vfs.Default), makeBlocks(0, maxReadCount)
	putBlocks(t, store, blocks, 1)
	hashes := collectHashes(blocks, func(b *block.Block) block.Hash { return b.Hash })
	for round := range roundCount {
		garbage := makeBlocks(len(blocks)+round, 1)
		putBlocks(t, store, garbage, 1)
		dropBlocks(t, store, garbage, 1)
		entry, err := store.engine.index.findEntry(hashes[0])
		require.NoError(t, err)
		p := store.engine.packs.getPack(entry.location.pack)
		evictPack(t, p)
		file, err := vfs.Default.Open(p.getPath())
		require.NoError(t, err)
		compacted := make(chan error, 1)
		go func() { compacted <- rewriteAllGarbage(t.Context(), store) }()
		var reads sync.WaitGroup
		for len(compacted) == 0 {
			fileio.EvictRange(file, 0, 0)
			first := rand.N(len(blocks))
			reads.Add(1)
			store.StartGetMany(hashes[first:][:1], func(actual []block.Encoded, err error) {
				defer reads.Done()
				assert.NoError(t, err)
				assert.Equal(t, []block.Encoded{blocks[first].Encoded}, actual)
			})
			index := first
			require.NoError(t, visitBlocks(store, hashes[first:][:1+rand.N(len(blocks)-first)], func(actual block.Encoded) {
				require.Equal(t, blocks[index].Encoded, actual)
				index++
			}))
		}
		reads.Wait()
		require.NoError(t, errors.Join(<-compacted, file.Close()))
		require.NoFileExists(t, p.getPath())
	}
}
