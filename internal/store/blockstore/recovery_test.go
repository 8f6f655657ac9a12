package blockstore

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEmptiedOrRemovedDiskDoesNotLowerStamps(t *testing.T) {
	for name, directories := range map[string][]string{"emptied": {"/disk1"}, "removed": nil} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			store, blocks := openStore(t, makeConfig(fs, "/disk1")), makeBlocks(0, 8)
			putBlocks(t, store, blocks, 1)
			store.engine.appenders.sealPacks(store.engine.packs.listPacks())
			putBlocks(t, store, blocks, 7)
			require.Len(t, listFiles(t, fs, "/disk1", ".pack"), 1)
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, fs.RemoveAll("/disk1"))
			require.NoError(t, checkBlocks(openStore(t, makeConfig(fs, directories...)), blocks, 7))
		})
	}
}

func TestCorruptLabelIsRepairedBeforeLaterRebuild(t *testing.T) {
	fs := vfs.NewMem()
	store, blocks := openStore(t, makeConfig(fs)), makeBlocks(0, 8)
	putBlocks(t, store, blocks, 1)
	store.engine.appenders.sealPacks(store.engine.packs.listPacks())
	putBlocks(t, store, blocks, 7)
	require.NoError(t, rewriteAllGarbage(t.Context(), store)) // Removes the pack of stamp records.
	require.NoError(t, store.Close())
	flipBit(t, fs, "/disk0/"+labelName, 12)
	require.NoError(t, openStore(t, makeConfig(fs)).Close())
	require.NoError(t, fs.RemoveAll("/disk0/"+indexName))
	require.NoError(t, checkBlocks(openStore(t, makeConfig(fs)), blocks, 7))
}

func TestStoreOpensOnFullDisk(t *testing.T) {
	fs, blocks := vfs.NewCrashableMem(), makeBlocks(0, 40)
	putBlocks(t, openStore(t, makeConfig(fs)), blocks, 1)
	var injector faultInjector
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return unix.ENOSPC
		}
		return nil
	})
	defer injector.setFunction(nil)
	require.NoError(t, checkBlocks(openStore(t, makeConfig(injector.wrapFS(fs.CrashClone(vfs.CrashCloneCfg{})))), blocks, 1))
}

func TestCompactionKeepsBlocksWhenReadsLackMemory(t *testing.T) {
	var injector faultInjector
	fs := vfs.NewMem()
	store, blocks := openStore(t, makeConfig(injector.wrapFS(fs))), makeBlocks(0, 8)
	putBlocks(t, store, blocks, 1)
	dropBlocks(t, store, blocks[:1], 1)
	path := listFiles(t, fs, "/disk0", ".pack")[0]
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == path {
			return unix.ENOMEM
		}
		return nil
	})
	err := rewriteAllGarbage(t.Context(), store)
	injector.setFunction(nil)
	require.Zero(t, len(listMissing(t, store, blocks[1:], 1)))
	require.ErrorIs(t, err, unix.ENOMEM)
}

func TestStampRecordOnAnotherDiskIsReplayedAfterItsBlock(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, blocks := openStore(t, makeConfig(fs, "/disk1")), makeBlocks(0, 16)
	putBlocks(t, store, blocks, 1)
	putBlocks(t, store, blocks[8:], 7)
	require.NoError(t, checkBlocks(openStore(t, makeConfig(fs.CrashClone(vfs.CrashCloneCfg{}), "/disk1")), blocks[8:], 7))
}

func TestInterruptedRebuildStillRaisesStamps(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, blocks := openStore(t, makeConfig(fs)), makeBlocks(0, 100)
	putBlocks(t, store, blocks, 1)
	store.engine.appenders.sealPacks(store.engine.packs.listPacks())
	putBlocks(t, store, blocks, 7)
	require.NoError(t, errors.Join(rewriteAllGarbage(t.Context(), store), store.Close(), fs.RemoveAll("/disk0/"+indexName)))

	var injector faultInjector
	images := make(chan *vfs.MemFS, 1000)
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename {
			images <- fs.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})
	config := makeConfig(injector.wrapFS(fs))
	config.CheckpointChangeCount = 1
	require.NoError(t, openStore(t, config).Close())
	require.Greater(t, len(images), 3)
	for close(images); len(images) > 0; {
		recovered := openStore(t, makeConfig(<-images))
		require.NoError(t, checkBlocks(recovered, blocks, 7))
		requireConsistentCounters(t, recovered)
	}
}

func TestFailingCheckpointsBoundUnflushedChanges(t *testing.T) {
	var injector faultInjector
	config := makeConfig(injector.wrapFS(vfs.NewMem()))
	config.CheckpointChangeCount = 8
	store, blocks := openStore(t, config), makeBlocks(0, 8*maxUnflushedCheckpoints+1)
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, indexName) {
			return unix.ENOSPC
		}
		return nil
	})
	putBlocks(t, store, blocks[1:], 1)
	require.ErrorIs(t, store.Put(t.Context(), blocks[:1], 1, PutOptions{}), ErrFull)
	injector.setFunction(nil)
	putBlocks(t, store, blocks[:1], 1)
	require.NoError(t, checkBlocks(store, blocks, 1))
}

func TestStartOpensPacksConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packCount = 2 * maxConcurrentPackOpens
		fs, blocks := vfs.NewMem(), makeBlocks(0, packCount)
		store := openStore(t, makeConfig(fs))
		for index := range blocks {
			putBlocks(t, store, blocks[index:][:1], 1)
			store.engine.appenders.sealPacks(store.engine.packs.listPacks())
		}
		require.NoError(t, store.Close())
		require.Len(t, listFiles(t, fs, "/disk0", ".pack"), packCount)
		var injector faultInjector
		injector.setFunction(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".pack") {
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		startTime := time.Now()
		store = openStore(t, makeConfig(injector.wrapFS(fs)))
		require.Equal(t, 2*time.Millisecond, time.Since(startTime))
		require.NoError(t, checkBlocks(store, blocks, 1))
	})
}
