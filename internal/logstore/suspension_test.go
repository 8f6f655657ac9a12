package logstore

import (
	"bytes"
	"errors"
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

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/testenv"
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

func TestKnownIssueFileThatWasUnreadableAtTheStartCountsAsLostUntilARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isReadable atomic.Bool
		store := openStore(t, errorfs.Wrap(createUsedDisk(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && !isReadable.Load() {
				return unix.EIO
			}
			return nil
		})), firstBoot+1)
		isReadable.Store(true)
		time.Sleep(time.Minute)
		var violation error
		if store.sealAndVerify(testSegment).Integrity == IntegrityLost {
			violation = errors.New("the segment counts as lost although all files are readable")
		}
		testenv.ExpectFailure(t, violation)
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

func TestKnownIssueZeroedEndOfALogFileIsNotDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		zeroLastPage(t, disk, func([]byte) {})
		state := openStore(t, disk, firstBoot+1).sealAndVerify(testSegment)
		require.Equal(t, []Run{{1, 2, 2}}, state.Runs)
		var violation error
		if state.Integrity != IntegrityLost {
			violation = errors.New("a synced batch is missing, and the segment does not count as lost")
		}
		testenv.ExpectFailure(t, violation)
	})
}
