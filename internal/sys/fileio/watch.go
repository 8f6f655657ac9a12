package fileio

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// WatchRemovals calls report after a name in directory was deleted or renamed, until stop. It misses a directory that is created again.
func WatchRemovals(directory string, report func()) (stop func(), err error) {
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	events := os.NewFile(uintptr(descriptor), directory)
	if _, err := unix.InotifyAddWatch(descriptor, directory, unix.IN_DELETE|unix.IN_MOVE|unix.IN_MOVE_SELF); err != nil {
		return nil, errors.Join(os.NewSyscallError("inotify_add_watch", err), events.Close())
	}
	go func() {
		for buffer := make([]byte, 4096); ; report() {
			if _, err := events.Read(buffer); err != nil {
				return
			}
		}
	}()
	return func() { _ = events.Close() }, nil
}
