package fileio

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryBlockStatusIsClassified(t *testing.T) {
	for errno, expected := range map[syscall.Errno]bool{
		syscall.EIO: true, syscall.ENODATA: true, syscall.EILSEQ: true, syscall.ETIMEDOUT: true, syscall.ETIME: true, syscall.ENOLINK: true,
		syscall.EREMOTEIO: true, syscall.EBADE: true, syscall.ENODEV: true, syscall.EBADMSG: true, syscall.EUCLEAN: true,
		syscall.ENOSPC: false, syscall.ENOMEM: false, syscall.EAGAIN: false, syscall.EBUSY: false, syscall.EINVAL: false,
		syscall.EOPNOTSUPP: false, syscall.ETOOMANYREFS: false, syscall.EOVERFLOW: false, syscall.EREMCHG: false, syscall.EACCES: false,
	} {
		require.Equal(t, expected, IsMediaError(&fs.PathError{Op: "read", Path: "file", Err: errno}), errno.Error())
	}
}
