package poller

import (
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Socket is a stream socket that Serve can move from Go's poller to this one. After that, it has no
// deadlines, only the function passed to Serve may read, and only one goroutine at a time may write.
type Socket struct {
	net.Conn
	raw syscall.RawConn
	// suspend leaves the reader's coroutine until the next event.
	suspend func(struct{}) bool
	// vectors is reused, whereas unix.Writev allocates.
	vectors []unix.Iovec

	// mutex is held for reading during each system call on descriptor. None of them blocks.
	mutex      sync.RWMutex
	isClosed   bool
	source     *source // Nil until the socket has moved.
	descriptor int
	// blockedWriter is a duplicate of descriptor in Go's poller, while a write waits for buffer space.
	blockedWriter *os.File
}

// WrapConn returns a *Socket, or conn itself if it has no descriptor. Only the result may be closed.
func WrapConn(conn net.Conn) net.Conn {
	if system, ok := conn.(syscall.Conn); ok {
		if raw, err := system.SyscallConn(); err == nil {
			s := &Socket{Conn: conn, raw: raw}
			s.isClosed = raw.Control(func(descriptor uintptr) { s.descriptor = int(descriptor) }) != nil
			return s
		}
	}
	return conn
}

// Serve calls receive, which reads conn, and returns its result. For a *Socket, receive runs as a
// coroutine of the poller's workers. No read or write may be in progress at the call.
func Serve(conn net.Conn, receive func() error) error {
	s, isSocket := conn.(*Socket)
	if !isSocket {
		return receive()
	}
	result := make(chan error, 1)
	resume, stop := iter.Pull(func(suspend func(struct{}) bool) {
		s.suspend = suspend
		result <- receive()
	})
	reader := &source{handler: func() { resume() }}
	if err := s.moveDescriptor(reader); err != nil {
		stop()
		return receive() // Go's poller also works.
	}
	reader.handleEvent()
	return <-result
}

// RunDetached is `go task()` for the function passed to Serve, which must read conn next. If that read
// has to wait, task runs on the same thread, without a wake-up.
func RunDetached(conn net.Conn, task func()) {
	if s, isSocket := conn.(*Socket); isSocket && s.suspend != nil && s.source.detachedTask == nil {
		s.source.detachedTask = task
	} else {
		go task()
	}
}

func (s *Socket) moveDescriptor(reader *source) error {
	p, err := getPoller()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	duplicate, err := s.duplicateLocked()
	if err != nil {
		return err
	}
	if err := p.addSource(duplicate, reader); err != nil {
		return errors.Join(err, unix.Close(duplicate))
	}
	s.source, s.descriptor = reader, duplicate
	_ = s.Conn.Close() // The duplicate keeps the connection open.
	return nil
}

func (s *Socket) duplicateLocked() (int, error) {
	if s.isClosed {
		return 0, net.ErrClosed
	}
	duplicate, err := unix.FcntlInt(uintptr(s.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	return duplicate, os.NewSyscallError("fcntl", err)
}

// Close ends a waiting read or write. It never runs the reader on the calling goroutine.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasClosed := s.isClosed
	if s.isClosed = true; s.source == nil || wasClosed {
		return s.Conn.Close()
	}
	if s.blockedWriter != nil {
		_ = s.blockedWriter.Close() // The writer may have closed it.
	}
	go s.source.handleEvent()
	p, err := getPoller()
	return errors.Join(err, p.removeSource(s.descriptor), unix.Close(s.descriptor))
}

// SyscallConn implements syscall.Conn until Serve.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

// UseDescriptor returns the result of use, which must not block, or net.ErrClosed.
func (s *Socket) UseDescriptor(use func(descriptor int) (int, error)) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	result, err := use(s.descriptor)
	return max(result, 0), err
}

func (s *Socket) Read(buffer []byte) (int, error) {
	if s.suspend == nil {
		return s.Conn.Read(buffer)
	}
	for {
		length, err := s.UseDescriptor(func(descriptor int) (int, error) { return unix.Read(descriptor, buffer) })
		if errors.Is(err, unix.EAGAIN) {
			s.suspend(struct{}{})
			continue
		}
		if task := s.source.takeDetachedTask(); task != nil {
			go task()
		}
		if err == nil && length == 0 && len(buffer) > 0 {
			err = io.EOF
		}
		return length, err
	}
}
