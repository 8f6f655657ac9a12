package logstore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// sealZeroedCrashImage crashes a store at delay after its last commit, zeroes that commit, and returns the integrity after a restart.
func sealZeroedCrashImage(t *testing.T, delay time.Duration, unsyncedDataPercent int) Integrity {
	disk := vfs.NewCrashableMem()
	store := openStore(t, disk, firstBoot, testSegment)
	store.appendRange(testSegment, 1, 3, 100)
	time.Sleep(delay)
	synctest.Wait()
	image := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedDataPercent, RNG: rand.New(rand.NewPCG(1, 2))})
	zeroLastPage(t, image, func([]byte) {})
	state := openStore(t, image, firstBoot+1).sealAndVerify(testSegment)
	require.Equal(t, []Run{{1, 2, 2}}, state.Runs)
	return state.Integrity
}

func TestZeroedEndOfALogFileCountsAsALossAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, delay := range []time.Duration{0, 20 * time.Millisecond, fileCheckInterval} {
			require.Equal(t, IntegrityLost, sealZeroedCrashImage(t, delay, 100), "killed process")
			require.Equal(t, IntegrityLost, sealZeroedCrashImage(t, delay, 0), "power loss")
		}
	})
}

func TestPowerLossAtAnyWriteOfAStartOrCommitIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 3, 100)
		require.NoError(t, store.Close())
		var mutex sync.Mutex
		var images []*vfs.MemFS
		store = openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
			return nil
		})), firstBoot+1, otherSegment)
		store.appendRange(otherSegment, 1, 6, 3*pageSize)
		require.NoError(t, store.Close())
		for index, image := range images {
			require.Equal(t, intactState, openStore(t, image, firstBoot+2).sealAndVerify(testSegment), "image %d", index)
		}
	})
}

const countsPath = testDirectory + "/" + countsFileName

// The states of testSegment on the disk of createUsedDisk, without and with zeroLastPage.
var (
	intactState = SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityUnknown}
	zeroedState = SealState{Runs: []Run{{1, 2, 2}}, Integrity: IntegrityLost}
)

var countsFaults = map[string]func(*testing.T, vfs.FS){
	"deleted":       func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.Remove(countsPath)) },
	"zeroed sector": func(t *testing.T, disk vfs.FS) { overwriteFile(t, disk, countsPath, 0, make([]byte, 512)) },
	"truncated": func(t *testing.T, disk vfs.FS) {
		require.NoError(t, fileio.ReplaceFile(disk, countsPath, nil))
	},
}

func TestZeroedEndWithDestroyedCountsIsALoss(t *testing.T) {
	for name, injectFault := range countsFaults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := createUsedDisk(t)
				zeroLastPage(t, disk, func([]byte) {})
				injectFault(t, disk)
				for index := range id.Boot(2) {
					store := openStore(t, disk, firstBoot+1+index)
					require.Equal(t, zeroedState, store.sealAndVerify(testSegment))
					require.NoError(t, store.Close())
				}
			})
		})
	}
}

func TestRunningStoreReplacesDestroyedCounts(t *testing.T) {
	for name, injectFault := range countsFaults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewCrashableMem()
				openStore(t, disk, firstBoot, testSegment).appendRange(testSegment, 1, 3, 100)
				time.Sleep(time.Minute)
				synctest.Wait()
				injectFault(t, disk)
				time.Sleep(2 * fileCheckInterval)
				intact, zeroed := disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{})
				zeroLastPage(t, zeroed, func([]byte) {})
				require.Equal(t, intactState, openStore(t, intact, firstBoot+1).sealAndVerify(testSegment))
				require.Equal(t, zeroedState, openStore(t, zeroed, firstBoot+1).sealAndVerify(testSegment))
			})
		})
	}
}

func TestUnreadableCountsAreALossUntilTheyProveTheOpposite(t *testing.T) {
	for _, failingPaths := range [][]string{{countsPath}, {countsPath, firstFilePath}, {testDirectory}} {
		for _, expected := range []SealState{intactState, zeroedState} {
			for _, restartCount := range []id.Boot{0, 1, 2} {
				synctest.Test(t, func(t *testing.T) {
					disk := createUsedDisk(t)
					if expected.Integrity == IntegrityLost {
						zeroLastPage(t, disk, func([]byte) {})
					}
					var isReadable atomic.Bool
					failing := failPathsUntil(disk, &isReadable, failingPaths...)
					store := openStore(t, failing, firstBoot+1, otherSegment)
					time.Sleep(time.Minute)
					require.Equal(t, IntegrityLost, store.sealAndVerify(testSegment).Integrity)
					for index := range restartCount {
						require.NoError(t, store.Close())
						isReadable.Store(index == restartCount-1)
						store = openStore(t, failing, firstBoot+2+index)
					}
					isReadable.Store(true)
					time.Sleep(time.Minute)
					require.Equal(t, expected, store.sealAndVerify(testSegment), "%v, %d restarts", failingPaths, restartCount)
					require.NoError(t, store.Close())
					require.Equal(t, expected, openStore(t, disk, firstBoot+9).sealAndVerify(testSegment))
				})
			}
		}
	}
}

