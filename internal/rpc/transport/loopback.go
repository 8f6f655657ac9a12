package transport

import (
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/poller"
)

const maxLoopbackFrames = 4096

type loopbackFrame struct {
	header frameHeader
	body   queuedFrames
}

// loopbackRequests queues an endpoint's requests to itself, so that no handler
// runs under the locks of the sender.
type loopbackRequests struct {
	frames      chan loopbackFrame
	queuedBytes atomic.Int64
	runner      poller.Runner
	wakeWorker  chan struct{}
	runFunc     func() // runner.Run, bound once.
	endpoint    *Endpoint
	lane        Lane
}

func (l *loopbackRequests) writeFrame(header frameHeader, parts [][]byte, queueLimit int) error {
	if l.queuedBytes.Load() >= int64(queueLimit) {
		return ErrQueueFull
	}
	kept, copied := keepParts(header, parts)
	select {
	case l.frames <- loopbackFrame{header: header, body: queuedFrames{bufferpool.Join(copied), kept}}:
		l.queuedBytes.Add(int64(bufferpool.SumLengths(parts)))
		l.scheduleRun()
		return nil
	default:
		return ErrQueueFull
	}
}

func (l *loopbackRequests) scheduleRun() {
	mustRun := l.runner.AddEvent()
	if !mustRun {
		return
	}
	isDeferred := !l.lane.hasBulkRequests() && l.endpoint.usesPoller.Load() && poller.Defer(l.runFunc)
	if !isDeferred {
		notify.Send(l.wakeWorker)
	}
}

func (*loopbackRequests) close() {}

// loopbackReplies completes a call on the goroutine that answers it.
type loopbackReplies struct{ caller *outbound }

func (l loopbackReplies) writeFrame(header frameHeader, parts [][]byte, _ int) error {
	body := bufferpool.Join(parts)
	l.caller.handleFrame(header, body.Bytes)
	body.Release()
	return nil
}

func (loopbackReplies) close() {}

// connectLoopback returns a connection from the endpoint to itself.
func (e *Endpoint) connectLoopback(lane Lane) *outbound {
	requests := &loopbackRequests{endpoint: e, lane: lane, frames: make(chan loopbackFrame, maxLoopbackFrames), wakeWorker: make(chan struct{}, 1)}
	caller := newOutbound(requests)
	server := newInbound(e, loopbackReplies{caller: caller})
	server.peer = e.config.Self
	var handlerMutex sync.Mutex // It makes Close wait for a run on the poller's thread.
	requests.runFunc = requests.runner.Run
	requests.runner.Handler = func() {
		handlerMutex.Lock()
		defer handlerMutex.Unlock()
		for count := len(requests.frames); count > 0 && e.lifetime.Err() == nil; count-- {
			frame := <-requests.frames
			body := frame.body.joinParts()
			requests.queuedBytes.Add(-int64(len(body.Bytes)))
			server.handleFrame(e.lifetime, frame.header, body)
		}
	}
	e.goroutines.Go(func() {
		for notify.Wait(e.lifetime, requests.wakeWorker) == nil {
			requests.runner.Run()
		}
		handlerMutex.Lock()
		defer handlerMutex.Unlock()
		caller.fail(newUnreachableError(e.config.Self, errEndpointClosed))
	})
	return caller
}
