package poller

import (
	"errors"
	"iter"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/notify"
)

// Socket is a stream socket that Serve can move from Go's poller to this one. After that,
// only the function passed to Serve may read, and only one goroutine at a time may write.
type Socket struct {
	net.Conn
	raw syscall.RawConn
	// isStream is false for a device. isDrained means that the last read of a stream has emptied it.
	isStream, isDrained bool
	// suspend leaves the reader's coroutine until the next event.
	suspend func(struct{}) bool
	// vectors is reused, whereas unix.Writev allocates.
	vectors                     []unix.Iovec
	readDeadline, writeDeadline time.Time

	// readMutex makes a read and its addition to readBytes atomic. It follows mutex.
	readMutex sync.Mutex
	readBytes int64

	// mutex is held for reading during each system call on descriptor. None of them blocks.
	mutex      sync.RWMutex
	isClosed   bool
	descriptor int
	// These are nil until the socket has moved.
	poller *poller
	source *source
}

// WrapConn returns a *Socket, or conn itself if it has no descriptor. Only the result may be closed.
func WrapConn(conn net.Conn) net.Conn {
	if system, ok := conn.(syscall.Conn); ok {
		if raw, err := system.SyscallConn(); err == nil {
			s := &Socket{Conn: conn, raw: raw}
			switch conn.(type) {
			case *net.TCPConn, *net.UnixConn:
				s.isStream = true
			}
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
	reader := &source{Runner: Runner{Handler: func() { resume() }}, writable: make(chan struct{}, 1)}
	reader.AddEvent() // No worker may run receive before the move is complete.
	if err := s.moveDescriptor(reader); err != nil {
		stop()
		return receive() // Go's poller also works.
	}
	go reader.Run()
	return <-result
}

func (s *Socket) moveDescriptor(reader *source) error {
	p, err := getPoller()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	duplicate, err := unix.FcntlInt(uintptr(s.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	if err := p.addSource(duplicate, reader); err != nil {
		return errors.Join(err, unix.Close(duplicate))
	}
	s.poller, s.source, s.descriptor = p, reader, duplicate
	_ = s.Conn.Close() // The duplicate keeps the connection open.
	return nil
}

// Close ends a waiting read or write. It never runs the reader on the calling goroutine.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasClosed := s.isClosed
	if s.isClosed = true; s.source == nil || wasClosed {
		return s.Conn.Close()
	}
	notify.Send(s.source.writable)
	s.resumeReader()
	return errors.Join(s.poller.removeSource(s.descriptor), unix.Close(s.descriptor))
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

// Read does not call ReadWith, whose argument escapes to the heap.
func (s *Socket) Read(buffer []byte) (int, error) {
	if s.suspend == nil {
		return s.readWithGoPoller(func(descriptor int) (int, error) { return s.readDescriptor(descriptor, buffer) })
	}
	// New input causes an event, so a read that would fail with EAGAIN is skipped. The end of the input may have shared the last event.
	if s.isDrained && s.readDeadline.IsZero() && !s.source.hasHangup.Load() {
		s.suspend(struct{}{})
	}
	length, err := s.readAfterEvents(func(descriptor int) (int, error) { return s.readDescriptor(descriptor, buffer) })
	noteReceivedBytes(length)
	s.isDrained = s.isStream && err == nil && length < len(buffer)
	return length, err
}

// ReadWith is UseDescriptor for the reader. While read returns EAGAIN, it waits for input and repeats it.
func (s *Socket) ReadWith(read func(descriptor int) (int, error)) (int, error) {
	if s.suspend == nil {
		return s.readWithGoPoller(read)
	}
	return s.readAfterEvents(read)
}

func (s *Socket) readAfterEvents(read func(descriptor int) (int, error)) (int, error) {
	for {
		length, err := s.UseDescriptor(read)
		if errors.Is(err, unix.EAGAIN) {
			if err := s.waitForInput(); err != nil {
				return 0, err
			}
			continue
		}
		return length, err
	}
}

// transferBytes is a read or writev system call. On a stream it cannot block, so the runtime need not be told of it.
func (s *Socket) transferBytes(call uintptr, descriptor int, address unsafe.Pointer, count int) (int, unix.Errno) {
	if s.isStream {
		length, _, errno := unix.RawSyscall(call, uintptr(descriptor), uintptr(address), uintptr(count))
		return int(length), errno
	}
	length, _, errno := unix.Syscall(call, uintptr(descriptor), uintptr(address), uintptr(count))
	return int(length), errno
}