func TestUnreadHistoryDecidesWhetherCountsAreRequired(t *testing.T) {
	t.Parallel()
	const historyPath = testDirectory + "/" + historyFileName
	for name, injectFault := range countsFaults {
		for _, expected := range []Integrity{IntegrityUnknown, IntegrityLost} {
			for _, failingPath := range []string{historyPath, testDirectory} {
				for restartCount := range id.Boot(3) {
					synctest.Test(t, func(t *testing.T) {
						disk := createUsedDisk(t)
						injectFault(t, disk)
						if expected == IntegrityUnknown { // An earlier release writes no flag.
							history := encodeEnvelope(historyMagic, byteOrder.AppendUint64(nil, uint64(firstBoot)))
							require.NoError(t, fileio.ReplaceFile(disk, historyPath, history))
						}
						var isReadable atomic.Bool
						failing := failPathsUntil(disk, &isReadable, failingPath)
						store := openStore(t, failing, firstBoot+1)
						require.Equal(t, IntegrityLost, store.sealAndVerify(testSegment).Integrity)
						for index := range restartCount {
							require.NoError(t, store.Close())
							isReadable.Store(index == restartCount-1)
							store = openStore(t, failing, firstBoot+2+index)
						}
						isReadable.Store(true)
						time.Sleep(time.Minute)
						require.Equal(t, expected, store.sealAndVerify(testSegment).Integrity, "%s, %s, %d restarts", name, failingPath, restartCount)
						require.NoError(t, store.Close())
						require.Equal(t, expected, openStore(t, disk, firstBoot+9).sealAndVerify(testSegment).Integrity)
					})
				}
			}
		}
	}
}

// On a full disk, release 0.2.0 deletes an empty log file before it stores its boot, and does not update the manifest.
func TestKnownIssueInterruptedRollbackOnAFullDiskCountsAsALoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 3, 100)
		synctest.Wait()
		require.NoError(t, store.Close())
		require.NoError(t, disk.Remove(store.spareFiles[0].path))
		state := openStore(t, disk, firstBoot+1).sealAndVerify(testSegment)
		require.Equal(t, intactState.Runs, state.Runs)
		var violation error
		if state.Integrity == IntegrityLost {
			violation = errors.New("the segment counts as lost although the deleted file had no entries")
		}
		testenv.ExpectFailure(t, violation)
	})
}

// failPathsUntil is failReadsWithPrefixes until isReadable is set.
func failPathsUntil(disk vfs.FS, isReadable *atomic.Bool, pathPrefixes ...string) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead
		if isRead && !isReadable.Load() && slices.ContainsFunc(pathPrefixes, func(prefix string) bool { return strings.HasPrefix(operation.Path, prefix) }) {
			return unix.EIO
		}
		return nil
	}))
}

func TestCountsGrowWithTheLogFiles(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store := openStore(t, disk, firstBoot, testSegment)
	store.appendRange(testSegment, 1, 3, 100)
	require.NoError(t, store.Close())
	store = openStore(t, disk, firstBoot+1, otherSegment)
	for sequence := id.Sequence(1); len(store.listAllFiles()) <= pageSize/countSlotSize+minSpareFiles; sequence++ {
		store.appendRange(otherSegment, sequence, sequence+1, MaxBodySize)
	}
	require.NoError(t, store.Close())
	stored, err := store.readCounts(countsFileName)
	require.NoError(t, err)
	require.True(t, stored.isComplete)
	for _, file := range store.files {
		require.Equal(t, file.synced.count, stored.counts[file.synced.salt], file.path)
	}
}

// Release 0.2.0 stored no counts, so its zeroed log file equals one that never received the last commit.
func TestKnownIssueZeroedEndIsNotDetectedInALogOfAnEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intact, zeroed := createUsedDisk(t), createUsedDisk(t)
		for _, disk := range []vfs.FS{intact, zeroed} {
			require.NoError(t, disk.Remove(countsPath))
			history := encodeEnvelope(historyMagic, byteOrder.AppendUint64(nil, uint64(firstBoot)))
			require.NoError(t, fileio.ReplaceFile(disk, testDirectory+"/"+historyFileName, history))
		}
		require.Equal(t, intactState, openStore(t, intact, firstBoot+1).sealAndVerify(testSegment))
		zeroLastPage(t, zeroed, func([]byte) {})
		state := openStore(t, zeroed, firstBoot+1).sealAndVerify(testSegment)
		require.Equal(t, zeroedState.Runs, state.Runs)
		testenv.ExpectFailure(t, checkLossIsDetected(state.Integrity))
	})
}

func checkLossIsDetected(integrity Integrity) error {
	if integrity != IntegrityLost {
		return errors.New("a synced batch is missing, and the segment does not count as lost")
	}
	return nil
}

func TestZeroedEndOfAnUnreadableFileRemainsALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isReadable atomic.Bool
		disk := createUsedDisk(t)
		zeroLastPage(t, disk, func([]byte) {})
		failing := failReadsUntil(disk, &isReadable, errorfs.OpFileReadAt, errorfs.OpFileRead)
		store := openStore(t, failing, firstBoot+1, otherSegment)
		time.Sleep(replacementTimeout)
		isReadable.Store(true)
		time.Sleep(replacementTimeout)
		require.Equal(t, SealState{Runs: []Run{{1, 2, 2}}, Integrity: IntegrityLost}, store.sealAndVerify(testSegment))
	})
}

func overwriteFile(t *testing.T, disk vfs.FS, path string, offset int64, content []byte) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestOneDamagedCountRecordIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		overwriteFile(t, disk, countsPath, 8, []byte{0xff})
		require.Equal(t, intactState, openStore(t, disk, firstBoot+1).sealAndVerify(testSegment))
	})
}

func TestStartLoadsTheBatchesAfterTheZeroedStartOfAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		overwriteFile(t, disk, firstFilePath, 0, make([]byte, 3*pageSize))
		require.Equal(t, SealState{Runs: []Run{{2, 3, 3}}, Integrity: IntegrityLost}, openStore(t, disk, firstBoot+1).sealAndVerify(testSegment))
	})
}
