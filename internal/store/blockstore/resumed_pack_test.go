package blockstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRestartsOnAFullDiskUseUpNoSparePack(t *testing.T) {
	fs, directory := &fillableFS{FS: vfs.Default}, t.TempDir()
	config := Config{FS: fs, Directories: []string{directory}}
	fs.availableBytes.Store(1 << 30)
	blocks := makeBlocks(0, 8)
	for round := range 2 * minIndexSpareCount {
		store, err := Open(config)
		require.NoError(t, err)
		require.NoError(t, store.ResizeSparePacks(0))
		fs.availableBytes.Store(0)
		require.NoError(t, store.Put(t.Context(), blocks[2*round:][:2], 1, PutOptions{Reserve: IndexReserve}))
		require.NoError(t, store.Close())
	}
	require.NoError(t, os.RemoveAll(filepath.Join(directory, indexName)))
	fs.availableBytes.Store(1 << 30)
	require.NoError(t, checkBlocks(openStore(t, config), blocks, 1))
}
