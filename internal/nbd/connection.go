package nbd

import (
	"bufio"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/poller"
	"github.com/varve-storage/varve/internal/scheduling"
)

// Limits of one connection.
const (
	// maxRequestsInFlight counts requests from their receipt until their reply is written.
	maxRequestsInFlight = 1024
	// The size of the receive buffer is also the largest write that reaches the Backend without a copy.
	maxReceiveBufferSize = 256 << 10
	// The minimums apply while the node has no memory for connection buffers.
	minRequestsInFlight  = 32
	minReceiveBufferSize = 16 << 10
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

	client *scheduling.Client
	memory *exportMemory

	freeRequests chan *request
	reads        *readQueue
	// pendingWrites has the bit receiveEnded set once no further write can start. settled is closed when only that bit is left.
	pendingWrites atomic.Int32
	settled       chan struct{}
	refusals      refusalFence
	receivedBytes atomic.Int64 // read from socket

	// Only the receiving goroutine uses these fields.
	reader        *bufio.Reader
	needsDispatch bool
	requestCount  int   // allocated request objects
	bufferBytes   int64 // reserved from memory.buffers
}

const receiveEnded = 1 << 30

func newConnection(socket net.Conn, server *Server) *connection {
	socket = wrapSocket(socket)
	c := &connection{
		socket:       socket,
		backend:      server.backend,
		metrics:      server.options.Metrics,
		memory:       server.memory,
		freeRequests: make(chan *request, maxRequestsInFlight),
		settled:      make(chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	var hasPeerClosed func() bool
	if polled, canPoll := socket.(interface{ HasPeerClosed() bool }); canPoll {
		hasPeerClosed = polled.HasPeerClosed
	}
	c.client, c.reads = scheduling.NewClient(c.ctx, hasPeerClosed), newReadQueue(c)
	c.sender = newSender(socket, func(err error) {
		server.logConnectionError(err)
		_ = c.Close()
	})
	c.sender.stalls = c
	return c
}

// tryReserveBuffer reserves memory until the connection ends.
func (c *connection) tryReserveBuffer(byteCount int64) bool {
	isReserved := c.memory.buffers.TryReserve(byteCount)
	if isReserved {
		c.bufferBytes += byteCount
	}
	return isReserved
}

func (c *connection) allocateReceiveBuffer() {
	size := minReceiveBufferSize
	// The Backend may hold a copy of a write that waits.
	isReserved := c.tryReserveBuffer(2 * maxReceiveBufferSize)
	if isReserved {
		size = maxReceiveBufferSize
	}
	c.reader = bufio.NewReaderSize(c, size)
}

// endReceiving releases what only the receipt of requests needs.
func (c *connection) endReceiving() {
	c.reads.close()
	c.reader = nil
	c.memory.buffers.Release(c.bufferBytes)
	c.addPendingWrites(receiveEnded)
}

// addPendingWrites returns the new count.
func (c *connection) addPendingWrites(delta int32) int32 {
	count := c.pendingWrites.Add(delta)
	if count == receiveEnded {
		close(c.settled)
	}
	return count &^ receiveEnded
}

// Read is the source of c.reader. It runs only when the buffered requests are used up, so
// all writes that arrived together are dispatched together.
func (c *connection) Read(buffer []byte) (int, error) {
	c.dispatchWrites()
	length, err := c.socket.Read(buffer)
	c.receivedBytes.Add(int64(length))
	return length, err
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

func (c *connection) serve(options Options, beforeRequests func()) error {
	c.allocateReceiveBuffer()
	defer c.endReceiving() // After the replies, because a failed TryRead still needs a worker.
	if !options.SkipHandshake {
		if err := c.runHandshake(options.ExportName); err != nil {
			return err
		}
	}
	beforeRequests()
	err := poller.Serve(c.socket, c.receiveRequests)
	c.dispatchWrites()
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

// acquireRequest waits while the connection has its limit of unanswered requests.
func (c *connection) acquireRequest() (*request, error) {
	select {
	case r := <-c.freeRequests:
		return r, nil
	default:
	}
	canAllocate := c.requestCount < minRequestsInFlight || c.requestCount < maxRequestsInFlight && c.tryReserveBuffer(requestBytes)
	if canAllocate {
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
		if err := c.skipPayload(r, 0); err != nil {
			return err
		}
		r.sendError(invalid)
		return nil
	}
	switch {
	case r.length == 0: // This includes every flush: acknowledged writes are already durable.
		r.sendEmptyReply(true)
	case c.isFenced(r):
		if err := c.skipPayload(r, 0); err != nil {
			return err
		}
		c.refusals.refuseFencedChange(r)
	case r.command == commandWrite:
		return c.receiveWrite(r)
	case r.command == commandTrim || r.command == commandWriteZeroes:
		c.countWrite()
		c.backend.StartZero(c.client, block.Offset(r.offset), uint64(r.length), r.completeWriteFunc)
	case r.command == commandRead && isSerial && c.reader.Buffered() == 0:
		poller.RunDetached(c.socket, r.tryRead)
	default:
		c.reads.queueRequest(r)
	}
	return nil
}

// skipPayload discards the payload of r, if it has one, of which receivedLength bytes were already consumed.
func (c *connection) skipPayload(r *request, receivedLength int) (err error) {
	if r.command == commandWrite {
		_, err = c.reader.Discard(int(r.length) - receivedLength)
	}
	return err
}

func (c *connection) receiveWrite(r *request) error {
	if int(r.length) > c.reader.Size() {
		return c.receiveLargeWrite(r)
	}
	data, err := consumeBytes(c.reader, int(r.length))
	if err == nil {
		c.startWrite(r, data)
	}
	return err
}

func (c *connection) startWrite(r *request, data []byte) {
	c.countWrite()
	c.backend.StartWrite(c.client, block.Offset(r.offset), data, r.completeWriteFunc)
}

func (c *connection) countWrite() {
	c.addPendingWrites(1)
	c.needsDispatch = true
}
