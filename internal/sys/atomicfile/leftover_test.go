package atomicfile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteRemovesOnlyItsOldTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	for name, age := range map[string]time.Duration{".state.tmp-1": time.Hour, ".state.tmp-2": 0, ".state.20270101": time.Hour, ".other.tmp-3": time.Hour} {
		path, modified := filepath.Join(directory, name), time.Now().Add(-age)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Chtimes(path, modified, modified))
	}
	require.NoError(t, Write(filepath.Join(directory, "state"), []byte("content")))
	require.NoFileExists(t, filepath.Join(directory, ".state.tmp-1"))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 4)
}
