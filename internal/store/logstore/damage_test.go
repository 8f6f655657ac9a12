package logstore

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const replacementTimeout = 10 * time.Second

func (s testStore) requireRunAfterRestart(expected Run) {
	require.NoError(s.t, s.Close())
	config := s.config
	config.Boot++
	require.Equal(s.t, SealState{Runs: []Run{expected}, Integrity: IntegrityUnknown}, openWithConfig(s.t, config).sealAndVerify(testSegment))
}

func TestDeletedFilesAreReplacedWithoutScrub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 3, 100)
		synctest.Wait()
		names, err := disk.List(testDirectory)
		require.NoError(t, err)
		for _, name := range names {
			require.NoError(t, disk.Remove(disk.PathJoin(testDirectory, name)))
		}
		time.Sleep(replacementTimeout)
		store.appendRange(testSegment, 3, 5, 100)
		store.requireRunAfterRestart(Run{1, 5, 5})
	})
}

func TestScrubFindsReplacedOrTruncatedFile(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"replaced": func(path string) error {
			return fileio.ReplaceFile(vfs.Default, path, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store := openWithConfig(t, Config{Directory: directory, Boot: firstBoot}, testSegment)
			store.appendRange(testSegment, 1, 3, 100)
			path := filepath.Join(directory, filepath.Base(firstFilePath))
			require.NoError(t, damageFile(path))
			require.NoError(t, store.Scrub(t.Context()))
			if name == "truncated" {
				require.Equal(t, SealState{Integrity: IntegrityLost}, store.sealAndVerify(testSegment))
				require.True(t, store.HasDamagedSegment())
			} else {
				require.Equal(t, SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityComplete}, store.sealAndVerify(testSegment))
				require.NoFileExists(t, path)
			}
			store.Trim(testSegment, 2)
			require.NoError(t, store.Scrub(t.Context()))
			require.NoFileExists(t, path)
		})
	}
}

func TestUnreadableBatchIsNoCopyButOutlastsTheError(t *testing.T) {
	for _, finder := range []string{"scrub", "read"} {
		synctest.Test(t, func(t *testing.T) {
			disk, isFailing := failReads(vfs.NewMem(), firstFilePath)
			isFailing.Store(false)
			store := openStore(t, disk, firstBoot, testSegment)
			store.appendRange(testSegment, 1, 3, 100)
			isFailing.Store(true)
			if finder == "scrub" {
				require.NoError(t, store.Scrub(t.Context()))
			} else {
				_, err := store.ReadBatches(testSegment, 1, 2, 1)
				require.ErrorIs(t, err, unix.ENODATA)
			}
			time.Sleep(replacementTimeout)
			require.True(t, store.HasDamagedFile(), finder)
			state, err := store.Seal(t.Context(), testSegment, firstBoot)
			require.NoError(t, err)
			require.Equal(t, SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityComplete}, state, "an I/O error is no loss")
			isFailing.Store(false)
			time.Sleep(replacementTimeout)
			require.False(t, store.HasDamagedFile() || store.HasDamagedSegment(), finder)
			store.requireRunAfterRestart(Run{1, 3, 3})
		})
	}
}

func TestScrubReplacesUnreadableSpareFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, isFailing := failReads(vfs.NewMem(), testDirectory+"/"+formatFileName(2))
		isFailing.Store(false)
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 3, 100)
		synctest.Wait()
		isFailing.Store(true)
		require.NoError(t, store.Scrub(t.Context()))
		store.requireRunAfterRestart(Run{1, 3, 3})
	})
}

func TestCorruptionFoundByReadIsRemovedFromItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 4, 100)
		flipBit(t, disk, newBatch(1, 100).Body, 0)
		_, err := store.ReadBatches(testSegment, 1, 2, 1)
		require.ErrorIs(t, err, ErrCorrupt)
		store.Trim(testSegment, 1)
		time.Sleep(replacementTimeout)
		store.requireRunAfterRestart(Run{2, 4, 4})
	})
}

func TestDeletedDirectoryIsCreatedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 3, 100)
		synctest.Wait()
		require.NoError(t, disk.RemoveAll(testDirectory))
		time.Sleep(2 * replacementTimeout)
		require.False(t, store.HasDamagedFile())
		store.requireRunAfterRestart(Run{1, 3, 3})
	})
}

func TestStalledDiskIsReportedAndLosesNothing(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"idle": errorfs.OpFileRead, "read": errorfs.OpFileReadAt, "commit": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isStalled atomic.Bool
				resumed := make(chan struct{})
				store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == kind && isStalled.Load() {
						<-resumed
					}
					return nil
				})), firstBoot, testSegment)
				store.appendRange(testSegment, 1, 3, 100)
				synctest.Wait()
				isStalled.Store(true)
				result := make(chan error, 1)
				go func() {
					_, err := store.ReadBatches(testSegment, 1, 2, 1)
					result <- errors.Join(err, store.appendBatch(testSegment, newBatch(3, 100)))
				}()
				time.Sleep(time.Minute)
				stallError := store.GetFailure()
				close(resumed)
				require.ErrorContains(t, stallError, testDirectory)
				require.NoError(t, <-result)
				synctest.Wait()
				require.NoError(t, store.GetFailure())
				require.False(t, store.HasDamagedFile())
				store.requireRunAfterRestart(Run{1, 4, 4})
			})
		})
	}
}

func TestFailingCommitsAreReportedUntilTheDiskRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return unix.EROFS
			}
			return nil
		})), firstBoot, testSegment)
		store.appendRange(testSegment, 1, 3, 100)
		isFailing.Store(true)
		require.Error(t, store.appendBatch(testSegment, newBatch(3, 100)))
		time.Sleep(time.Minute)
		failure := store.GetFailure()
		isFailing.Store(false)
		require.ErrorIs(t, failure, unix.EROFS)
		time.Sleep(replacementTimeout)
		require.NoError(t, store.GetFailure())
		store.requireRunAfterRestart(Run{1, 3, 3})
	})
}

func TestScrubAndErasureReportHungReadsInsteadOfWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		endTime := time.Now().Add(time.Hour)
		store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isStalled.Load() {
				time.Sleep(time.Until(endTime))
			}
			return nil
		})), firstBoot, testSegment)
		store.appendRange(testSegment, 1, 3, 100)
		isStalled.Store(true)
		require.ErrorContains(t, store.Scrub(t.Context()), "has not completed")
		require.ErrorContains(t, store.EraseDiscarded(t.Context()), "has not completed")
		time.Sleep(time.Hour)
		require.NoError(t, errors.Join(store.Scrub(t.Context()), store.EraseDiscarded(t.Context())))
		store.requireRunAfterRestart(Run{1, 3, 3})
	})
}

func TestAppendToADeletedFileIsCopiedOrReportedAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 3, 100)
		synctest.Wait()
		require.NoError(t, store.directory.removeDurably(formatFileName(1)))
		store.appendRange(testSegment, 3, 4, 100)
		require.Equal(t, IntegrityLost, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), firstBoot+1).getIntegrity(firstBoot))
		time.Sleep(fileCheckInterval)
		synctest.Wait()
		expected := SealState{Runs: []Run{{1, 4, 4}}, Integrity: IntegrityUnknown}
		require.Equal(t, expected, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), firstBoot+1).sealAndVerify(testSegment))
	})
}

func TestAppendsDoNotHideATruncation(t *testing.T) {
	for name, end := range map[string]id.Sequence{"first pages": 3, "last pages": MinFileSize/pageSize - 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const bodySize = sectorsPerPage*payloadSize - entryHeaderSize
			directory := t.TempDir()
			store := openWithConfig(t, Config{Directory: directory, Boot: firstBoot}, testSegment)
			store.appendRange(testSegment, 1, end, bodySize)
			require.NoError(t, os.Truncate(filepath.Join(directory, formatFileName(1)), 0))
			for sequence := end; sequence < end+3; sequence++ {
				_ = store.appendBatch(testSegment, newBatch(sequence, bodySize)) // It fails if the monitor finds the loss meanwhile.
			}
			require.Eventually(t, store.HasDamagedSegment, time.Minute, time.Millisecond)
		})
	}
}
