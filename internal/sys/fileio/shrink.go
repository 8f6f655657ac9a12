package fileio

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const shrinkStepBytes = 1 << 20

// ShrinkRemovedFile frees the space of a writable file in steps, and calls yield after each. Otherwise its
// close would free it at once, and a file system that discards freed space would stall the disk.
// It leaves a file that still has a name unchanged, and returns only an error of yield.
func ShrinkRemovedFile(file vfs.File, yield func() error) error {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink > 0 {
		return nil
	}
	for size := (status.Size - 1) &^ (shrinkStepBytes - 1); size > 0 && unix.Ftruncate(int(file.Fd()), size) == nil; size -= shrinkStepBytes {
		if err := yield(); err != nil {
			return err
		}
	}
	return nil
}
