package transport

import (
	"sync/atomic"

	"github.com/varve-storage/varve/internal/bufferpool"
)

const maxLoopbackFrames = 4096

type loopbackFrame struct {
	header frameHeader
	body   *bufferpool.Buffer
}

// loopbackRequests queues an endpoint's requests to itself, so that no handler
// runs under the locks of the sender.
type loopbackRequests struct {
	frames      chan loopbackFrame
	queuedBytes atomic.Int64
}

func (l *loopbackRequests) writeFrame(header frameHeader, parts [][]byte, queueLimit int) error {
	if l.queuedBytes.Load() >= int64(queueLimit) {
		return ErrQueueFull
	}
	body := bufferpool.Join(parts)
	length := len(body.Bytes)
	select {
	case l.frames <- loopbackFrame{header: header, body: body}:
		l.queuedBytes.Add(int64(length))
		return nil
	default:
		return ErrQueueFull
	}
}

func (*loopbackRequests) close() {}

// loopbackReplies completes a call on the goroutine that answers it.
type loopbackReplies struct {
	caller *outbound
}

func (l loopbackReplies) writeFrame(header frameHeader, parts [][]byte, _ int) error {
	body := bufferpool.Join(parts)
	l.caller.handleFrame(header, body.Bytes)
	body.Release()
	return nil
}

func (loopbackReplies) close() {}

// connectLoopback returns a connection from the endpoint to itself.
func (e *Endpoint) connectLoopback() *outbound {
	requests := &loopbackRequests{frames: make(chan loopbackFrame, maxLoopbackFrames)}
	caller := newOutbound(requests)
	server := newInbound(e, loopbackReplies{caller: caller})
	server.peer = e.config.Self
	e.goroutines.Go(func() {
		for {
			select {
			case frame := <-requests.frames:
				requests.queuedBytes.Add(-int64(len(frame.body.Bytes)))
				server.handleFrame(e.lifetime, frame.header, frame.body)
			case <-e.lifetime.Done():
				caller.fail(newUnreachableError(e.config.Self, errEndpointClosed))
				return
			}
		}
	})
	return caller
}
