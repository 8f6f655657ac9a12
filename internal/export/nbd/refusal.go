package nbd

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// The replies of a refusal are withheld, so that the client sends the rest of its queue first.
// Within these bounds, it gets as long as it needed for the refused payload.
const (
	minRefusalDelay = 20 * time.Millisecond
	maxRefusalDelay = time.Second
)

// refusalFence extends an ENOSPC of the Backend to every change that the client began to send before that
// reply was in the socket. Those refusals do not move the fence, or a queue that is never empty would never resume.
type refusalFence struct {
	// endPosition is the position in the request stream from which changes reach the Backend again.
	endPosition atomic.Int64

	mutex sync.Mutex
	cause error
	// withheld starts with the request that the Backend refused.
	withheld []*request
}

// refuseChange answers r, which the Backend has failed with cause. transferDuration is how long its payload took to arrive after that.
func (f *refusalFence) refuseChange(r *request, cause error, transferDuration time.Duration) {
	if getErrorCode(cause) != ErrNoSpace {
		r.sendError(cause)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endPosition.Store(math.MaxInt64)
	f.cause, f.withheld = cause, append(f.withheld, r)
	if len(f.withheld) == 1 {
		time.AfterFunc(min(max(transferDuration, minRefusalDelay), maxRefusalDelay), f.sendWithheldReplies)
	}
}

// refuseFencedChange answers r, which starts before endPosition.
func (f *refusalFence) refuseFencedChange(r *request) {
	f.mutex.Lock()
	cause, isWithheld := f.cause, len(f.withheld) > 0
	if isWithheld {
		f.withheld = append(f.withheld, r)
	}
	f.mutex.Unlock()
	if !isWithheld {
		r.sendError(cause)
	}
}

func (f *refusalFence) sendWithheldReplies() {
	f.mutex.Lock()
	cause, withheld := f.cause, f.withheld
	f.withheld = nil
	f.mutex.Unlock()
	first := withheld[0]
	first.reply.onSent = func() {
		f.endPosition.Store(first.connection.countArrivedBytes())
		first.reply.onSent = first.releaseResources
		first.releaseResources()
	}
	for _, r := range withheld {
		r.sendError(cause)
	}
}

// countArrivedBytes returns the length of the request stream, including the part that is still in the socket.
func (c *connection) countArrivedBytes() int64 {
	if c.sender.polled == nil {
		return c.receivedBytes.Load()
	}
	byteCount, err := c.sender.polled.CountArrivedBytes()
	if err != nil { // The socket is closed.
		return math.MaxInt64
	}
	return byteCount
}

// isFenced reports whether r, whose header was the last input consumed, is a change before the end of the fence.
func (c *connection) isFenced(r *request) bool {
	position := c.receivedBytes.Load() - int64(c.reader.Buffered()) - requestHeaderSize
	return position < c.refusals.endPosition.Load() && r.Operation.IsChange() && r.length > 0
}
