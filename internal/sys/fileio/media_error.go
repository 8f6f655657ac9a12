package fileio

import (
	"errors"
	"syscall"
)

// IsMediaError reports whether err is that of a bad sector or of a failed checksum of the file system.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}
