package blockstore

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestTruncationOfPackDirectlyBeforeWriteIsALoss(t *testing.T) {
	t.Parallel()
	var isArmed atomic.Bool
	store := openStore(t, Config{Directories: []string{t.TempDir()}, FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".pack") && isArmed.Swap(false) {
			return os.Truncate(operation.Path, fileHeaderSize)
		}
		return nil
	}))})
	putBlocks(t, store, makeBlocks(0, 1), 1)
	isArmed.Store(true)
	_ = store.Put(t.Context(), makeBlocks(1, 1), 1, PutOptions{}) // It may fail, or use another pack.
	require.False(t, isArmed.Load())
	require.Eventually(t, func() bool { return store.CountLosses() > 0 }, 30*time.Second, 10*time.Millisecond)
}

func TestRebuiltIndexDoesNotHideAMissingPack(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	store := openStore(t, makeConfig(fs))
	putBlocks(t, store, makeBlocks(0, 100), 1)
	require.Zero(t, store.CountLosses())
	require.NoError(t, store.Close())
	require.NoError(t, fs.Remove(listFiles(t, fs, "/disk0", ".pack")[0]))
	require.NoError(t, fs.RemoveAll(fs.PathJoin("/disk0", indexName)))
	require.NotZero(t, openStore(t, makeConfig(fs)).CountLosses())
}

func TestIndexFromBeforeTheLastStopIsALoss(t *testing.T) {
	t.Parallel()
	fs, indexPath := vfs.NewMem(), "/disk0/"+indexName
	require.NoError(t, openStore(t, makeConfig(fs)).Close())
	_, err := vfs.Clone(fs, fs, indexPath, "/saved")
	require.NoError(t, err)
	store := openStore(t, makeConfig(fs))
	putBlocks(t, store, makeBlocks(0, 8), 1)
	require.Zero(t, store.CountLosses())
	require.NoError(t, errors.Join(store.Close(), fs.RemoveAll(indexPath), fs.Rename("/saved", indexPath)))
	store = openStore(t, makeConfig(fs))
	require.NotZero(t, store.CountLosses(), "older index")
	require.NoError(t, errors.Join(store.Close(), fs.RemoveAll(indexPath), fs.Remove("/disk0/"+labelName)))
	require.NotZero(t, openStore(t, makeConfig(fs)).CountLosses(), "neither index nor label")
}
