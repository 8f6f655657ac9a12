package blockstore

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBadSectorInTheLabelCostsNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSectorBad atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, labelName) {
				isSectorBad.Store(false)
			} else if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, labelName) && isSectorBad.Load() {
				return unix.EIO
			}
			return nil
		}))
		store, blocks := openStore(t, makeConfig(fs)), makeBlocks(0, 8)
		putBlocks(t, store, blocks, 7)
		isSectorBad.Store(true)
		time.Sleep(4 * diskCheckInterval)
		require.NoError(t, checkBlocks(store, blocks, 7))
		require.True(t, store.NeedsScrub())
		require.EqualValues(t, 1, store.GetUsage().Disks[0].CorruptCount)
		label, err := store.listDisks()[0].readHeaderFile(labelName)
		require.NoError(t, err)
		require.EqualValues(t, 7, label.highestStamp)

		require.NoError(t, store.Close())
		isSectorBad.Store(true)
		require.NoError(t, checkBlocks(openStore(t, makeConfig(fs)), blocks, 7))
	})
}
