package kernel

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// DeclareIOFlusher tells the kernel that this process serves block devices, so that neither its
// allocations nor its file writes wait for the dirty pages of those devices. It needs
// CAP_SYS_RESOURCE and a binary without cgo.
func DeclareIOFlusher() error {
	if _, _, errno := syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_SET_IO_FLUSHER, 1, 0, 0, 0, 0); errno != 0 {
		return os.NewSyscallError("prctl(PR_SET_IO_FLUSHER)", errno)
	}
	return nil
}
