package fileio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyFileWithoutNamesShrinks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, make([]byte, 2*shrinkStepBytes+1), 0o600))
	require.NoError(t, os.Link(path, path+".link"))
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	var sizes []int64
	recordSize := func() error {
		information, err := file.Stat()
		require.NoError(t, err)
		sizes = append(sizes, information.Size())
		return nil
	}

	require.NoError(t, os.Remove(path))
	require.NoError(t, ShrinkRemovedFile(file, recordSize))
	require.Empty(t, sizes)

	require.NoError(t, os.Remove(path+".link"))
	require.NoError(t, ShrinkRemovedFile(file, recordSize))
	require.Equal(t, []int64{2 * shrinkStepBytes, shrinkStepBytes}, sizes)
}
