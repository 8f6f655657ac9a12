package transport

import (
	"sync/atomic"

	"github.com/varve-storage/varve/internal/bufferpool"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/poller"
)

const (
	maxLoopbackFrames = 4096
	// One loopback worker handles requests while the other is in a detached task.
	loopbackWorkerCount = 2
)

type loopbackFrame struct {
	header frameHeader
	body   *bufferpool.Buffer
}

// loopbackRequests queues an endpoint's requests to itself, so that no handler
// runs under the locks of the sender.
type loopbackRequests struct {
	frames      chan loopbackFrame
	queuedBytes atomic.Int64
	runner      poller.Runner
	wakeWorker  chan struct{}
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
		if l.runner.AddEvent() {
			notify.Send(l.wakeWorker)
		}
		return nil
	default:
		return ErrQueueFull
	}
}

func (*loopbackRequests) close() {}

// loopbackReplies completes a call on the goroutine that answers it.
type loopbackReplies struct {
	caller *outbound
	runner *poller.Runner
}

func (l loopbackReplies) writeFrame(header frameHeader, parts [][]byte, _ int) error {
	body := bufferpool.Join(parts)
	l.caller.handleFrame(header, body.Bytes)
	body.Release()
	return nil
}

func (loopbackReplies) close() {}

func (l loopbackReplies) runDetached(task func()) { l.runner.RunDetached(task) }

// connectLoopback returns a connection from the endpoint to itself.
func (e *Endpoint) connectLoopback() *outbound {
	requests := &loopbackRequests{frames: make(chan loopbackFrame, maxLoopbackFrames), wakeWorker: make(chan struct{}, 1)}
	caller := newOutbound(requests)
	server := newInbound(e, loopbackReplies{caller: caller, runner: &requests.runner})
	server.peer = e.config.Self
	requests.runner.Handler = func() {
		for range len(requests.frames) {
			frame := <-requests.frames
			requests.queuedBytes.Add(-int64(len(frame.body.Bytes)))
			server.handleFrame(e.lifetime, frame.header, frame.body)
		}
	}
	for range loopbackWorkerCount {
		e.goroutines.Go(func() {
			for notify.Wait(e.lifetime, requests.wakeWorker) == nil {
				requests.runner.Run()
			}
			caller.fail(newUnreachableError(e.config.Self, errEndpointClosed))
		})
	}
	return caller
}
