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

const suspensionPath = testDirectory + "/" + suspensionFileName

// failNewFiles returns a file system on which no temporary file can be created.
func failNewFiles(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isHistory := operation.Path == testDirectory+"/"+historyFileName+temporarySuffix // Its spare needs a real file system.
		if isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt; isWrite && !isHistory && strings.HasSuffix(operation.Path, temporarySuffix) {
			return unix.ENOSPC
		}
		return nil
	}))
}

func TestHistoryIsRestoredWithoutAUsableSuspensionFile(t *testing.T) {
	t.Parallel()
	for name, listStarts := range map[string]func(disk vfs.FS) []vfs.FS{
		"unreadable at the next start": func(disk vfs.FS) []vfs.FS {
			return []vfs.FS{failReadsWithPrefixes(disk, firstFilePath), failReadsWithPrefixes(disk, suspensionPath)}
		},
		"full disk": func(disk vfs.FS) []vfs.FS {
			return []vfs.FS{errorfs.Wrap(failReadsWithPrefixes(disk, firstFilePath), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, suspensionFileName) {
					return unix.ENOSPC
				}
				return nil
			}))}
		},
		"full disk and unreadable counts at three starts": func(disk vfs.FS) []vfs.FS {
			later := failNewFiles(failReadsWithPrefixes(disk, firstFilePath, countsPath+"."))
			return []vfs.FS{failNewFiles(failReadsWithPrefixes(disk, firstFilePath, countsPath)), later, later}
		},
		"all files unreadable at three starts": func(disk vfs.FS) []vfs.FS {
			failing := failReadsWithPrefixes(disk, testDirectory)
			return []vfs.FS{failing, failing, failing}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, expected := range []SealState{intactState, zeroedState} {
				synctest.Test(t, func(t *testing.T) {
					disk, boot := createUsedDisk(t), firstBoot+1
					if expected.Integrity == IntegrityLost {
						zeroLastPage(t, disk, func([]byte) {})
					}
					for _, faultyDisk := range listStarts(disk) {
						require.NoError(t, openStore(t, faultyDisk, boot).Close())
						boot++
					}
					require.Equal(t, expected, openStore(t, disk, boot).sealAndVerify(testSegment))
				})
			}
		})
	}
}

func TestUnreadSuspensionHidesNoLoss(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		isZeroed    bool
		deletedPath string
		expected    Integrity
	}{
		"no loss":          {expected: IntegrityUnknown},
		"zeroed end":       {isZeroed: true},
		"deleted log file": {deletedPath: firstFilePath + unreadableSuffix},
		"erased history":   {deletedPath: testDirectory + "/" + historyFileName},
	} {
		t.Run(name, func(t *testing.T) {
			// The log file becomes readable before the second start, before the suspension, or after it.
			for readableStep := range 3 {
				synctest.Test(t, func(t *testing.T) {
					disk := createUsedDisk(t)
					if scenario.isZeroed {
						zeroLastPage(t, disk, func([]byte) {})
					}
					require.NoError(t, openStore(t, failReadsWithPrefixes(disk, firstFilePath), firstBoot+1).Close())
					if scenario.deletedPath != "" {
						require.NoError(t, disk.Remove(scenario.deletedPath))
					}
					var isLogReadable, isSuspensionReadable atomic.Bool
					isLogReadable.Store(readableStep == 0)
					store := openStore(t, failPathsUntil(failPathsUntil(disk, &isLogReadable, firstFilePath+unreadableSuffix), &isSuspensionReadable, suspensionPath), firstBoot+2)
					isLogReadable.Store(readableStep <= 1)
					time.Sleep(time.Minute)
					require.Equal(t, IntegrityLost, store.sealAndVerify(testSegment).Integrity)
					isSuspensionReadable.Store(true)
					time.Sleep(time.Minute)
					isLogReadable.Store(true)
					time.Sleep(time.Minute)
					require.Equal(t, scenario.expected, store.sealAndVerify(testSegment).Integrity, "step %d", readableStep)
					require.NoError(t, store.Close())
					require.Equal(t, scenario.expected, openStore(t, disk, firstBoot+3).sealAndVerify(testSegment).Integrity, "step %d", readableStep)
				})
			}
		})
	}
}
