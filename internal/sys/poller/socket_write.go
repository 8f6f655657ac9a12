package poller

import (
	"cmp"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorCount is IOV_MAX.
const maxVectorCount = 1024

// TryWrite writes as much of parts as the kernel accepts without blocking, and returns the
// remainder. It removes the written bytes from the elements of parts.
func (s *Socket) TryWrite(parts [][]byte) (remainder [][]byte, err error) {
	remainder = parts
	_, err = s.UseDescriptor(func(descriptor int) (_ int, err error) {
		remainder, err = s.writeVectors(descriptor, parts)
		return 0, err
	})
	return remainder, err
}

func (s *Socket) writeVectors(descriptor int, parts [][]byte) (remainder [][]byte, err error) {
	for len(parts) > 0 {
		vectors := s.vectors[:0]
		for _, part := range parts[:min(len(parts), maxVectorCount)] {
			vectors = append(vectors, unix.Iovec{Base: unsafe.SliceData(part), Len: uint64(len(part))})
		}
		written, errno := s.transferBytes(unix.SYS_WRITEV, descriptor, unsafe.Pointer(&vectors[0]), len(vectors))
		clear(vectors)
		if s.vectors = vectors; errno == unix.EAGAIN {
			break
		} else if errno != 0 {
			return parts, os.NewSyscallError("writev", errno)
		}
		for len(parts) > 0 && len(parts[0]) <= written {
			written -= len(parts[0])
			parts[0], parts = nil, parts[1:]
		}
		if written > 0 {
			parts[0] = parts[0][written:]
		}
	}
	return parts, nil
}

func (s *Socket) Write(data []byte) (int, error) {
	if s.suspend == nil {
		return s.Conn.Write(data)
	}
	parts := [][]byte{data}
	err := s.WriteParts(parts)
	return len(data) - len(parts[0]), err
}

// WriteParts is TryWrite, but waits until everything is written.
func (s *Socket) WriteParts(parts [][]byte) error {
	remainder, err := s.TryWrite(parts)
	if err != nil || len(remainder) == 0 {
		return err
	}
	if s.suspend != nil {
		return s.writeAfterEvents(remainder)
	}
	return s.writeInRuntimePoller(remainder)
}

func (s *Socket) writeInRuntimePoller(parts [][]byte) (err error) {
	waitErr := s.raw.Write(func(descriptor uintptr) bool {
		parts, err = s.writeVectors(int(descriptor), parts)
		return err != nil || len(parts) == 0
	})
	return cmp.Or(waitErr, err)
}

// writeAfterEvents watches for buffer space only while it waits, because each read by the peer can cause such an event.
func (s *Socket) writeAfterEvents(parts [][]byte) error {
	err := s.selectEvents(unix.EPOLLIN | unix.EPOLLOUT)
	defer func() { _ = s.selectEvents(unix.EPOLLIN) }() // It fails only after Close.
	var expired <-chan time.Time
	if !s.writeDeadline.IsZero() {
		expired = time.After(time.Until(s.writeDeadline))
	}
	for err == nil && len(parts) > 0 {
		select {
		case <-s.source.writable:
			parts, err = s.TryWrite(parts)
		case <-expired:
			err = os.ErrDeadlineExceeded
		}
	}
	return err
}

func (s *Socket) selectEvents(events uint32) error {
	_, err := s.UseDescriptor(func(descriptor int) (int, error) {
		return 0, s.poller.controlSource(unix.EPOLL_CTL_MOD, descriptor, events)
	})
	return err
}
