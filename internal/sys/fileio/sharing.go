package fileio

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CountSharers returns how many of directories are on the file system of directory, which is one of them.
// Each may claim only that share of its space. A directory whose device is unknown counts as a file system of its own.
func CountSharers(fileSystem vfs.FS, directory string, directories []string) (count uint64) {
	own, isKnown := findDevice(fileSystem, directory)
	for _, other := range directories {
		if device, _ := findDevice(fileSystem, other); isKnown && device == own {
			count++
		}
	}
	return max(count, 1)
}

func findDevice(fileSystem vfs.FS, path string) (device uint64, isKnown bool) {
	information, err := fileSystem.Stat(path)
	if err != nil {
		return 0, false
	}
	status, isKnown := information.Sys().(*syscall.Stat_t)
	if !isKnown {
		return 0, false
	}
	return status.Dev, true
}
