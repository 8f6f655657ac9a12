package logstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
)

func TestBadSectorFailsOnlyItsOwnBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _ := addBadSector(vfs.NewMem(), newBatch(3, 100).Body)
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 5, 100)
		batches, err := store.ReadBatches(testSegment, 1, 5, readWindowSize)
		require.NoError(t, err)
		require.Len(t, batches, 2)
		_, err = store.ReadBatches(testSegment, 3, 5, readWindowSize)
		require.ErrorIs(t, err, unix.ENODATA)
		batches, err = store.ReadBatches(testSegment, 4, 5, readWindowSize)
		require.NoError(t, err)
		require.Len(t, batches, 1)
	})
}

func TestUnreadableFileIsALossUntilItProvesTheOpposite(t *testing.T) {
	for _, prefix := range []string{firstFilePath, testDirectory + "/" + filePrefix + "00000002", getSuperblockPath(0)} {
		for _, expected := range []SealState{intactState, zeroedState} {
			for restartCount := range id.Boot(3) {
				synctest.Test(t, func(t *testing.T) {
					disk := createUsedDisk(t)
					if expected.Integrity == IntegrityLost {
						zeroLastGroup(t, disk)
					}
					failing, isFailing := failReads(disk, firstFilePath, prefix)
					full, _ := limitSpace(failing)
					store := openStore(t, full, firstBoot+1)
					time.Sleep(time.Minute)
					require.Equal(t, SealState{Integrity: IntegrityLost}, store.sealAndVerify(testSegment))
					for index := range restartCount {
						require.NoError(t, store.Close())
						isFailing.Store(index < restartCount-1)
						startTime := time.Now()
						store = openStore(t, failing, firstBoot+2+index, otherSegment)
						require.Less(t, time.Since(startTime), mediaErrorTimeout, "only one start waits for a file")
					}
					isFailing.Store(false)
					time.Sleep(time.Minute)
					require.Equal(t, expected, store.sealAndVerify(testSegment), "%s, %d restarts", prefix, restartCount)
					require.NoError(t, store.Close())
					require.Equal(t, expected, openStore(t, disk, firstBoot+9).sealAndVerify(testSegment))
				})
			}
		}
	}
}

func TestUnreadableFileDoesNotAffectLaterBoots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _ := failReads(createUsedDisk(t), firstFilePath)
		require.NoError(t, openStore(t, disk, firstBoot+1, otherSegment).Close())
		require.Equal(t, IntegrityUnknown, openStore(t, disk, firstBoot+2).getIntegrity(firstBoot+1))
	})
}

func TestStoreAnswersNothingUntilItHasReadTheSuperblock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		failing, isFailing := failReads(disk, testDirectory)
		require.NoError(t, openStore(t, failing, firstBoot+1).Close())
		store := openStore(t, failing, firstBoot+2)
		time.Sleep(2 * badSectorTimeout)
		_, sealErr := store.Seal(t.Context(), testSegment, firstBoot)
		_, readErr := store.ReadBatches(testSegment, 1, 2, 1)
		_, summaryErr := store.ReadSummaries(testSegment, 1, 2, 1)
		for _, err := range []error{
			sealErr, readErr, summaryErr, store.GetFailure(), store.EraseDiscarded(t.Context()), store.Scrub(t.Context()), store.CheckUnreadableFiles(),
			store.OpenSegment(t.Context(), testVolume, otherSegment), store.CopyBatches(t.Context(), testVolume, otherSegment, []Batch{newBatch(1, 1)}),
		} {
			require.ErrorContains(t, err, "repair the disk")
		}
		isFailing.Store(false)
		time.Sleep(replacementTimeout)
		require.NoError(t, store.GetFailure())
		require.NoError(t, store.OpenSegment(t.Context(), testVolume, otherSegment))
		store.requireRunAfterRestart(Run{1, 3, 3})
	})
}

func TestBadSectorsInBothSuperblockCopiesBecomeALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failing, _ := failReads(createUsedDisk(t), getSuperblockPath(0), getSuperblockPath(1))
		store := openStore(t, failing, firstBoot+1)
		time.Sleep(badSectorTimeout - replacementTimeout)
		require.Error(t, store.GetFailure())
		time.Sleep(2 * replacementTimeout)
		require.Equal(t, SealState{Runs: intactState.Runs, Integrity: IntegrityLost}, store.sealAndVerify(testSegment))
		require.NoError(t, store.OpenSegment(t.Context(), testVolume, otherSegment))
	})
}

