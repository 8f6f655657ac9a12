package poller

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// SetReadDeadline implements net.Conn. After Serve, only the reader may call it, and it ends only a read that waits.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	if s.suspend == nil {
		return s.Conn.SetReadDeadline(deadline)
	}
	s.readDeadline = deadline
	return nil
}

// SetWriteDeadline is SetReadDeadline for the writer.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	if s.suspend == nil {
		return s.Conn.SetWriteDeadline(deadline)
	}
	s.writeDeadline = deadline
	return nil
}

// HasPeerClosed reports whether the connection has ended in both directions, even if input is still unread.
func (s *Socket) HasPeerClosed() bool {
	for {
		events, err := s.UseDescriptor(func(descriptor int) (int, error) {
			polled := [1]unix.PollFd{{Fd: int32(descriptor)}}
			_, err := unix.Poll(polled[:], 0)
			return int(polled[0].Revents), err
		})
		if !errors.Is(err, unix.EINTR) {
			return err != nil || events&(unix.POLLHUP|unix.POLLERR) != 0
		}
	}
}

// waitForInput leaves the reader's coroutine until the next event or the deadline.
func (s *Socket) waitForInput() error {
	if !s.readDeadline.IsZero() {
		timeout := time.Until(s.readDeadline)
		if timeout <= 0 {
			return os.ErrDeadlineExceeded
		}
		defer AfterFunc(timeout, s.resumeReader).Stop()
	}
	s.suspend(struct{}{})
	return nil
}

// resumeReader never runs the reader on the calling goroutine.
func (s *Socket) resumeReader() {
	if s.source.AddEvent() {
		go s.source.Run()
	}
}
