package fileio

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// GetSectorSize returns the multiple that the length of a StartSyncedWrite over written blocks needs. It divides Alignment.
func GetSectorSize(file vfs.File) int {
	var system unix.Utsname
	var status unix.Statx_t
	// Before Linux 6.5, ext4 waits for the disk in the submission of a write that ends within a block.
	if unix.Uname(&system) != nil || !isReleaseAtLeast(unix.ByteSliceToString(system.Release[:]), 6, 5) ||
		unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) != nil {
		return Alignment
	}
	if size := int(status.Dio_offset_align); size > 0 && Alignment%size == 0 {
		return size
	}
	return Alignment
}
