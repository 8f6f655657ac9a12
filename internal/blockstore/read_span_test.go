package blockstore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/fileio"
)

func TestOnlyARepeatedMissFillsThePageCache(t *testing.T) {
	directory, err := os.MkdirTemp("/var/tmp", "varve-test-") // TMPDIR may be in memory.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	store, blocks := openStore(t, Config{Directories: []string{directory}}), makeBlocks(0, maxReadCount)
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
		if fileio.EvictRange(p.file, 0, 0); !isUncached() {
			t.Skip("the kernel lacks cachestat, or the file system is in memory")
		}
		if requireContent(blocks[:count]); isUncached() {
			requireContent(blocks[:count])
			require.False(t, isUncached())
			return
		}
	}
	t.Fatal("every first miss filled the page cache")
}
