package fileio

import (
	"errors"
	"slices"
	"syscall"
)

// mediaErrors are what Linux reports for a failed block request (blk_errors in block/blk-core.c), and for a failed check of a file system.
// A buffered read turns the former into EIO, but direct I/O passes them on.
//
// The table's other statuses say nothing about the stored data, and other calls give the same numbers: ENOSPC, ENOMEM, EAGAIN,
// EBUSY, EINVAL and EOPNOTSUPP. ETOOMANYREFS and EOVERFLOW are limits of zoned disks, and EREMCHG never leaves the device mapper.
var mediaErrors = []syscall.Errno{
	syscall.EIO,
	syscall.ENODATA,   // Medium error
	syscall.EILSEQ,    // Protection information does not match
	syscall.ETIMEDOUT, // Command timeout
	syscall.ETIME,     // Command duration limit
	syscall.ENOLINK,   // Transport failure
	syscall.EREMOTEIO, // Target failure
	syscall.EBADE,     // Reservation conflict
	syscall.ENODEV,    // Device offline
	syscall.EBADMSG,   // File system checksum
	syscall.EUCLEAN,   // File system structure
}

// IsMediaError reports whether err, from a file operation, is a failure of the disk, of the path to it, or of the file system's own checks. It may pass.
func IsMediaError(err error) bool {
	return err != nil && slices.ContainsFunc(mediaErrors, func(candidate syscall.Errno) bool { return errors.Is(err, candidate) })
}
