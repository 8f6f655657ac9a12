package nbd

import (
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxInlineDepth is the largest queue depth at which a message is written on the goroutine
	// that produced it. Above it, one thread wake-up per batch costs less than one system
	// call per message. See journal/nbd-server.md.
	maxInlineDepth = 4
	// socketBufferSize is the requested SO_SNDBUF. The kernel caps it at net.core.wmem_max.
	socketBufferSize = 4 << 20
)

// message is a request or a reply. The sender reads its parts, without copying, until onSent runs.
type message struct {
	parts [2][]byte // header and payload
	// onSent runs once, after the message was written or the connection failed. It must not block.
	onSent func()
}

// sender writes messages to a socket in order, and never blocks its caller.
// Callers bound the queue by limiting the requests in flight.
type sender struct {
	socket    net.Conn
	rawSocket syscall.RawConn // nil if socket has no file descriptor
	onError   func(error)

	// Method values, bound once so that sending does not allocate.
	drainQueueFunc   func()
	writeInlinedFunc func(descriptor uintptr) bool

	mutex   sync.Mutex
	queue   []*message
	writing bool // a goroutine owns the socket and the fields below; true whenever queue is not empty

	inlined   *message
	batch     []*message
	vectors   net.Buffers
	unwritten net.Buffers
}

func newSender(socket net.Conn, onError func(error)) *sender {
	s := &sender{socket: socket, onError: onError}
	s.drainQueueFunc, s.writeInlinedFunc = s.drainQueue, s.writeInlined
	if unixSocket, ok := socket.(*net.UnixConn); ok {
		// Both calls fail only on a closed socket, which the first write reports.
		_ = unixSocket.SetWriteBuffer(socketBufferSize)
		s.rawSocket, _ = unixSocket.SyscallConn()
	}
	return s
}

// send queues m. With inline set and the socket idle, it first tries a non-blocking write.
func (s *sender) send(m *message, inline bool) {
	s.mutex.Lock()
	wasWriting := s.writing
	s.writing = true
	if wasWriting || !inline || s.rawSocket == nil {
		s.queue = append(s.queue, m)
		s.mutex.Unlock()
		if !wasWriting {
			go s.drainQueueFunc()
		}
		return
	}
	s.mutex.Unlock()

	s.inlined = m
	_ = s.rawSocket.Write(s.writeInlinedFunc) // After an error m is incomplete, and drainQueue reports it.
	if len(m.parts[0])+len(m.parts[1]) > 0 {
		s.batch = append(s.batch, m)
		go s.drainQueueFunc()
		return
	}
	if s.takeBatch() {
		go s.drainQueueFunc()
	}
	m.onSent()
}

// writeInlined makes one write attempt and removes the written bytes from the message.
func (s *sender) writeInlined(descriptor uintptr) bool {
	written, err := unix.Writev(int(descriptor), s.inlined.parts[:])
	if err != nil {
		return true
	}
	for index, part := range s.inlined.parts {
		consumed := min(written, len(part))
		s.inlined.parts[index] = part[consumed:]
		written -= consumed
	}
	return true
}

// takeBatch moves the queue to the empty batch. If the queue is empty, it gives up the socket.
func (s *sender) takeBatch() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch, s.queue = s.queue, s.batch
	s.writing = len(s.batch) > 0
	return s.writing
}

func (s *sender) drainQueue() {
	for len(s.batch) > 0 || s.takeBatch() {
		for _, m := range s.batch {
			s.vectors = append(s.vectors, m.parts[:]...)
		}
		s.unwritten = s.vectors // WriteTo consumes its receiver.
		if _, err := s.unwritten.WriteTo(s.socket); err != nil {
			s.onError(err)
		}
		for _, m := range s.batch {
			m.onSent()
		}
		s.vectors, s.batch = s.vectors[:0], s.batch[:0]
	}
}
