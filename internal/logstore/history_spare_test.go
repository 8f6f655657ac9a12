package logstore

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/fileio"
	"github.com/varve-storage/varve/internal/id"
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
func TestUpgradeOnAFullDiskAcceptsNoRecordUntilItsBootIsStored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const historyPath = testDirectory + "/" + historyFileName
		disk := createUsedDisk(t)
		removeFiles(t, disk, func(path string) bool { return path != firstFilePath })
		require.NoError(t, fileio.ReplaceFile(disk, historyPath, encodeEnvelope(historyMagic, byteOrder.AppendUint64(nil, uint64(firstBoot)))))
		fullDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if _, err := disk.Stat(firstFilePath); err == nil && strings.HasSuffix(operation.Path, temporarySuffix) {
				return unix.ENOSPC
			}
			return nil
		}))
		require.NoError(t, openStore(t, fullDisk, firstBoot+1).Close())
		store := openStore(t, fullDisk, firstBoot+2)
		require.ErrorIs(t, store.OpenSegment(t.Context(), testVolume, otherSegment), ErrFull)
		require.ErrorIs(t, store.CopyBatches(t.Context(), testVolume, testSegment, []Batch{newBatch(1, 100)}), ErrFull)
		time.Sleep(time.Minute)
		require.NoError(t, store.GetFailure())
		require.Equal(t, intactState, store.sealAndVerify(testSegment))

		store.Trim(testSegment, 2)
		time.Sleep(time.Minute)
		require.NoError(t, store.OpenSegment(t.Context(), testVolume, otherSegment))
		require.NoError(t, store.Close())
		require.Equal(t, bootHistory{firstBoot, firstBoot + 2, firstBoot + 3}, openStore(t, disk, firstBoot+3).history)
	})
}
