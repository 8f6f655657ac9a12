package blockstore

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// Only a real file system has direct I/O. Each get loads the page that the next put continues.
func TestDirectAndBufferedWritesFormOnePack(t *testing.T) {
	t.Parallel()
	config := Config{FS: vfs.Default, Directories: []string{t.TempDir()}, PackBytes: 4 << 20}
	store, blocks, random := openStore(t, config), makeBlocks(0, 4000), rand.New(rand.NewPCG(1, 2))
	var gets errgroup.Group
	for remaining := blocks; len(remaining) > 0; {
		batch := remaining[:min(1+random.IntN(1<<random.IntN(10)), len(remaining))]
		remaining = remaining[len(batch):]
		require.NoError(t, store.Put(t.Context(), batch, 1, PutOptions{}))
		gets.Go(func() error { return checkBlocks(store, slices.Repeat(batch, 2), 1) })
	}
	require.NoError(t, gets.Wait())
	require.Zero(t, store.GetUsage().GarbageBytes)
	require.NoError(t, store.Close())

	require.NoError(t, os.RemoveAll(filepath.Join(config.Directories[0], indexName)))
	require.NoError(t, checkBlocks(openStore(t, config), blocks, 1))
}

// A direct write can reach the disk without the buffered ones around it, so a power loss leaves any subset of the unsynced sectors.
func TestTornGroupLeavesSyncedRecordsAndIndexesNoWrongBlock(t *testing.T) {
	t.Parallel()
	const tornSectorSize = 512
	random := rand.New(rand.NewPCG(3, 4))
	blocks := append(makeIncompressibleBlocks(rand.NewChaCha8([32]byte{2, 2, 2}), 4*minRunCount), makeBlocks(0, 10)...)
	for trial := range 30 {
		random.Shuffle(len(blocks), func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })
		config, syncedCount := Config{FS: vfs.NewMem(), Directories: []string{"/disk0"}, PackBytes: 4 << 20}, 1+random.IntN(2*minRunCount)
		store := openStore(t, config)
		require.NoError(t, store.Put(t.Context(), blocks[:syncedCount], 1, PutOptions{}))
		active := store.engine.packs.listPacks()[0]
		syncedSize := int(active.size.Load())
		require.NoError(t, store.Put(t.Context(), blocks[syncedCount:], 1, PutOptions{}))
		require.NoError(t, store.Close())

		content := readFile(t, config.FS, active.getPath())
		content = content[:len(content)-trial%2*random.IntN(len(content)-syncedSize)]
		for offset := syncedSize &^ (tornSectorSize - 1); offset < len(content); offset += tornSectorSize {
			if random.IntN(2+trial) == 0 {
				clear(content[max(offset, syncedSize):min(offset+tornSectorSize, len(content))])
			}
		}
		writeFile(t, config.FS, active.getPath(), content)
		require.NoError(t, config.FS.RemoveAll(active.disk.getPath(indexName)))
		store = openStore(t, config)
		require.NoError(t, checkBlocks(store, blocks[:syncedCount], 1))
		require.NoError(t, store.Put(t.Context(), listMissing(t, store, blocks, 1), 1, PutOptions{}))
		require.NoError(t, store.EraseGarbage(t.Context()))
		require.NoError(t, checkBlocks(store, blocks, 1))
		requireConsistentCounters(t, store)
	}
}
