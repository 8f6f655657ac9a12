package logstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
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

func (s testStore) getIntegrity(memberBoot id.Boot) Integrity {
	state, err := s.Seal(s.t.Context(), otherSegment, memberBoot)
	require.NoError(s.t, err)
	return state.Integrity
}

func getSuperblockPath(index int) string { return testDirectory + "/" + superblockNames[index] }

var fileFaults = map[string]func(t *testing.T, disk vfs.FS, path string){
	"deleted": func(t *testing.T, disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
	"emptied": func(t *testing.T, disk vfs.FS, path string) { truncateFile(t, disk, path, 0) },
	"zeroed": func(t *testing.T, disk vfs.FS, path string) {
		overwriteFile(t, disk, path, 0, make([]byte, len(readFile(t, disk, path))))
	},
	"zeroed start": func(t *testing.T, disk vfs.FS, path string) {
		overwriteFile(t, disk, path, 0, make([]byte, 3*pageSize))
	},
	"another's use": func(t *testing.T, disk vfs.FS, path string) {
		require.NoError(t, fileio.ReplaceFile(disk, path, readFile(t, disk, testDirectory+"/"+formatFileName(2))))
	},
}

func TestDestroyedFileCountsAsOneLoss(t *testing.T) {
	for name, injectFault := range fileFaults {
		for _, isClosed := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				disk := createUsedDisk(t)
				if isClosed {
					require.NoError(t, openStore(t, disk, firstBoot+9).Close())
				}
				injectFault(t, disk, firstFilePath)
				store := openStore(t, disk, firstBoot+1, otherSegment)
				require.Equal(t, IntegrityLost, store.sealAndVerify(testSegment).Integrity, name)
				time.Sleep(replacementTimeout)
				require.False(t, store.HasDamagedFile(), name)
				store = openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), firstBoot+2)
				require.Equal(t, IntegrityLost, store.getIntegrity(firstBoot), name)
				require.Equal(t, IntegrityUnknown, store.getIntegrity(firstBoot+1), name)
			})
		}
	}
}

func TestZeroedOrTruncatedEndIsALossWhateverHappensToTheSuperblock(t *testing.T) {
	for name, injectFault := range fileFaults {
		for faultCount := range len(superblockNames) + 1 {
			for _, isTruncated := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					disk := createUsedDisk(t)
					if zeroLastGroup(t, disk); isTruncated {
						truncateFile(t, disk, firstFilePath, 3*pageSize)
					}
					for index := range faultCount {
						injectFault(t, disk, getSuperblockPath(index))
					}
					for index := range id.Boot(2) {
						store := openStore(t, disk, firstBoot+1+index)
						require.Equal(t, zeroedState, store.sealAndVerify(testSegment), "%s, %d copies", name, faultCount)
						require.NoError(t, store.Close())
					}
				})
			}
		}
	}
}

func TestOneDestroyedSuperblockCopyIsNoLossAndIsReplaced(t *testing.T) {
	for name, injectFault := range fileFaults {
		for first := range superblockNames {
			synctest.Test(t, func(t *testing.T) {
				disk := createUsedDisk(t)
				injectFault(t, disk, getSuperblockPath(first))
				require.Equal(t, intactState, openStore(t, disk, firstBoot+1).sealAndVerify(testSegment), name)
				time.Sleep(replacementTimeout)
				for index := range superblockNames {
					synctest.Wait()
					injectFault(t, disk, getSuperblockPath(index))
					time.Sleep(2 * fileCheckInterval)
				}
				image := disk.CrashClone(vfs.CrashCloneCfg{})
				injectFault(t, image, getSuperblockPath(first))
				require.Equal(t, intactState, openStore(t, image, firstBoot+2).sealAndVerify(testSegment), name)
			})
		}
	}
}

func TestOlderSuperblockIsALossButHidesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		older := readFile(t, disk, getSuperblockPath(0))
		store := openStore(t, disk, firstBoot+1, otherSegment)
		store.appendRange(otherSegment, 1, 20, MaxBodySize)
		require.NoError(t, store.Close())
		for index := range superblockNames {
			overwriteFile(t, disk, getSuperblockPath(index), 0, bytes.Clone(older))
		}
		store = openStore(t, disk, firstBoot+2)
		require.Equal(t, SealState{Runs: intactState.Runs, Integrity: IntegrityLost}, store.sealAndVerify(testSegment))
		require.Equal(t, []Run{{1, 20, 20}}, store.sealAndVerify(otherSegment).Runs)
	})
}

func TestDamageOutsideTheRecordsIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		for _, path := range listPaths(t, disk, fileSuffix) {
			overwriteFile(t, disk, path, 0, make([]byte, pageSize))
			overwriteFile(t, disk, path, 5*pageSize, make([]byte, MinFileSize-5*pageSize))
		}
		store := openStore(t, disk, firstBoot+1, otherSegment)
		require.Equal(t, intactState, store.sealAndVerify(testSegment))
		store.appendRange(otherSegment, 1, 10, pageSize)
		require.Equal(t, intactState, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), firstBoot+2).sealAndVerify(testSegment), "the reused file was filled")

		synctest.Wait() // The store prepares spare files in the background.
		require.NoError(t, store.Close())
		require.NoError(t, disk.Remove(store.table.listFiles(func(file *logFile) bool { return file.state == fileSpare })[0].path))
		require.Equal(t, intactState, openStore(t, disk, firstBoot+2).sealAndVerify(testSegment))
	})
}

func TestCrashLoopEvictsNoBoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		for index := range id.Boot(3) {
			store := openStore(t, disk, firstBoot+1+index)
			require.NoError(t, store.Close())
			require.Len(t, store.table.stored.boots, 1)
		}
	})
}

func TestPassingErrorAtAnyStepOfAStartLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		used := createUsedDisk(t)
		for _, cause := range []error{unix.EIO, unix.ENOSPC, unix.EMFILE} {
			for first, isReached := int64(1), true; isReached; first++ {
				var operationCount atomic.Int64
				disk := used.CrashClone(vfs.CrashCloneCfg{})
				failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
					if index := operationCount.Add(1); index >= first && index < first+3 {
						return cause
					}
					return nil
				}))
				if store, err := Open(Config{FS: failing, Directory: testDirectory, Boot: firstBoot + 1}); err == nil {
					time.Sleep(fileCheckInterval + time.Second)
					_ = store.Close() // The error may hit it.
				}
				store := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), firstBoot+2)
				require.Equal(t, intactState, store.sealAndVerify(testSegment), "%v at %d", cause, first)
				require.NoError(t, store.Close())
				require.NoError(t, errors.Join(disk.RemoveAll(testDirectory), store.config.FS.RemoveAll(testDirectory)))
				isReached = operationCount.Load() >= first
			}
		}
	})
}

func TestCorruptionInDroppedSegmentIsNoLossAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isDropped := range []bool{false, true} {
			disk := vfs.NewCrashableMem()
			store := openStore(t, disk, firstBoot, testSegment, otherSegment)
			store.appendRange(testSegment, 1, 5, MaxBodySize)
			synctest.Wait()
			flipBit(t, disk, newBatch(1, 100).Body, 0)
			_, err := store.ReadBatches(testSegment, 1, 2, 1)
			require.ErrorIs(t, err, ErrCorrupt)
			time.Sleep(replacementTimeout) // The corrupt file is deleted.
			expected := IntegrityLost
			if isDropped {
				store.DropSegment(SegmentInfo{ID: testSegment, IsUsed: true})
				expected = IntegrityUnknown
			}
			synctest.Wait()
			require.Equal(t, !isDropped, store.HasDamagedFile())
			require.Equal(t, expected, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), firstBoot+1).getIntegrity(firstBoot))
		}
	})
}

func TestStoreOpensAndCommitsRepeatedlyOnADiskThatStaysFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _ := limitSpace(createUsedDisk(t))
		for index := range id.Boot(4) {
			store := openStore(t, disk, firstBoot+1+index, otherSegment+id.Segment(index))
			require.Equal(t, intactState, store.sealAndVerify(testSegment))
			require.Equal(t, IntegrityUnknown, store.getIntegrity(firstBoot+index))
			require.NoError(t, store.Close())
		}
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

// A crash in a relocation can leave a second copy after a torn group, where no start would notice its loss.
func TestCopyAfterTheEndOfAFileDoesNotReplaceTheAcknowledgedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		copies := superblockCopies{directory: directory{disk, testDirectory}}
		require.NoError(t, copies.load())
		slices.SortFunc(copies.stored.files, func(a, b fileRecord) int { return cmp.Compare(b.Number, a.Number) }) // The spare files are loaded first.
		require.NoError(t, copies.write(copies.stored, 0))
		spare, page := copies.stored.files[0], make([]byte, pageSize)
		sparePath := testDirectory + "/" + formatFileName(spare.Number)
		streamSize := encodeEntry(page, 0, entry{testVolume, testSegment, newBatch(1, 100)})
		written := page[:endGroup(page, encodeEntry(page, streamSize, entry{testVolume, testSegment, newBatch(2, 100)}))]
		completeTrailers(written, 2*pageSize, spare.Key, spare.Generation, firstGroupPage)
		overwriteFile(t, disk, sparePath, 2*pageSize, written)

		openStore(t, disk, firstBoot+1)
		time.Sleep(replacementTimeout)
		image := disk.CrashClone(vfs.CrashCloneCfg{})
		overwriteFile(t, image, sparePath, 2*pageSize, make([]byte, pageSize))
		require.Equal(t, intactState, openStore(t, image, firstBoot+2).sealAndVerify(testSegment))
	})
}

// A start keeps one of two copies of a batch, and frees the other.
func TestLossOfTheKeptCopyCountsForTheBootOfTheFreedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		failing, _ := failReads(disk, firstFilePath)
		store := openStore(t, failing, firstBoot+1)
		require.NoError(t, store.CopyBatches(t.Context(), testVolume, testSegment, []Batch{newBatch(1, 100), newBatch(2, 100)}))
		require.NoError(t, store.Close())
		store = openStore(t, disk, firstBoot+2)
		time.Sleep(replacementTimeout)
		require.NoError(t, store.Close())
		require.NoError(t, disk.Remove(store.index.segments[testSegment].locations[0].file.path))
		require.Equal(t, IntegrityLost, openStore(t, disk, firstBoot+3).getIntegrity(firstBoot+1))
	})
}
