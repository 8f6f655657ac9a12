// Package wan emulates a wide-area link with TCP proxies on one machine.
//
// Each direction is one first-in, first-out queue that all connections share, drained
// at a fixed rate and followed by a fixed delay. It knows nothing of the traffic's
// priorities, so a sender that exceeds the rate delays all others.
package wan

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	segmentSize = 64 << 10
	// maxQueueDelay is the backlog at which a direction stops reading from its senders.
	maxQueueDelay = 250 * time.Millisecond
	// maxSegmentsInFlight bounds the memory of one direction of one connection.
	maxSegmentsInFlight = 1024
)

// Shape describes both directions of a link.
type Shape struct {
	// BitsPerSecond is unlimited if zero.
	BitsPerSecond uint64        `json:"bits_per_second,omitempty"`
	RoundTrip     time.Duration `json:"round_trip_nanoseconds,omitempty"`
}

// Forwarding passes the connections of Listener to Target, which is at side 0 or 1 of the link.
type Forwarding struct {
	Listener   net.Listener
	Target     string
	TargetSide int
}

// Link is safe for concurrent use.
type Link struct {
	Shape Shape
	// queues[side] carries the bytes toward side.
	queues [2]queue
}

type queue struct {
	mutex     sync.Mutex
	busyUntil time.Time
	byteCount uint64
}

type segment struct {
	buffer  *bufferpool.Buffer
	arrival time.Time
}

// CountBytes returns the bytes that have entered the link toward side.
func (l *Link) CountBytes(side int) uint64 {
	q := &l.queues[side]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.byteCount
}

// Serve forwards connections until ctx ends, and closes the listeners.
func (l *Link) Serve(ctx context.Context, forwardings []Forwarding) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, forwarding := range forwardings {
		context.AfterFunc(groupContext, func() { _ = forwarding.Listener.Close() })
		group.Go(func() error {
			for {
				conn, err := forwarding.Listener.Accept()
				if err != nil {
					return err
				}
				go l.forwardConnection(groupContext, conn, forwarding)
			}
		})
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (l *Link) forwardConnection(ctx context.Context, client net.Conn, forwarding Forwarding) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	_ = retry.Sleep(ctx, l.Shape.RoundTrip) // The TCP handshake. The dial fails if ctx has ended.
	server, err := new(net.Dialer).DialContext(ctx, "tcp", forwarding.Target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() {
		defer cancel()
		l.copySegments(ctx, server, client, forwarding.TargetSide)
	}()
	l.copySegments(ctx, client, server, 1-forwarding.TargetSide)
}

// copySegments returns once either connection has ended and the bytes in flight have arrived.
func (l *Link) copySegments(ctx context.Context, destination io.Writer, source io.Reader, side int) {
	segments := make(chan segment, maxSegmentsInFlight)
	go l.readSegments(ctx, source, side, segments)
	for next := range segments {
		time.Sleep(time.Until(next.arrival))
		_, err := destination.Write(next.buffer.Bytes)
		if next.buffer.Release(); err != nil {
			return
		}
	}
}

func (l *Link) readSegments(ctx context.Context, source io.Reader, side int, segments chan<- segment) {
	defer close(segments)
	for {
		buffer := bufferpool.Get(segmentSize)
		length, err := source.Read(buffer.Bytes)
		if err != nil {
			return
		}
		buffer.Bytes = buffer.Bytes[:length]
		departure := l.reserveDeparture(side, length)
		select {
		case segments <- segment{buffer: buffer, arrival: departure.Add(l.Shape.RoundTrip / 2)}:
		case <-ctx.Done():
			return
		}
		time.Sleep(time.Until(departure) - maxQueueDelay)
	}
}

// reserveDeparture returns when the last of length bytes leaves the queue.
func (l *Link) reserveDeparture(side, length int) time.Time {
	q := &l.queues[side]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now := time.Now(); q.busyUntil.Before(now) {
		q.busyUntil = now
	}
	if q.byteCount += uint64(length); l.Shape.BitsPerSecond > 0 {
		q.busyUntil = q.busyUntil.Add(time.Duration(8 * uint64(length) * uint64(time.Second) / l.Shape.BitsPerSecond))
	}
	return q.busyUntil
}
