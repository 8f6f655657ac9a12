package logstore

import (
	"bytes"
	"errors"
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
)

func failReadsWithPrefixes(disk vfs.FS, pathPrefixes ...string) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead
		if isRead && slices.ContainsFunc(pathPrefixes, func(prefix string) bool { return strings.HasPrefix(operation.Path, prefix) }) {
			return unix.EIO
		}
		return nil
	}))
}

func TestHistoryIsRestoredOnceAllFilesAreReadable(t *testing.T) {
	const historyPath, secondFilePath = testDirectory + "/" + historyFileName, testDirectory + "/00000002" + fileSuffix
	for name, failingPathsByStart := range map[string][][]string{
		"log file":               {{firstFilePath}},
		"history":                {{historyPath}},
		"all files":              {{testDirectory}},
		"two starts":             {{firstFilePath}, {firstFilePath}},
		"second file later":      {{firstFilePath}, {firstFilePath, secondFilePath}},
		"one file after another": {{firstFilePath, secondFilePath}, {firstFilePath}},
		"history first":          {{testDirectory}, {firstFilePath}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, boot := createUsedDisk(t), firstBoot+1
				for _, paths := range failingPathsByStart {
					store := openStore(t, failReadsWithPrefixes(disk, paths...), boot)
					require.Equal(t, IntegrityLost, store.sealAndVerify(testSegment).Integrity)
					require.NoError(t, store.Close())
					boot++
				}
				for range 2 {
					store := openStore(t, disk, boot)
					require.Equal(t, SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityUnknown}, store.sealAndVerify(testSegment))
					require.Len(t, store.history, int(boot-firstBoot)+1)
					require.NoError(t, store.Close())
					boot++
				}
			})
		})
	}
}

func TestHistoryIsNotRestoredAfterALoss(t *testing.T) {
	const historyPath = testDirectory + "/" + historyFileName
	deleteFile := func(path string) func(*testing.T, vfs.FS) {
		return func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.Remove(path)) }
	}
	truncateFile := func(t *testing.T, disk vfs.FS) {
		file, err := disk.Create(firstFilePath+unreadableSuffix, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	for name, scenario := range map[string]struct {
		failingPath             string
		beforeStart, afterStart func(*testing.T, vfs.FS)
	}{
		"unreadable file is deleted":          {failingPath: firstFilePath, afterStart: deleteFile(firstFilePath + unreadableSuffix)},
		"unreadable file is truncated":        {failingPath: firstFilePath, afterStart: truncateFile},
		"later history is erased":             {failingPath: firstFilePath, afterStart: deleteFile(historyPath)},
		"earlier history is erased":           {failingPath: firstFilePath, beforeStart: deleteFile(historyPath)},
		"unreadable history hides a deletion": {failingPath: historyPath, beforeStart: deleteFile(firstFilePath)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := createUsedDisk(t)
				if scenario.beforeStart != nil {
					scenario.beforeStart(t, disk)
				}
				require.NoError(t, openStore(t, failReadsWithPrefixes(disk, scenario.failingPath), firstBoot+1).Close())
				if scenario.afterStart != nil {
					scenario.afterStart(t, disk)
				}
				for index := range id.Boot(2) {
					store := openStore(t, disk, firstBoot+2+index)
					require.Equal(t, IntegrityLost, store.sealAndVerify(testSegment).Integrity)
					require.NoError(t, store.Close())
				}
			})
		})
	}
}

// failReadsUntil returns a file system on which the operations of kinds give EIO until isReadable is set.
func failReadsUntil(disk vfs.FS, isReadable *atomic.Bool, kinds ...errorfs.OpKind) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if slices.Contains(kinds, operation.Kind) && !isReadable.Load() {
			return unix.EIO
		}
		return nil
	}))
}

