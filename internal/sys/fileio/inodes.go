package fileio

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// CountFreeInodes returns how many files can still be created in directory. The count is
// unknown if the query fails, or if the file system allocates inodes without a limit.
func CountFreeInodes(fileSystem vfs.FS, directory string) (count uint64, isKnown bool) {
	var usage unix.Statfs_t
	if fileSystem != vfs.Default || unix.Statfs(directory, &usage) != nil {
		return 0, false
	}
	return usage.Ffree, usage.Files != 0
}
