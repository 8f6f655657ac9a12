package nbd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
)

// ErrDisconnected reports that the connection ended before the reply. The outcome of a write is unknown.
var ErrDisconnected = errors.New("NBD connection ended")

// Extent is a range of an export with one allocation state.
type Extent struct {
	Length    uint64
	Allocated bool
}

// Client is one pipelined connection. It is safe for concurrent use, and sends requests in call order.
//
// A Start method blocks only while 1,024 requests are in flight. It uses its buffer until done
// runs. done runs exactly once, possibly inside the Start call, and must not block.
//
// NBD cannot cancel a request, so a blocking method whose context ends closes the connection.
type Client struct {
	socket      net.Conn
	reader      *bufio.Reader
	sender      *sender
	size        uint64
	exportFlags uint16
	callSlots   chan struct{}
	receiveDone chan struct{}

	mutex      sync.Mutex
	calls      map[uint64]*call // by cookie
	nextCookie uint64
	failure    error // wraps ErrDisconnected
}

// call is one request in flight on the client.
type call struct {
	requestHeader
	buffer  []byte    // payload of a write, or destination of a read
	extents *[]Extent // destination of a block status request
	done    func(error)

	message       message
	encodedHeader [requestHeaderSize]byte
	receivedBytes int
	err           error
	// finishedSteps counts two events in either order: the request is sent, and the reply is complete.
	finishedSteps atomic.Int32
}

func (c *call) finishStep() {
	if c.finishedSteps.Add(1) == 2 {
		c.done(c.err)
	}
}

// Dial connects to an nbd+unix URI. ctx limits only the connection setup.
func Dial(ctx context.Context, uri string) (*Client, error) {
	socketPath, exportName, err := ParseURI(uri)
	if err != nil {
		return nil, err
	}
	var dialer net.Dialer
	socket, err := dialer.DialContext(ctx, "unix", socketPath)
	if err != nil {
		return nil, fmt.Errorf("connect to NBD export: %w", err)
	}
	return NewClient(ctx, socket, exportName)
}

// NewClient negotiates an export on socket, which it then owns. ctx limits only the negotiation.
func NewClient(ctx context.Context, socket net.Conn, exportName string) (*Client, error) {
	socket = wrapSocket(socket)
	c := &Client{
		socket:      socket,
		reader:      bufio.NewReaderSize(socket, 64<<10),
		callSlots:   make(chan struct{}, maxRequestsInFlight),
		receiveDone: make(chan struct{}),
		calls:       make(map[uint64]*call),
	}
	c.sender = newSender(socket, c.disconnect)
	stop := context.AfterFunc(ctx, func() { c.disconnect(ctx.Err()) })
	err := c.negotiate(exportName)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		c.disconnect(err)
		return nil, fmt.Errorf("NBD handshake: %w", err)
	}
	go c.receiveReplies()
	return c, nil
}

// GetSize returns the size of the export in bytes at the time of the handshake.
func (c *Client) GetSize() uint64 { return c.size }

// IsReadOnly reports whether the export refuses changes.
func (c *Client) IsReadOnly() bool { return c.exportFlags&exportReadOnly != 0 }

// StartRead starts to fill buffer from offset.
func (c *Client) StartRead(offset block.Offset, buffer []byte, done func(error)) {
	c.startCall(commandRead, offset, uint64(len(buffer)), &call{buffer: buffer, done: done})
}

// StartWrite starts to write data at offset. Like all changes, it sets FUA if the server supports it.
func (c *Client) StartWrite(offset block.Offset, data []byte, done func(error)) {
	c.startCall(commandWrite, offset, uint64(len(data)), &call{buffer: data, done: done})
}

// StartZero starts a write-zeroes request. length must be less than 4 GiB.
func (c *Client) StartZero(offset block.Offset, length uint64, done func(error)) {
	c.startCall(commandWriteZeroes, offset, length, &call{done: done})
}

// StartTrim starts a trim request. length must be less than 4 GiB.
func (c *Client) StartTrim(offset block.Offset, length uint64, done func(error)) {
	c.startCall(commandTrim, offset, length, &call{done: done})
}

