package nbd

import (
	"bufio"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Limits of one connection.
const (
	// maxRequestsInFlight counts requests from their receipt until their reply is written.
	maxRequestsInFlight = blockio.MaxRequestsInFlight
	// The size of the receive buffer is also the largest write that reaches the Backend without a copy.
	maxReceiveBufferSize = 256 << 10
	// The minimums apply while the node has no memory for connection buffers.
	minRequestsInFlight  = 32
	minReceiveBufferSize = 16 << 10
)

// connection is the server's side of one socket. One goroutine receives requests and starts
// them; whichever goroutine completes a request sends its reply.
type connection struct {
	socket   net.Conn
	backend  blockio.Backend
	metrics  *blockio.Metrics
	sender   *sender
	features features
	ctx      context.Context // canceled by Close
	cancel   context.CancelFunc

	client *scheduling.Client
	memory *exportMemory

	freeRequests chan *request
	queue        *blockio.Queue
	// pendingWrites has the bit receiveEnded set once no further write can start. settled is closed when only that bit is left.
	pendingWrites atomic.Int32
	settled       chan struct{}
	refusals      refusalFence
	receivedBytes atomic.Int64 // read from socket

	// Only the receiving goroutine uses these fields.
	reader       *bufio.Reader
	requestCount int   // allocated request objects
	bufferBytes  int64 // reserved from memory.Buffers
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
	c.client = scheduling.NewClient(c.ctx, hasPeerClosed)
	c.queue = blockio.NewQueue(c.ctx, blockio.Config{
		Backend: c.backend, Client: c.client, Memory: c.memory.Memory, Metrics: c.metrics,
	})
	c.sender = newSender(socket, func(err error) {
		server.logConnectionError(err)
		_ = c.Close()
	})
	c.sender.stalls = c
	return c
}

// tryReserveBuffer reserves memory until the connection ends.
func (c *connection) tryReserveBuffer(byteCount int64) bool {
	isReserved := c.memory.Buffers.TryReserve(byteCount)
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
	c.reader = nil
	c.memory.Buffers.Release(c.bufferBytes)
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
	c.queue.Dispatch()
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
	defer c.endReceiving()
	if !options.SkipHandshake {
		if err := c.runHandshake(options.ExportName); err != nil {
			return err
		}
	}
	beforeRequests()
	err := poller.Serve(c.socket, c.receiveRequests)
	c.queue.Dispatch()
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
		r.setHeader(header)
		if err := c.startRequest(r); err != nil {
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
	c.queue.Dispatch()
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
func (c *connection) startRequest(r *request) error {
	if invalid := c.acceptRequest(r); invalid != nil {
		if err := c.skipPayload(r, 0); err != nil {
			return err
		}
		r.sendError(invalid)
		return nil
	}
	switch {
	case c.isFenced(r):
		if err := c.skipPayload(r, 0); err != nil {
			return err
		}
		c.refusals.refuseFencedChange(r)
	case r.command == commandWrite:
		return c.receiveWrite(r)
	default:
		c.passToQueue(r, nil)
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
		c.passToQueue(r, data)
	}
	return err
}

func (c *connection) passToQueue(r *request, data []byte) {
	if r.Operation.IsChange() {
		c.addPendingWrites(1)
	}
	c.queue.Start(r.Request, data)
}