func TestFileWithABadSectorIsKeptUntilItIsReadOrDeleted(t *testing.T) {
	partial := SealState{Runs: []Run{{2, 3, 3}}, Integrity: IntegrityLost}
	for outcome, expected := range map[string]SealState{"readable": intactState, "zeroed": partial, "deleted": partial} {
		synctest.Test(t, func(t *testing.T) {
			memory := createUsedDisk(t)
			disk, isFailing := addBadSector(memory, newBatch(1, 100).Body)
			var store testStore
			for index := range id.Boot(2) {
				if index > 0 {
					require.NoError(t, store.Close())
				}
				store = openStore(t, disk, firstBoot+1+index)
				require.Equal(t, partial, store.sealAndVerify(testSegment))
				time.Sleep(time.Minute)
				require.False(t, store.HasDamagedFile())
				require.NoError(t, store.Scrub(t.Context()))
				require.ErrorContains(t, store.EraseDiscarded(t.Context()), "was not erased")
			}
			switch outcome {
			case "readable":
				isFailing.Store(false)
			case "zeroed":
				overwriteFile(t, memory, firstFilePath, 2*pageSize, make([]byte, sectorSize))
			default:
				require.NoError(t, memory.Remove(firstFilePath))
			}
			time.Sleep(replacementTimeout)
			require.NoError(t, store.EraseDiscarded(t.Context()))
			require.NotContains(t, listPaths(t, memory, fileSuffix), firstFilePath)
			require.Equal(t, expected, store.sealAndVerify(testSegment), outcome)
			require.Equal(t, expected, openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}), firstBoot+3).sealAndVerify(testSegment), outcome)
		})
	}
}

func TestBadSectorAfterTheEndIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := createUsedDisk(t)
		disk, _ := addBadSector(memory, readFile(t, memory, firstFilePath)[9*pageSize:][:sectorSize])
		store := openStore(t, disk, firstBoot+1)
		require.Equal(t, intactState, store.sealAndVerify(testSegment))
		time.Sleep(replacementTimeout)
		require.NotContains(t, listPaths(t, memory, fileSuffix), firstFilePath)
		store.requireRunAfterRestart(Run{1, 3, 3})
	})
}

func TestStartLoadsTheBatchesAroundDamage(t *testing.T) {
	// Page 1 has the entry of OpenSegment, and page n+1 has sequence n.
	for page, expected := range map[int]SealState{
		0: {Runs: []Run{{1, 5, 5}}, Integrity: IntegrityUnknown},
		1: {Runs: []Run{{1, 5, 5}}},
		2: {Runs: []Run{{2, 5, 5}}},
		4: {Runs: []Run{{1, 3, 3}, {4, 5, 5}}},
		5: {Runs: []Run{{1, 4, 4}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			openStore(t, disk, firstBoot, testSegment).appendRange(testSegment, 1, 5, 100)
			synctest.Wait()
			zeroed := disk.CrashClone(vfs.CrashCloneCfg{})
			overwriteFile(t, zeroed, firstFilePath, page*pageSize, make([]byte, pageSize))
			require.Equal(t, expected, openStore(t, zeroed, firstBoot+1).sealAndVerify(testSegment), "page %d is zeroed", page)
			unreadable, _ := addBadSector(disk.CrashClone(vfs.CrashCloneCfg{}), readFile(t, disk, firstFilePath)[page*pageSize:][:sectorSize])
			require.Equal(t, expected, openStore(t, unreadable, firstBoot+1).sealAndVerify(testSegment), "page %d is unreadable", page)
		})
	}
}

func TestFileThatIsDestroyedWhileUnreadableRemainsALoss(t *testing.T) {
	for name, injectFault := range fileFaults {
		synctest.Test(t, func(t *testing.T) {
			disk := createUsedDisk(t)
			failing, _ := failReads(disk, firstFilePath)
			require.NoError(t, openStore(t, failing, firstBoot+1).Close())
			injectFault(t, disk, firstFilePath)
			for index := range id.Boot(2) {
				store := openStore(t, disk, firstBoot+2+index)
				time.Sleep(replacementTimeout)
				require.Equal(t, IntegrityLost, store.sealAndVerify(testSegment).Integrity, name)
				require.NoError(t, store.Close())
			}
		})
	}
}

func TestReadErrorThatIsNoMediaErrorFailsTheStartAndLosesNothing(t *testing.T) {
	for _, cause := range []error{unix.ENOMEM, unix.EACCES} {
		synctest.Test(t, func(t *testing.T) {
			disk := createUsedDisk(t)
			_, err := Open(Config{FS: faultyFS{FS: disk, checkRead: func([]byte) error { return cause }}, Directory: testDirectory, Boot: firstBoot + 1})
			require.ErrorIs(t, err, cause)
			require.Equal(t, intactState, openStore(t, disk, firstBoot+2).sealAndVerify(testSegment))
		})
	}
}
