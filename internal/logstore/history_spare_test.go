package logstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
