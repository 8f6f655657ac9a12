package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// maxInlineWrite is the most that a sender encrypts on its own goroutine.
	// Above it, encrypting for several peers in parallel gains more than the wake-up costs.
	maxInlineWrite = 40 << 10
	// writeChunkSize keeps plaintext and ciphertext in the processor's cache.
	writeChunkSize = 240 << 10
	// yieldReadBytes take about as long to receive as a chunk to encrypt.
	yieldReadBytes = 128 << 10
)

// frameSink is the sending half of a connection.
type frameSink interface {
	// writeFrame copies parts, unless header.hasImmutableParts, and does not block. It returns ErrQueueFull if
	// queueLimit bytes or more are queued, and discards frames once closed.
	writeFrame(header frameHeader, parts [][]byte, queueLimit int) error
	close()
}

// stream sends and receives frames on a network connection.
type stream struct {
	conn   net.Conn
	socket *socket // Nil if conn cannot be written without blocking.
	reader frameReader
	// yieldsCore is set for LaneBulk, before connect. Commits wait for the other lanes.
	yieldsCore bool
	// hasReceived is set whenever bytes arrive, also in the middle of a frame.
	hasReceived atomic.Bool
	// receivedBytes counts those bytes.
	receivedBytes atomic.Int64
	// startFlushFunc is startFlush, bound once so that a write does not allocate it.
	startFlushFunc func()

	mutex      sync.Mutex
	queue      sendQueue
	isFlushing bool // Some goroutine will write the queue.
	isClosed   bool
}

// newStream returns a stream that queues frames until connect.
func newStream() *stream {
	s := &stream{isFlushing: true}
	s.startFlushFunc = s.startFlush
	return s
}

// readLane waits for the first frame of an accepted connection, and leaves it to s.reader. It closes conn after an error.
func (s *stream) readLane(ctx context.Context, conn net.Conn) (Lane, error) {
	closeConn := func() { _ = getUnderlyingConn(conn).Close() }
	defer context.AfterFunc(ctx, closeConn)()
	s.reader.source = conn
	call, err := s.reader.peekCall()
	if err != nil {
		closeConn()
	}
	return Lane(call), err
}

func (s *stream) connect(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.conn, s.reader.source = conn, s
	s.socket, _ = getUnderlyingConn(conn).(*socket)
	if s.isClosed {
		_ = getUnderlyingConn(conn).Close()
	}
	go s.flushQueue()
}

// getUnderlyingConn skips the TLS layer, whose Close blocks on a peer that is not reading.
func getUnderlyingConn(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}

func (s *stream) Read(buffer []byte) (int, error) {
	length, err := s.conn.Read(buffer)
	s.hasReceived.Store(true)
	if totalBytes := s.receivedBytes.Add(int64(length)); totalBytes%yieldReadBytes < int64(length) {
		s.yieldCore()
	}
	return length, err
}

func (s *stream) yieldCore() {
	if s.yieldsCore {
		scheduling.YieldCore()
	}
}

func (s *stream) close() {
	s.mutex.Lock()
	conn := s.conn
	s.isClosed, s.queue = true, sendQueue{}
	s.mutex.Unlock()
	if conn != nil {
		_ = getUnderlyingConn(conn).Close()
	}
}

func (s *stream) writeFrame(header frameHeader, parts [][]byte, queueLimit int) error {
	mustFlush, err := s.enqueueFrame(header, parts, queueLimit)
	if !mustFlush {
		return err
	}
	isDeferred := s.socket != nil && bufferpool.SumLengths(parts) <= maxInlineWrite && poller.Defer(s.startFlushFunc)
	if !isDeferred {
		s.startFlush()
	}
	return nil
}

// startFlush writes the queue without blocking.
func (s *stream) startFlush() {
	isFlushed := s.socket != nil && s.flushInline()
	if !isFlushed {
		go s.flushQueue()
	}
}

func (s *stream) enqueueFrame(header frameHeader, parts [][]byte, queueLimit int) (mustFlush bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isClosed:
		return false, nil
	case s.queue.length >= queueLimit:
		return false, ErrQueueFull
	}
	s.queue.addFrame(header, parts)
	mustFlush, s.isFlushing = !s.isFlushing, true
	return mustFlush, nil
}

// takeQueue removes and returns the oldest frames if the queue holds at most maxLength bytes.
// If the queue is empty, the caller's turn as flusher ends.
func (s *stream) takeQueue(maxLength int) (queue *bufferpool.Buffer, isEmpty bool) {
	var taken queuedFrames
	s.mutex.Lock()
	if isEmpty = s.queue.length == 0; isEmpty {
		s.isFlushing = false
	} else if s.queue.length <= maxLength {
		taken = s.queue.takeOldest()
	}
	s.mutex.Unlock()
	return taken.joinParts(), isEmpty
}

// flushInline writes a short queue without blocking, and reports whether nothing is left.
func (s *stream) flushInline() bool {
	queue, isEmpty := s.takeQueue(maxInlineWrite)
	if queue == nil {
		return isEmpty
	}
	defer queue.Release()
	s.socket.startCapture(len(queue.Bytes))
	if _, err := s.conn.Write(queue.Bytes); err != nil {
		s.close()
	}
	if !s.socket.tryFlush() {
		return false
	}
	_, isEmpty = s.takeQueue(0)
	return isEmpty
}

// flushQueue blocks until the queue is empty or the connection has failed.
func (s *stream) flushQueue() {
	err := s.flushSocket()
	for err == nil {
		queue, isEmpty := s.takeQueue(unlimited)
		if isEmpty {
			return
		}
		err = s.writeChunks(queue.Bytes)
		queue.Release()
	}
	s.close()
}

func (s *stream) writeChunks(plaintext []byte) error {
	for chunk := range slices.Chunk(plaintext, writeChunkSize) {
		s.yieldCore()
		if s.socket != nil {
			s.socket.startCapture(len(chunk))
		}
		if _, err := s.conn.Write(chunk); err != nil {
			return err
		}
		s.yieldCore()
		if err := s.flushSocket(); err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) flushSocket() error {
	if s.socket == nil {
		return nil
	}
	return s.socket.flush()
}
