package nbd

import (
	"net"
	"sync"

	"github.com/varve-storage/varve/internal/sys/poller"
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
	// repeatable is set while a reply holds reserved memory.
	repeatable repeatableReply
}

// sender writes messages to a socket in order, and never blocks its caller.
// Callers bound the queue by limiting the requests in flight.
type sender struct {
	socket  net.Conn
	polled  *poller.Socket // nil if socket has no file descriptor
	onError func(error)
	stalls  stallHandler // nil in a client
	// These methods are bound once, so that sending does not allocate.
	drainQueueFunc, tryDrainQueueFunc func()

	mutex     sync.Mutex
	queue     []*message
	isStalled bool
	writing   bool // a goroutine owns the socket and the fields below; true whenever queue is not empty

	batch   []*message
	vectors [][]byte
}

// wrapSocket prepares socket for a sender.
func wrapSocket(socket net.Conn) net.Conn {
	if unixSocket, ok := socket.(*net.UnixConn); ok {
		_ = unixSocket.SetWriteBuffer(socketBufferSize) // It fails only on a closed socket, which the first write reports.
	}
	return poller.WrapConn(socket)
}

func newSender(socket net.Conn, onError func(error)) *sender {
	s := &sender{socket: socket, onError: onError}
	s.polled, _ = socket.(*poller.Socket)
	s.drainQueueFunc, s.tryDrainQueueFunc = s.drainQueue, s.tryDrainQueue
	return s
}

// send queues m. With inline set and the socket idle, it first tries a non-blocking write.
func (s *sender) send(m *message, inline bool) {
	s.mutex.Lock()
	if s.isStalled && m.repeatable != nil {
		s.mutex.Unlock()
		m.repeatable.repeatLater()
		return
	}
	wasWriting := s.writing
	s.writing = true
	if wasWriting || !inline || s.polled == nil {
		s.queue = append(s.queue, m)
		s.mutex.Unlock()
		if !wasWriting {
			s.startDraining()
		}
		return
	}
	s.mutex.Unlock()

	if remainder, _ := s.polled.TryWrite(m.parts[:]); len(remainder) > 0 { // drainQueue reports an error.
		s.batch = append(s.batch, m)
		go s.drainQueueFunc()
		return
	}
	if s.takeBatch() {
		go s.drainQueueFunc()
	}
	m.onSent()
}

// takeBatch moves the queue to the empty batch. If the queue is empty, it gives up the socket.
func (s *sender) takeBatch() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch, s.queue = s.queue, s.batch
	s.writing = len(s.batch) > 0
	return s.writing
}

// startDraining prefers the poller's thread, which writes the replies of all its ready events together.
func (s *sender) startDraining() {
	isDeferred := s.polled != nil && poller.Defer(s.tryDrainQueueFunc)
	if !isDeferred {
		go s.drainQueueFunc()
	}
}

// tryDrainQueue writes the queue once without blocking, and leaves the rest to drainQueue.
func (s *sender) tryDrainQueue() {
	s.takeBatch()
	s.collectVectors()
	if remainder, _ := s.polled.TryWrite(s.vectors); len(remainder) > 0 { // drainQueue reports an error.
		for index, m := range s.batch {
			m.parts = [2][]byte(s.vectors[2*index:])
		}
		go s.drainQueueFunc()
		return
	}
	s.finishBatch()
	hasBatch := s.takeBatch()
	if hasBatch {
		go s.drainQueueFunc()
	}
}

func (s *sender) drainQueue() {
	for len(s.batch) > 0 || s.takeBatch() {
		s.collectVectors()
		if err := s.writeBatch(); err != nil {
			s.onError(err)
		}
		s.finishBatch()
	}
}

func (s *sender) collectVectors() {
	s.vectors = s.vectors[:0]
	for _, m := range s.batch {
		s.vectors = append(s.vectors, m.parts[:]...)
	}
}

func (s *sender) finishBatch() {
	for _, m := range s.batch {
		m.onSent()
	}
	clear(s.vectors)
	s.batch = s.batch[:0]
}

func (s *sender) writeVectors(vectors ...[]byte) error {
	if s.polled != nil {
		return s.polled.WriteParts(vectors)
	}
	_, err := new(net.Buffers(vectors)).WriteTo(s.socket)
	return err
}
