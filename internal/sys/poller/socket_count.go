package poller

import (
	"cmp"
	"errors"
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CountArrivedBytes returns how many bytes have arrived so far, read or not. Any goroutine may call it.
func (s *Socket) CountArrivedBytes() (byteCount int64, err error) {
	unreadBytes, err := s.UseDescriptor(func(descriptor int) (int, error) {
		s.readMutex.Lock()
		defer s.readMutex.Unlock()
		byteCount = s.readBytes
		return unix.IoctlGetInt(descriptor, unix.SIOCINQ)
	})
	return byteCount + int64(unreadBytes), err
}

// readDescriptor is one read that does not block.
func (s *Socket) readDescriptor(descriptor int, buffer []byte) (int, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	length, errno := s.transferBytes(unix.SYS_READ, descriptor, unsafe.Pointer(unsafe.SliceData(buffer)), len(buffer))
	if errno != 0 {
		return 0, errno
	}
	if length == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	s.readBytes += int64(length)
	return length, nil
}

// readWithGoPoller is ReadWith for a socket that has not moved.
func (s *Socket) readWithGoPoller(read func(descriptor int) (int, error)) (length int, err error) {
	waitErr := s.raw.Read(func(descriptor uintptr) bool {
		length, err = read(int(descriptor))
		return !errors.Is(err, unix.EAGAIN)
	})
	return length, cmp.Or(waitErr, err)
}
