package logstore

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

const firstFilePath = testDirectory + "/00000001" + fileSuffix

// createUsedDisk returns a disk with spare files, and sequences 1 and 2 of testSegment in firstFilePath.
func createUsedDisk(t *testing.T) vfs.FS {
	disk := vfs.NewMem()
	store := openStore(t, disk, firstBoot, testSegment)
	store.appendRange(testSegment, 1, 3, 100)
	synctest.Wait()
	require.NoError(t, store.Close())
	return disk
}

func failFirstFileReads(disk vfs.FS, failure error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, firstFilePath) {
			return failure
		}
		return nil
	}))
}

func TestUnreadableFileCountsAsOneLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		_, err := Open(Config{FS: failFirstFileReads(disk, unix.ENOMEM), Directory: testDirectory, Boot: firstBoot + 1})
		require.ErrorIs(t, err, unix.ENOMEM)

		store := openStore(t, failFirstFileReads(disk, unix.EIO), firstBoot+1, otherSegment)
		require.Equal(t, SealState{Integrity: IntegrityLost}, store.sealAndVerify(testSegment))
		require.NoError(t, store.Close())

		store = openStore(t, failFirstFileReads(disk, unix.EIO), firstBoot+2)
		require.Equal(t, IntegrityUnknown, store.history.getIntegrity(firstBoot+1))
		require.NoError(t, store.Close())

		require.Equal(t, []Run{{1, 3, 3}}, openStore(t, disk, firstBoot+3).sealAndVerify(testSegment).Runs)
	})
}

func TestPassingErrorAtAnyStepOfAStartLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, cause := range []error{unix.EIO, unix.ENOSPC, unix.EMFILE, unix.ENOMEM, unix.EACCES} {
			for first, isReached := int64(1), true; isReached; first++ {
				var operationCount atomic.Int64
				disk := createUsedDisk(t)
				failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
					if index := operationCount.Add(1); index >= first && index < first+3 {
						return cause
					}
					return nil
				}))
				if store, err := Open(Config{FS: failing, Directory: testDirectory, Boot: firstBoot + 1}); err == nil {
					time.Sleep(time.Minute)
					require.NoError(t, store.Close())
				}
				store := openStore(t, disk, firstBoot+2)
				require.Equal(t, SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityUnknown}, store.sealAndVerify(testSegment), "%v at %d", cause, first)
				require.NoError(t, store.Close())
				require.NoError(t, disk.RemoveAll(testDirectory))
				isReached = operationCount.Load() >= first
			}
		}
	})
}

func TestFileThatFailsAgainAfterItWasReadableCountsAsAnotherLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		require.NoError(t, openStore(t, failFirstFileReads(disk, unix.EIO), firstBoot+1).Close())
		require.NoError(t, openStore(t, disk, firstBoot+2).Close())
		store := openStore(t, failFirstFileReads(disk, unix.EIO), firstBoot+3)
		require.Equal(t, IntegrityLost, store.history.getIntegrity(firstBoot+2))
	})
}

func TestTruncatedFileCountsAsOneLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		file, err := disk.Create(firstFilePath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, MinFileSize+pageSize))
		require.NoError(t, err)
		require.NoError(t, file.Close())

		store := openStore(t, disk, firstBoot+1)
		require.Equal(t, IntegrityLost, store.sealAndVerify(testSegment).Integrity)
		synctest.Wait()
		require.NoError(t, store.Close())
		require.Equal(t, IntegrityUnknown, openStore(t, disk, firstBoot+2).history.getIntegrity(firstBoot+1))
	})
}

func TestCorruptionInDroppedSegmentIsNoLossAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, disk, firstBoot, testSegment, otherSegment)
		store.appendRange(testSegment, 1, 5, MaxBodySize)
		synctest.Wait()
		flipBit(t, disk, newBatch(1, 100).Body, 0)
		_, err := store.ReadBatches(testSegment, 1, 2, 1)
		require.ErrorIs(t, err, ErrCorrupt)
		store.DropSegment(SegmentInfo{ID: testSegment, IsUsed: true})
		synctest.Wait()
		require.NoError(t, store.Close())
		require.Equal(t, IntegrityUnknown, openStore(t, disk, firstBoot+1).sealAndVerify(otherSegment).Integrity)
	})
}

func TestStoreOpensOnFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasSpace atomic.Bool
		disk := errorfs.Wrap(createUsedDisk(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRemove && strings.HasSuffix(operation.Path, fileSuffix) {
				hasSpace.Store(true)
			}
			if operation.Kind == errorfs.OpFileWrite && !hasSpace.Load() {
				return unix.ENOSPC
			}
			return nil
		}))
		expected := SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityUnknown}
		require.Equal(t, expected, openStore(t, disk, firstBoot+1).sealAndVerify(testSegment))
	})
}

// After a failed sync, the page cache has clean pages that are not on the disk.
func TestLoadReadsBufferedFilesFromDisk(t *testing.T) {
	config := Config{Directory: t.TempDir(), Boot: firstBoot, BufferedIO: true}
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(config.Directory, &fileSystem))
	if fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("needs TMPDIR on ext4 or XFS")
	}
	store := openWithConfig(t, config, testSegment)
	require.NoError(t, store.Close())
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	openWithConfig(t, config)
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.GreaterOrEqual(t, (after.Inblock-before.Inblock)*512, int64(MinFileSize))
}
