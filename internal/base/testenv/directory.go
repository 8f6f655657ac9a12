package testenv

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	memoryDirectory    = "/dev/shm"
	minFreeMemoryBytes = 10 << 30
)

// GetClusterParentDirectory returns the directory under which test clusters store their data.
// Parallel tests run up to 200 nodes, each of which would have a disk of its own in production,
// so the result is a file system in memory if that is large enough. TMPDIR overrides it.
func GetClusterParentDirectory() string {
	var usage unix.Statfs_t
	if os.Getenv("TMPDIR") == "" && unix.Statfs(memoryDirectory, &usage) == nil &&
		usage.Bavail*uint64(usage.Bsize) >= minFreeMemoryBytes {
		return memoryDirectory
	}
	return os.TempDir()
}

// CreateClusterDirectory is t.TempDir under GetClusterParentDirectory.
func CreateClusterDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp(GetClusterParentDirectory(), "varve-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}
