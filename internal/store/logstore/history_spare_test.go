package logstore

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/testenv"
)

func TestStoreOpensRepeatedlyOnADiskThatStaysFull(t *testing.T) {
	t.Parallel()
	config := Config{Directory: t.TempDir(), Boot: firstBoot, BufferedIO: true}
	require.NoError(t, openWithConfig(t, config, testSegment).Close())
	config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return unix.ENOSPC
		}
		return nil
	}))
	expected := bootHistory{firstBoot}
	for index := range id.Boot(3) {
		config.Boot = firstBoot + 1 + index
		expected = append(expected, config.Boot)
		store := openWithConfig(t, config)
		stored, _, err := store.readHistory(historyFileName)
		require.NoError(t, err)
		require.Equal(t, expected, stored)
		require.NoError(t, store.Close())
	}
}

// An earlier release leaves no spare history, and its log files may all have entries.
func TestKnownIssueUpgradeOnAFullDiskCannotStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		names, err := disk.List(testDirectory)
		require.NoError(t, err)
		for _, name := range names {
			if path := disk.PathJoin(testDirectory, name); path != firstFilePath && name != historyFileName {
				require.NoError(t, disk.Remove(path))
			}
		}
		fullDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate {
				return unix.ENOSPC
			}
			return nil
		}))
		store, err := Open(Config{FS: fullDisk, Directory: testDirectory, Boot: firstBoot + 1})
		if err == nil {
			require.NoError(t, store.Close())
		} else {
			require.ErrorIs(t, err, unix.ENOSPC)
		}
		testenv.ExpectFailure(t, err)
	})
}
