package nbd

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
	"github.com/varve-storage/varve/internal/poller"
	"github.com/varve-storage/varve/internal/scheduling"
)

// Limits of one connection.
const (
	// maxRequestsInFlight counts requests from their receipt until their reply is written.
	maxRequestsInFlight = 1024
	maxReadWorkers      = 128
	maxReadBufferBytes  = 2 * MaxPayloadSize
	// receiveBufferSize is also the largest write that reaches the Backend without a copy.
	receiveBufferSize = 256 << 10
)

// connection is the server's side of one socket. One goroutine receives requests and starts
// writes and serial reads; workers run the other reads; whichever goroutine completes a request sends its reply.
type connection struct {
	socket   net.Conn
	backend  Backend
	metrics  *Metrics
	sender   *sender
	features features
	ctx      context.Context // canceled by Close
	cancel   context.CancelFunc

	freeRequests  chan *request
	pendingWrites atomic.Int32
	pendingReads  atomic.Int32
	readMemory    *semaphore.Weighted

	readMutex         sync.Mutex
	readQueue         chan *request
	isReadQueueClosed bool
	workerCount       int32

	// Only the receiving goroutine uses these fields.
	reader        *bufio.Reader
	needsDispatch bool
	requestCount  int // allocated request objects
}

func newConnection(socket net.Conn, backend Backend, metrics *Metrics) *connection {
	socket = wrapSocket(socket)
	c := &connection{
		socket:       socket,
		backend:      backend,
		metrics:      metrics,
		freeRequests: make(chan *request, maxRequestsInFlight),
		readQueue:    make(chan *request, maxRequestsInFlight),
		readMemory:   semaphore.NewWeighted(maxReadBufferBytes),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.sender = newSender(socket, func(error) { _ = c.Close() })
	c.reader = bufio.NewReaderSize(c, receiveBufferSize)
	return c
}

// Read is the source of c.reader. It runs only when the buffered requests are used up, so
// all writes that arrived together are dispatched together.
func (c *connection) Read(buffer []byte) (int, error) {
	c.dispatchWrites()
	return c.socket.Read(buffer)
}

// Close ends the connection without waiting for the requests in flight.
func (c *connection) Close() error {
	// The socket closes first, so that no client receives the error of a canceled read.
	defer c.cancel()
	return c.socket.Close()
}

func (c *connection) dispatchWrites() {
	if c.needsDispatch {
		c.needsDispatch = false
		c.backend.Dispatch()
	}
}

func (c *connection) runHandshake(exportName string) (err error) {
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	negotiation := handshake{backend: c.backend, exportName: exportName}
	if c.features, err = negotiation.negotiate(c.reader, c.socket); err != nil {
		return err
	}
	return c.socket.SetDeadline(time.Time{})
}

func (c *connection) serve(options Options) error {
	if !options.SkipHandshake {
		if err := c.runHandshake(options.ExportName); err != nil {
			return err
		}
	}
	err := poller.Serve(c.socket, c.receiveRequests)
	c.dispatchWrites()
	defer c.closeReadQueue() // A failed TryRead still needs a worker.
	if err == nil {
		c.waitForReplies()
	}
	return err
}

// receiveRequests returns nil after a disconnect request.
func (c *connection) receiveRequests() error {
	for c.ctx.Err() == nil {
		data, err := consumeBytes(c.reader, requestHeaderSize)
		if err != nil {
			return err
		}
		header, err := parseRequestHeader(data)
		if err != nil || header.command == commandDisconnect {
			return err
		}
		r, err := c.acquireRequest()
		if err != nil {
			return err
		}
		isSerial := len(c.freeRequests) == c.requestCount-1 && header.length <= poller.MaxSerialLength
		scheduling.NoteRequest(isSerial)
		r.requestHeader, r.receivedAt = header, time.Now()
		if err := c.startRequest(r, isSerial); err != nil {
			return err
		}
	}
	return c.ctx.Err()
}

// consumeBytes returns the next length bytes in reader's buffer. They are valid until the next read.
func consumeBytes(reader *bufio.Reader, length int) ([]byte, error) {
	data, err := reader.Peek(length)
	if err != nil {
		return nil, err
	}
	_, err = reader.Discard(length)
	return data, err
}

// acquireRequest waits while maxRequestsInFlight requests are unanswered.
func (c *connection) acquireRequest() (*request, error) {
	select {
	case r := <-c.freeRequests:
		return r, nil
	default:
	}
	if c.requestCount < maxRequestsInFlight {
		c.requestCount++
		return newRequest(c), nil
	}
	c.dispatchWrites()
	select {
	case r := <-c.freeRequests:
		return r, nil
	case <-c.ctx.Done():
		return nil, c.ctx.Err()
	}
}

func (c *connection) waitForReplies() {
	for range c.requestCount {
		select {
		case <-c.freeRequests:
		case <-c.ctx.Done():
			return
		}
	}
}

// startRequest returns an error only if the connection cannot continue.
func (c *connection) startRequest(r *request, isSerial bool) error {
	if invalid := c.validateRequest(r.requestHeader); invalid != nil {
		if r.command == commandWrite {
			if _, err := io.CopyN(io.Discard, c.reader, int64(r.length)); err != nil {
				return err
			}
		}
		r.sendError(invalid)
		return nil
	}
	switch {
	case r.length == 0: // This includes every flush: acknowledged writes are already durable.
		r.sendEmptyReply(true)
	case r.command == commandWrite:
		return c.receiveWrite(r)
	case r.command == commandTrim || r.command == commandWriteZeroes:
		c.countWrite()
		c.backend.StartZero(block.Offset(r.offset), uint64(r.length), r.completeWriteFunc)
	case r.command == commandRead && isSerial && c.reader.Buffered() == 0:
		poller.RunDetached(c.socket, r.tryRead)
	default:
		c.queueRead(r)
	}
	return nil
}

func (c *connection) receiveWrite(r *request) (err error) {
	var data []byte
	if r.length <= receiveBufferSize {
		data, err = consumeBytes(c.reader, int(r.length))
	} else {
		buffer := bufferpool.Get(int(r.length))
		defer buffer.Release()
		data = buffer.Bytes
		_, err = io.ReadFull(c.reader, data)
	}
	if err != nil {
		return err
	}
	c.countWrite()
	c.backend.StartWrite(block.Offset(r.offset), data, r.completeWriteFunc)
	return nil
}

func (c *connection) countWrite() {
	c.pendingWrites.Add(1)
	c.needsDispatch = true
}

// queueRead passes a read or block status request to a worker. It never blocks.
// It discards the request if the connection has ended.
func (c *connection) queueRead(r *request) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.isReadQueueClosed {
		return
	}
	if c.pendingReads.Add(1) > c.workerCount && c.workerCount < maxReadWorkers {
		c.workerCount++
		go c.runReadWorker()
	}
	c.readQueue <- r
}

func (c *connection) closeReadQueue() {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.isReadQueueClosed = true
	close(c.readQueue)
}

func (c *connection) runReadWorker() {
	for r := range c.readQueue {
		if r.command == commandRead {
			r.serveRead()
		} else {
			r.serveBlockStatus()
		}
		c.pendingReads.Add(-1)
	}
}
