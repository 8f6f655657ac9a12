package blockstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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

// failReads makes the reads of the first sector of each file with suffix fail with EIO.
func (i *faultInjector) failReads(suffix string) {
	i.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, suffix) && operation.Offset < sectorSize {
			return unix.EIO
		}
		return nil
	})
}

// TestBurstOfErrorsLosesNothing fails a burst of file operations, from each position of a
// recovery after a crash, reads, stamp raises, a scrub and a compaction.
func TestBurstOfErrorsLosesNothing(t *testing.T) {
	image, blocks := vfs.NewCrashableMem(), makeBlocks(0, 12)
	store := openStore(t, makeConfig(image, "/disk1"))
	putBlocks(t, store, blocks[:6], 1)
	require.NoError(t, store.Close())
	putBlocks(t, openStore(t, makeConfig(image, "/disk1")), blocks[6:], 1)
	image = image.CrashClone(vfs.CrashCloneCfg{})
	garbage, retained := slices.Concat(blocks[:1], blocks[11:]), blocks[1:11]

	runTrial := func(t *testing.T, cause error, first, count int64) (isReached bool) {
		var injector faultInjector
		var operationCount atomic.Int64
		injector.setFunction(func(operation errorfs.Op) error {
			// A readable label makes an I/O error look like a bad sector.
			isExempt := operation.Kind == errorfs.OpFileClose || count%2 == 0 && strings.HasSuffix(operation.Path, labelName)
			if index := operationCount.Add(1); index >= first && index < first+count && !isExempt {
				return cause
			}
			return nil
		})
		description := fmt.Sprintf("%d operations from %d", count, first)
		config := makeConfig(injector.wrapFS(image.CrashClone(vfs.CrashCloneCfg{})), "/disk1")
		store, err := Open(config)
		for err != nil {
			store, err = Open(config)
		}
		defer func() { require.NoError(t, store.Close()) }()
		// These calls may fail.
		for _, b := range retained {
			_, err := getBlock(store, b.Hash)
			require.NotErrorIs(t, err, ErrNotFound, description)
		}
		_, _ = store.RaiseStamps(t.Context(), makeEntries(retained, 2))
		_, _ = store.Scrub(t.Context())
		_, _ = store.DropIfStampAtMost(makeEntries(garbage, 2))
		_ = rewriteAllGarbage(t.Context(), store)
		injector.setFunction(nil)
		time.Sleep(time.Minute)
		require.NoError(t, rewriteAllGarbage(t.Context(), store), description)
		require.NoError(t, checkBlocks(store, retained, 1), description)
		requireConsistentCounters(t, store)
		return operationCount.Load() >= first
	}
	for _, cause := range []unix.Errno{unix.EIO, unix.ENOSPC, unix.EMFILE, unix.ENOMEM, unix.EACCES} {
		t.Run(unix.ErrnoName(cause), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(1, uint64(cause)))
				for first := int64(1); runTrial(t, cause, first, 1+random.Int64N(20)); {
					first++
				}
			})
		})
	}
}

func TestUnreadableCopyIsDiscardedOnlyAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var injector faultInjector
		store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeBlocks(0, 8)
		putBlocks(t, store, blocks, 1)
		dropBlocks(t, store, blocks[7:], 1)
		injector.failReads(".pack")
		for range 2 {
			_, err := store.Scrub(t.Context())
			require.NoError(t, errors.Join(err, rewriteAllGarbage(t.Context(), store)))
			require.ErrorIs(t, checkBlocks(store, blocks[:1], 1), ErrUnavailable)
			require.Contains(t, store.ListUnreadable(), blocks[0].Hash)
			require.ErrorIs(t, store.EraseGarbage(t.Context()), errCopyUnreadable)
			time.Sleep(unreadableTimeout - time.Second)
		}
		injector.setFunction(nil)
		require.NoError(t, checkBlocks(store, blocks[:7], 1))

		injector.failReads(".pack")
		require.ErrorIs(t, store.Verify(blocks[0].Hash), ErrNotFound)
		require.NotContains(t, store.ListUnreadable(), blocks[0].Hash)
		require.NoError(t, store.EraseGarbage(t.Context()))
	})
}

func TestIndexIsRebuiltOnlyAfterLastingErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var injector faultInjector
		fs := vfs.NewMem()
		store, blocks := openStore(t, makeConfig(injector.wrapFS(fs))), makeBlocks(0, 8)
		putBlocks(t, store, blocks, 1)
		require.NoError(t, store.engine.checkpoints.writeCheckpoint(t.Context().Err))
		segment := listFiles(t, fs, "/disk0/index", ".segment")[0]
		failReadsFor := func(duration time.Duration) (segments []string) {
			injector.failReads(segment)
			require.ErrorIs(t, checkBlocks(store, blocks, 1), ErrUnavailable)
			time.Sleep(duration)
			injector.setFunction(nil)
			require.Empty(t, listMissing(t, store, blocks, 1))
			return listFiles(t, fs, "/disk0/index", ".segment")
		}
		require.Contains(t, failReadsFor(indexErrorTimeout/2), segment)
		require.NotContains(t, failReadsFor(2*indexErrorTimeout), segment)
	})
}
