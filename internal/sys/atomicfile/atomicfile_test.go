package atomicfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteReplacesTheTargetOfASymbolicLink(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("disk/links", 0o700))
	require.NoError(t, os.Symlink("disk/links", "alias"))
	require.NoError(t, os.Symlink("../target", "disk/links/second"))
	require.NoError(t, os.Symlink("alias/second", "first"))
	for _, expected := range []string{"created", "replaced"} {
		require.NoError(t, Write("first", []byte(expected)))
		content, err := os.ReadFile("disk/target")
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}

func TestWriteRefusesSpecialFilesAndLinkCycles(t *testing.T) {
	pipe, cycle := filepath.Join(t.TempDir(), "pipe"), filepath.Join(t.TempDir(), "cycle")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	require.NoError(t, os.Symlink(cycle, cycle))
	require.ErrorContains(t, Write(pipe, nil), "not a regular file")
	require.ErrorIs(t, Write(cycle, nil), syscall.ELOOP)
}