func TestFileThatWasUnreadableAtTheStartCountsAgainWithoutARestart(t *testing.T) {
	for name, kinds := range map[string][]errorfs.OpKind{
		"log files": {errorfs.OpFileReadAt},
		"history":   {errorfs.OpFileRead},
		"all files": {errorfs.OpFileReadAt, errorfs.OpFileRead},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isReadable atomic.Bool
				store := openStore(t, failReadsUntil(createUsedDisk(t), &isReadable, kinds...), firstBoot+1)
				time.Sleep(time.Minute)
				require.Equal(t, IntegrityLost, store.sealAndVerify(testSegment).Integrity)
				isReadable.Store(true)
				time.Sleep(time.Minute)
				require.Equal(t, SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityUnknown}, store.sealAndVerify(testSegment))
				store.requireRunAfterRestart(Run{1, 3, 3})
			})
		})
	}
}

func TestFileThatBecomesReadableWithCorruptionRemainsALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isReadable atomic.Bool
		disk := createUsedDisk(t)
		flipBit(t, disk, newBatch(1, 100).Body, 0)
		store := openStore(t, failReadsUntil(disk, &isReadable, errorfs.OpFileReadAt), firstBoot+1)
		isReadable.Store(true)
		time.Sleep(time.Minute)
		expected := SealState{Runs: []Run{{2, 3, 3}}, Integrity: IntegrityLost}
		require.Equal(t, expected, store.sealAndVerify(testSegment))
		require.NoError(t, store.Close())
		require.Equal(t, expected, openStore(t, disk, firstBoot+2).sealAndVerify(testSegment))
	})
}

func TestPowerLossAtAnyStepOfAReloadLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 3, 100)
		synctest.Wait()
		require.NoError(t, store.Close())
		var isReadable atomic.Bool
		var mutex sync.Mutex
		var images []*vfs.MemFS
		recorded := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if isReadable.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		}))
		store = openStore(t, failReadsUntil(recorded, &isReadable, errorfs.OpFileReadAt, errorfs.OpFileRead), firstBoot+1)
		synctest.Wait()
		isReadable.Store(true)
		time.Sleep(replacementTimeout)
		require.NoError(t, store.Close())
		require.Greater(t, len(images), 10)
		for index, image := range images {
			expected := SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityUnknown}
			require.Equal(t, expected, openStore(t, image, firstBoot+2).sealAndVerify(testSegment), "image %d", index)
		}
	})
}

// zeroLastPage overwrites the page with the last batch of createUsedDisk, as the repair of a bad sector does, after beforeWrite has returned.
func zeroLastPage(t *testing.T, disk vfs.FS, beforeWrite func(page []byte)) {
	file, err := disk.OpenReadWrite(firstFilePath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content, err := (&logFile{handle: file}).readContent()
	require.NoError(t, err)
	offset := int64(bytes.Index(content, newBatch(2, 100).Body) / pageSize * pageSize)
	require.Positive(t, offset)
	beforeWrite(content[offset:][:pageSize])
	_, err = file.WriteAt(make([]byte, pageSize), offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestHistoryIsNotRestoredAfterABadSectorIsZeroed(t *testing.T) {
	for name, failsCompletelyFirst := range map[string]bool{"bad sector": false, "unreadable file, then bad sector": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := createUsedDisk(t)
				zeroLastPage(t, disk, func(page []byte) {
					if failsCompletelyFirst {
						require.NoError(t, openStore(t, failReadsWithPrefixes(disk, firstFilePath), firstBoot+1).Close())
					}
					require.NoError(t, openStore(t, badSectorFS{disk, page}, firstBoot+2).Close())
				})
				require.Equal(t, IntegrityLost, openStore(t, disk, firstBoot+3).sealAndVerify(testSegment).Integrity)
			})
		})
	}
}

func TestZeroedEndOfALogFileCountsAsALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		zeroLastPage(t, disk, func([]byte) {})
		state := openStore(t, disk, firstBoot+1).sealAndVerify(testSegment)
		require.Equal(t, []Run{{1, 2, 2}}, state.Runs)
		require.Equal(t, IntegrityLost, state.Integrity)
	})
}
