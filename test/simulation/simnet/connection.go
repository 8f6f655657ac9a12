package simnet

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/notify"
)

// packet is one write or, with a nil buffer, the end of the stream.
type packet struct {
	buffer      *bufferpool.Buffer
	readLength  int
	arrivalTime time.Time
}

// connection is one end of a stream. One goroutine at a time may read it.
type connection struct {
	stack   *Stack
	host    Host
	address string
	peer    *connection
	// changed wakes the reader.
	changed chan struct{}
	timer   *time.Timer

	incoming     []packet
	readDeadline time.Time
	// failure is the result of all further reads and writes.
	failure error
}

// addConnection requires the network's mutex.
func (s *Stack) addConnection(host Host, address string) *connection {
	added := &connection{stack: s, host: host, address: address, changed: make(chan struct{}, 1), timer: time.NewTimer(0)}
	s.connections[added] = struct{}{}
	return added
}

func (c *connection) Read(buffer []byte) (int, error) {
	n := c.stack.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		now, wakeTime := time.Now(), c.readDeadline
		var healed <-chan struct{}
		switch {
		case c.failure != nil:
			return 0, c.failure
		case !c.readDeadline.IsZero() && !now.Before(c.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(c.incoming) == 0:
		case c.incoming[0].arrivalTime.After(now):
			if wakeTime.IsZero() || c.incoming[0].arrivalTime.Before(wakeTime) {
				wakeTime = c.incoming[0].arrivalTime
			}
		case c.stack.isPaused() || c.peer.stack.isPaused() || n.isCut(link{c.peer.host, c.host}):
			healed = n.healed
		case c.incoming[0].buffer == nil:
			return 0, io.EOF
		default:
			return c.consumePacket(buffer), nil
		}
		n.mutex.Unlock()
		c.waitForChange(wakeTime, healed)
		n.mutex.Lock()
	}
}

func (c *connection) waitForChange(wakeTime time.Time, healed <-chan struct{}) {
	var expired <-chan time.Time
	if !wakeTime.IsZero() {
		c.timer.Reset(time.Until(wakeTime))
		expired = c.timer.C
	}
	select {
	case <-c.changed:
	case <-healed:
	case <-expired:
	}
}

func (c *connection) consumePacket(buffer []byte) int {
	first := &c.incoming[0]
	length := copy(buffer, first.buffer.Bytes[first.readLength:])
	first.readLength += length
	if first.readLength == len(first.buffer.Bytes) {
		first.buffer.Release()
		c.incoming = c.incoming[1:]
	}
	return length
}

func (c *connection) Write(data []byte) (int, error) {
	c.stack.network.mutex.Lock()
	defer c.stack.network.mutex.Unlock()
	if c.failure != nil || len(data) == 0 {
		return 0, c.failure
	}
	buffer := bufferpool.Get(len(data))
	copy(buffer.Bytes, data)
	c.sendPacket(buffer, 0)
	return len(data), nil
}

func (c *connection) sendPacket(buffer *bufferpool.Buffer, delay time.Duration) {
	if c.peer.failure != nil {
		return
	}
	delay += c.stack.network.drawLatency(link{c.host, c.peer.host})
	c.peer.incoming = append(c.peer.incoming, packet{buffer: buffer, arrivalTime: time.Now().Add(delay)})
	if len(c.peer.incoming) == 1 {
		notify.Send(c.peer.changed)
	}
}

func (c *connection) Close() error {
	c.stack.network.mutex.Lock()
	defer c.stack.network.mutex.Unlock()
	c.closeLocked(0)
	return nil
}

// closeLocked delays the end of the stream by silence, if the peer is on another host.
func (c *connection) closeLocked(silence time.Duration) {
	if c.host == c.peer.host {
		silence = 0
	}
	if c.failure == nil {
		c.sendPacket(nil, silence)
	}
	c.setFailure(net.ErrClosed)
}

func (c *connection) abort() { c.setFailure(newError("read", c.peer.address, syscall.ECONNRESET)) }

func (c *connection) setFailure(err error) {
	c.failure, c.incoming = err, nil
	delete(c.stack.connections, c)
	notify.Send(c.changed)
}

// HasPeerClosed reports what POLLHUP does on a Unix socket, even while data is unread.
func (c *connection) HasPeerClosed() bool {
	c.stack.network.mutex.Lock()
	defer c.stack.network.mutex.Unlock()
	return c.failure != nil || c.peer.failure != nil
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.stack.network.mutex.Lock()
	defer c.stack.network.mutex.Unlock()
	c.readDeadline = deadline
	notify.Send(c.changed)
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (*connection) SetWriteDeadline(time.Time) error       { return nil }
func (c *connection) LocalAddr() net.Addr                  { return socketAddress(c.address) }
func (c *connection) RemoteAddr() net.Addr                 { return socketAddress(c.peer.address) }
