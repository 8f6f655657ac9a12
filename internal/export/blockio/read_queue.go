package blockio

import (
	"context"
	"math"
	"sync"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

const (
	// MaxRequestsInFlight is the limit that a server must enforce for each Queue.
	MaxRequestsInFlight = 1024
	// stackBytes is the typical stack of the goroutine of a read that has to wait.
	stackBytes = 8 << 10
	// unlimitedWindowBytes leaves room for the growth of a window.
	unlimitedWindowBytes = math.MaxInt64 / 2
)

// readQueue reserves the reply memory of a connection's reads and block status requests,
// and starts those that do not run inline. Only drainBacklog blocks.
type readQueue struct {
	ctx    context.Context
	memory replyMemory

	mutex sync.Mutex
	// changed is signaled when hasWindow or isClosed may have become true.
	changed sync.Cond
	// backlog waits for memory or for the window. drainBacklog runs while it is not empty.
	backlog []*Request
	// windowBytes bounds reservedBytes. A stall resets it, and each sent reply extends it,
	// so that a slow client causes at most as many repeated reads as it receives replies.
	reservedBytes, windowBytes int64
	isStalled, isClosed        bool
	// openGroup, if not nil, takes the next first attempts. idleGroups have no reads.
	openGroup  *readGroup
	idleGroups []*readGroup
}

func newReadQueue(ctx context.Context, memory replyMemory) *readQueue {
	q := &readQueue{ctx: ctx, memory: memory, windowBytes: unlimitedWindowBytes}
	q.changed.L = &q.mutex
	return q
}

// computeReplyMemory returns the bytes that a read or block status request reserves.
func (r *Request) computeReplyMemory() int64 {
	return int64(bufferpool.ComputeCapacity(r.getReplyLength()) + stackBytes)
}

// hasWindow requires q.mutex.
func (q *readQueue) hasWindow() bool { return !q.isStalled && q.reservedBytes <= q.windowBytes }

// tryReserveMemory fails if r would have to wait. After success, releaseMemory must follow.
func (q *readQueue) tryReserveMemory(r *Request) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	byteCount := r.computeReplyMemory()
	isReserved := len(q.backlog) == 0 && q.hasWindow() && q.memory.tryReserve(byteCount)
	if isReserved {
		q.reservedBytes += byteCount
	}
	return isReserved
}

func (q *readQueue) releaseMemory(r *Request, wasSent bool) {
	byteCount := r.computeReplyMemory()
	q.memory.release(r)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservedBytes -= byteCount
	if wasSent {
		q.windowBytes += byteCount
	}
	q.changed.Signal()
}

// queueRequest discards r if the connection has ended.
func (q *readQueue) queueRequest(r *Request) {
	isReserved := q.tryReserveMemory(r)
	if isReserved {
		q.startRequest(r)
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isStalled {
		r.endPreemption()
	}
	q.backlog = append(q.backlog, r)
	if len(q.backlog) == 1 {
		go q.drainBacklog(r)
	}
}

func (q *readQueue) drainBacklog(next *Request) {
	for next != nil {
		r, byteCount := next, next.computeReplyMemory()
		q.waitForWindow()
		if q.ctx.Err() != nil {
			return
		}
		if err := q.memory.reserve(q.ctx, r); err != nil {
			return
		}
		q.mutex.Lock()
		q.reservedBytes += byteCount
		q.backlog, next = q.backlog[1:], nil
		if len(q.backlog) > 0 {
			next = q.backlog[0]
		}
		q.mutex.Unlock()
		q.startRequest(r)
	}
}

func (q *readQueue) waitForWindow() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for !q.hasWindow() && !q.isClosed {
		q.changed.Wait()
	}
}

// startRequest takes a request whose memory is reserved.
func (q *readQueue) startRequest(r *Request) {
	q.mutex.Lock()
	isClosed, isStalled := q.isClosed, q.isStalled
	if !isClosed && !isStalled {
		r.readQueue, r.group = q, q.joinGroup(r.preemptionCount)
	}
	q.mutex.Unlock()
	if !isClosed && !isStalled {
		r.startQuery()
		return
	}
	q.releaseMemory(r, false)
	if !isClosed {
		q.queueRequest(r)
	}
}

// setStalled stops or resumes the start of requests.
func (q *readQueue) setStalled(isStalled bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStalled, q.windowBytes = isStalled, 0
	for _, r := range q.backlog {
		r.endPreemption() // It has waited for its client, which is no stall of the Backend.
	}
	q.changed.Signal()
}

func (q *readQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.changed.Signal()
}