// Read is the blocking form of StartRead.
func (c *Client) Read(ctx context.Context, offset block.Offset, buffer []byte) error {
	return c.waitForCall(ctx, func(done func(error)) { c.StartRead(offset, buffer, done) })
}

// Write is the blocking form of StartWrite.
func (c *Client) Write(ctx context.Context, offset block.Offset, data []byte) error {
	return c.waitForCall(ctx, func(done func(error)) { c.StartWrite(offset, data, done) })
}

// Zero is the blocking form of StartZero.
func (c *Client) Zero(ctx context.Context, offset block.Offset, length uint64) error {
	return c.waitForCall(ctx, func(done func(error)) { c.StartZero(offset, length, done) })
}

// Trim is the blocking form of StartTrim.
func (c *Client) Trim(ctx context.Context, offset block.Offset, length uint64) error {
	return c.waitForCall(ctx, func(done func(error)) { c.StartTrim(offset, length, done) })
}

// Flush waits until all acknowledged writes are durable.
func (c *Client) Flush(ctx context.Context) error {
	return c.waitForCall(ctx, func(done func(error)) { c.startCall(commandFlush, 0, 0, &call{done: done}) })
}

// ListExtents returns consecutive extents that cover exactly length bytes from offset.
func (c *Client) ListExtents(ctx context.Context, offset block.Offset, length uint64) ([]Extent, error) {
	const maxQueryLength = 1 << 31
	var extents []Extent
	for length > 0 {
		var reply []Extent
		err := c.waitForCall(ctx, func(done func(error)) {
			c.startCall(commandBlockStatus, offset, min(length, maxQueryLength), &call{extents: &reply, done: done})
		})
		if err != nil {
			return nil, err
		}
		for _, extent := range reply {
			if extent.Length = min(extent.Length, length); extent.Length > 0 {
				extents = append(extents, extent)
				offset, length = offset+block.Offset(extent.Length), length-extent.Length
			}
		}
	}
	return extents, nil
}

// Close ends the connection. Requests in flight fail with ErrDisconnected. It always returns nil.
func (c *Client) Close() error {
	// The disconnect request is written only if the socket accepts it without blocking.
	header := appendRequestHeader(nil, requestHeader{command: commandDisconnect})
	c.sender.send(&message{parts: [2][]byte{header}, onSent: func() {}}, true)
	c.disconnect(net.ErrClosed)
	<-c.receiveDone
	return nil
}

func (c *Client) waitForCall(ctx context.Context, start func(done func(error))) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { c.disconnect(ctx.Err()) })()
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	return <-result
}

func (c *Client) startCall(code command, offset block.Offset, length uint64, pending *call) {
	if length > math.MaxUint32 {
		pending.done(newReplyError(ErrInvalid, "length %d does not fit the 32-bit field of a request", length))
		return
	}
	header := requestHeader{command: code, offset: uint64(offset), length: uint32(length)}
	if c.exportFlags&exportSendFUA != 0 && (code == commandWrite || code == commandWriteZeroes || code == commandTrim) {
		header.flags = flagFUA
	}
	depth, err := c.registerCall(header, pending)
	if err != nil {
		pending.done(err)
		return
	}
	pending.message.parts[0] = appendRequestHeader(pending.encodedHeader[:0], pending.requestHeader)
	if code == commandWrite {
		pending.message.parts[1] = pending.buffer
	}
	pending.message.onSent = pending.finishStep
	c.sender.send(&pending.message, depth <= maxInlineDepth)
}

// registerCall assigns a cookie and returns the number of calls in flight.
func (c *Client) registerCall(header requestHeader, pending *call) (int, error) {
	c.callSlots <- struct{}{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure != nil {
		<-c.callSlots
		return 0, c.failure
	}
	c.nextCookie++
	header.cookie = c.nextCookie
	pending.requestHeader = header
	c.calls[header.cookie] = pending
	return len(c.calls), nil
}

// disconnect closes the socket, which makes receiveReplies fail all calls with the first cause.
func (c *Client) disconnect(cause error) {
	c.mutex.Lock()
	if c.failure == nil {
		c.failure = fmt.Errorf("%w: %w", ErrDisconnected, cause)
	}
	c.mutex.Unlock()
	_ = c.socket.Close() // An earlier failure may have closed it.
}
