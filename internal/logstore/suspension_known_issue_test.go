package logstore

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/fileio"
	"github.com/varve-storage/varve/internal/testenv"
)

// sealAfterRestart closes its store at once, so that the memory of disk can be freed.
func sealAfterRestart(t *testing.T, disk vfs.FS) SealState {
	store, err := Open(Config{FS: disk, Directory: testDirectory, Boot: firstBoot + 3, MaxFileSize: MinFileSize})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	return testStore{store, t}.sealAndVerify(testSegment)
}

// checkFalseLoss requires all records of testSegment on disk, and returns an error if the segment counts as lost.
func checkFalseLoss(t *testing.T, disk vfs.FS) error {
	state := sealAfterRestart(t, disk)
	require.Equal(t, intactState.Runs, state.Runs)
	if state.Integrity == IntegrityLost {
		return errors.New("the segment counts as lost although all its records are readable")
	}
	return nil
}

// listCrashImagesOfStart starts a store on wrapped, and returns what a killed process and a power loss would leave on disk at each sync.
func listCrashImagesOfStart(t *testing.T, disk *vfs.MemFS, wrapped vfs.FS) (images []*vfs.MemFS) {
	var mutex sync.Mutex
	recorded := errorfs.Wrap(wrapped, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}), disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	require.NoError(t, openStore(t, recorded, firstBoot+2).Close())
	return images
}

// listCrashImagesAfterReadErrors is listCrashImagesOfStart for a start that cannot read paths[1], after one that could not read paths[0].
func listCrashImagesAfterReadErrors(t *testing.T, paths [2][]string, isZeroed bool) []*vfs.MemFS {
	disk := vfs.NewCrashableMem()
	store := openStore(t, disk, firstBoot, testSegment)
	store.appendRange(testSegment, 1, 3, 100)
	synctest.Wait()
	require.NoError(t, store.Close())
	if isZeroed {
		zeroLastPage(t, disk, func([]byte) {})
	}
	require.NoError(t, openStore(t, failReadsWithPrefixes(disk, paths[0]...), firstBoot+1).Close())
	return listCrashImagesOfStart(t, disk, failReadsWithPrefixes(disk, paths[1]...))
}

func TestCrashDuringAStartKeepsTheSuspendedHistoryAndHidesNoLoss(t *testing.T) {
	t.Parallel()
	const historyPath, secondFilePath = testDirectory + "/" + historyFileName, testDirectory + "/00000002" + fileSuffix
	for name, paths := range map[string][2][]string{
		"storing":             {nil, {firstFilePath}},
		"restoring":           {{firstFilePath}, nil},
		"storing all files":   {nil, {testDirectory}},
		"restoring all files": {{testDirectory}, nil},
		"another log file":    {{firstFilePath}, {secondFilePath}},
		"then the history":    {{firstFilePath}, {historyPath}},
		"then the suspension": {{firstFilePath}, {suspensionPath}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				for index, image := range listCrashImagesAfterReadErrors(t, paths, false) {
					erased := image.CrashClone(vfs.CrashCloneCfg{})
					require.NoError(t, checkFalseLoss(t, image), "image %d", index)
					require.NoError(t, erased.Remove(historyPath))
					require.Error(t, checkFalseLoss(t, erased), "image %d without its history", index)
				}
				for index, image := range listCrashImagesAfterReadErrors(t, paths, true) {
					require.Equal(t, zeroedState, sealAfterRestart(t, image), "zeroed image %d", index)
				}
			})
		})
	}
}

func TestKnownIssueCrashWithAnUnreadSuspensionLosesItsHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		require.NoError(t, openStore(t, failReadsWithPrefixes(disk, firstFilePath), firstBoot+1).Close())
		require.NoError(t, openStore(t, failReadsWithPrefixes(disk, firstFilePath, suspensionPath), firstBoot+2).Close())
		// A start that again cannot read the first suspension crashes after this step.
		require.NoError(t, disk.Rename(firstFilePath+unreadableSuffix, firstFilePath))
		testenv.ExpectFailure(t, checkFalseLoss(t, disk))
	})
}

func TestFileOfAnEarlierReleaseDoesNotReplaceASuspendedOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		require.NoError(t, openStore(t, failReadsWithPrefixes(disk, firstFilePath), firstBoot+1).Close())
		require.NoError(t, disk.Rename(firstFilePath+unreadableSuffix, firstFilePath))
		history := byteOrder.AppendUint64(byteOrder.AppendUint64(nil, uint64(firstBoot+1)), uint64(firstBoot+2))
		require.NoError(t, fileio.ReplaceFile(disk, testDirectory+"/"+historyFileName, encodeEnvelope(historyMagic, history)))
		require.Error(t, checkFalseLoss(t, disk))
	})
}

// checkSuspensionOnAFullDisk is checkFalseLoss after a start with read errors, no free space and none of the files that isRemoved selects.
func checkSuspensionOnAFullDisk(t *testing.T, isRemoved func(path string) bool) error {
	disk := createUsedDisk(t)
	require.NoError(t, openStore(t, disk, firstBoot+1).Close())
	removeFiles(t, disk, isRemoved)
	require.NoError(t, openStore(t, failNewFiles(failReadsWithPrefixes(disk, firstFilePath)), firstBoot+2).Close())
	return checkFalseLoss(t, disk)
}

func removeFiles(t *testing.T, disk vfs.FS, isRemoved func(path string) bool) {
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if path := disk.PathJoin(testDirectory, name); isRemoved(path) {
			require.NoError(t, disk.Remove(path))
		}
	}
}

func TestFullDiskWithoutReserveFilesKeepsTheSuspendedHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, checkSuspensionOnAFullDisk(t, func(string) bool { return false }), "with reserve files")
		require.NoError(t, checkSuspensionOnAFullDisk(t, func(path string) bool { return strings.Contains(path, "reserve") }))
	})
}

func TestKnownIssueFullDiskWithoutUnusedFilesLosesTheSuspendedHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		testenv.ExpectFailure(t, checkSuspensionOnAFullDisk(t, func(path string) bool {
			return path != firstFilePath && path != countsPath && !strings.Contains(path, historyFileName)
		}))
	})
}
