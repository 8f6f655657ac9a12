package logstore

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/testenv"
)

func TestKnownIssueHistoryIsLostWithoutAUsableSuspensionFile(t *testing.T) {
	for name, listStarts := range map[string]func(disk vfs.FS) []vfs.FS{
		"unreadable at the next start": func(disk vfs.FS) []vfs.FS {
			return []vfs.FS{failReadsWithPrefixes(disk, firstFilePath), failReadsWithPrefixes(disk, testDirectory+"/"+suspensionFileName)}
		},
		"full disk": func(disk vfs.FS) []vfs.FS {
			return []vfs.FS{errorfs.Wrap(failReadsWithPrefixes(disk, firstFilePath), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, suspensionFileName) {
					return unix.ENOSPC
				}
				return nil
			}))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, boot := createUsedDisk(t), firstBoot+1
				for _, faultyDisk := range listStarts(disk) {
					require.NoError(t, openStore(t, faultyDisk, boot).Close())
					boot++
				}
				state := openStore(t, disk, boot).sealAndVerify(testSegment)
				require.Equal(t, []Run{{1, 3, 3}}, state.Runs)
				var violation error
				if state.Integrity == IntegrityLost {
					violation = errors.New("the segment counts as lost although all files are readable")
				}
				testenv.ExpectFailure(t, violation)
			})
		})
	}
}
