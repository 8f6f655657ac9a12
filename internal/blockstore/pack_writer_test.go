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
