package blockstore

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
)

func TestStalledDiskMakesTheStoreUnavailableAndLosesNothing(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"reads": errorfs.OpFileReadAt, "syncs": errorfs.OpFileSync} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var injector faultInjector
				store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()), "/disk1")), makeBlocks(0, 16)
				putBlocks(t, store, blocks, 1)
				endTime := time.Now().Add(2 * unreadableTimeout)
				injector.setFunction(func(operation errorfs.Op) error {
					if operation.Kind == kind && strings.HasPrefix(operation.Path, "/disk1") {
						time.Sleep(time.Until(endTime))
					}
					return nil
				})
				time.Sleep(time.Minute)
				isAvailable, changed := store.GetAvailability()
				require.False(t, isAvailable)
				require.Contains(t, store.GetUsage().Failure, "/disk1")

				<-changed
				isAvailable, _ = store.GetAvailability()
				require.True(t, isAvailable)
				require.Zero(t, store.CountLosses())
				require.NoError(t, checkBlocks(store, blocks, 1))
			})
		})
	}
}

func TestIdleStoreReportsTheLossOfADisk(t *testing.T) {
	for name, loseDisk := range map[string]func(*testing.T, vfs.FS, *faultInjector){
		"deleted directory": func(t *testing.T, fs vfs.FS, _ *faultInjector) { require.NoError(t, fs.RemoveAll("/disk1")) },
		"deleted pack": func(t *testing.T, fs vfs.FS, _ *faultInjector) {
			require.NoError(t, fs.Remove(listFiles(t, fs, "/disk1", ".pack")[0]))
		},
		"truncated pack": func(t *testing.T, fs vfs.FS, _ *faultInjector) {
			file, err := fs.Create(listFiles(t, fs, "/disk1", ".pack")[0], vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		},
		"read errors": func(_ *testing.T, _ vfs.FS, injector *faultInjector) { injector.failReads("/disk1/" + labelName) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var injector faultInjector
				fs := vfs.NewMem()
				store, blocks := openStore(t, makeConfig(injector.wrapFS(fs), "/disk1")), makeBlocks(0, 16)
				putBlocks(t, store, blocks, 1)
				loseDisk(t, fs, &injector)
				time.Sleep(time.Minute)
				require.NotZero(t, store.CountLosses())
				summary, err := store.Summarize(AllHashes)
				require.NoError(t, err)
				require.Less(t, int(summary.Count), len(blocks))
			})
		})
	}
}

func TestScrubListsTheCopiesInALongRangeOfBadSectors(t *testing.T) {
	var injector faultInjector
	config := makeConfig(injector.wrapFS(vfs.NewMem()))
	config.PackBytes = 4 << 20
	store, blocks := openStore(t, config), makeBlocks(0, 500)
	putBlocks(t, store, blocks, 1)
	path := listFiles(t, config.FS, "/disk0", ".pack")[0]
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && operation.Offset < 2*scanChunkSize {
			return unix.EIO
		}
		return nil
	})
	_, err := store.Scrub(t.Context())
	require.NoError(t, err)
	unreadable := store.ListUnreadable()
	require.NotEmpty(t, unreadable)
	for _, b := range blocks {
		if store.Verify(b.Hash) != nil {
			require.Contains(t, unreadable, b.Hash)
		}
	}
	putBlocks(t, store, blocks, 1)
	require.NoError(t, checkBlocks(store, blocks, 1))
}

func TestDiskIsReadmittedAfterEveryPassingError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var injector faultInjector
		store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()), "/disk1")), makeBlocks(0, 16)
		putBlocks(t, store, blocks, 1)
		for range 12 {
			injector.failReads("/disk1/" + labelName)
			_, err := store.Scrub(t.Context())
			require.ErrorIs(t, err, ErrUnavailable)
			time.Sleep(3 * time.Second)
			injector.setFunction(nil)
			require.Empty(t, listMissing(t, store, blocks, 1))
		}
	})
}

func TestReadOnlyDiskDoesNotStopTheCompactionOfOthers(t *testing.T) {
	var injector faultInjector
	fs := vfs.NewMem()
	store, blocks := openStore(t, makeConfig(injector.wrapFS(fs), "/disk1")), makeBlocks(0, 400)
	putBlocks(t, store, blocks, 1)
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(operation.Path, "/disk1") {
			return unix.EROFS
		}
		return nil
	})
	dropBlocks(t, store, blocks, 1)
	require.ErrorIs(t, rewriteAllGarbage(t.Context(), store), unix.EROFS)
	require.Zero(t, getPackFileBytes(t, fs, "/disk0"))
}

func TestHungPackReadMakesTheStoreUnavailable(t *testing.T) {
	for name, read := range map[string]func(*Store, block.Hash){
		"get": func(store *Store, hash block.Hash) {
			store.StartGetMany([]block.Hash{hash}, func([]block.Encoded, error) {})
		},
		"verify": func(store *Store, hash block.Hash) { _ = store.Verify(hash) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var injector faultInjector
				store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeBlocks(0, 16)
				putBlocks(t, store, blocks, 1)
				endTime := time.Now().Add(2 * time.Minute)
				injector.setFunction(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".pack") {
						time.Sleep(time.Until(endTime))
					}
					return nil
				})
				go read(store, blocks[0].Hash)
				time.Sleep(time.Minute)
				wasAvailable, _ := store.GetAvailability()
				time.Sleep(2 * time.Minute)
				isAvailable, _ := store.GetAvailability()
				require.False(t, wasAvailable)
				require.True(t, isAvailable)
				require.Zero(t, store.CountLosses())
			})
		})
	}
}

func TestPutNoticesTheTruncationOfTheActivePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		store := openStore(t, makeConfig(fs))
		putBlocks(t, store, makeBlocks(0, 1), 1)
		file, err := fs.Create(listFiles(t, fs, "/disk0", ".pack")[0], vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		_ = store.Put(t.Context(), makeBlocks(1, 1), 1, PutOptions{}) // It may fail, or use another pack.
		time.Sleep(diskCheckInterval / 2)
		require.NotZero(t, store.CountLosses())
	})
}

func TestReadmissionOfADiskCountsAsALoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var injector faultInjector
		store := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()), "/disk1"))
		putBlocks(t, store, makeBlocks(0, 16), 1)
		injector.failReads("/disk1/" + labelName)
		time.Sleep(time.Minute)
		require.True(t, store.HasSkippedData())
		lossCount := store.CountLosses()

		injector.setFunction(nil)
		time.Sleep(time.Minute)
		require.False(t, store.HasSkippedData())
		require.Greater(t, store.CountLosses(), lossCount, "handoffs must scan the blocks of /disk1 again")
	})
}
