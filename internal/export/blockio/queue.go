package blockio

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// The errors of Queue.Accept.
var (
	ErrReadOnly   = errors.New("the export is read-only")
	ErrOutOfRange = errors.New("exceeds the export size")
)

// Config configures a Queue.
type Config struct {
	Backend Backend
	// Client ends with the connection, so that no waiting write follows a copy that was sent on another one.
	Client  *scheduling.Client
	Memory  *Memory
	Metrics *Metrics
}

// Queue runs the requests of one connection. Only the goroutine that receives them may call Accept, Start and Dispatch.
type Queue struct {
	config Config
	// reads runs the first attempts, and repeatedReads those after a preemption.
	reads, repeatedReads *readQueue
	// activeCount is the number of requests between their start and their result.
	activeCount   atomic.Int32
	needsDispatch bool
}

// NewQueue returns a queue whose reads end with ctx. Close must follow.
func NewQueue(ctx context.Context, config Config) *Queue {
	config.Metrics.connections.Inc()
	return &Queue{
		config: config, reads: newReadQueue(ctx, firstAttemptMemory{config.Memory}), repeatedReads: newReadQueue(ctx, repeatMemory{config.Memory}),
	}
}

// Accept notes the arrival of r, and returns an error unless Start may follow.
func (q *Queue) Accept(r *Request) error {
	r.acceptedAt = time.Now()
	scheduling.NoteRequest(q.activeCount.Load() == 0 && r.Length <= poller.MaxSerialLength)
	switch size := q.config.Backend.GetSize(); {
	case r.Operation.IsChange() && q.config.Backend.IsReadOnly():
		return ErrReadOnly
	case uint64(r.Offset) > size || r.Length > size-uint64(r.Offset):
		return fmt.Errorf("offset %d plus length %d %w %d", r.Offset, r.Length, ErrOutOfRange, size)
	}
	return nil
}

// Start passes an accepted request to the Backend. data is the payload of a write, and valid only during the call.
// The caller must call Dispatch before it waits.
func (q *Queue) Start(r *Request, data []byte) {
	q.activeCount.Add(1)
	switch {
	case r.Length == 0: // This includes every flush.
		r.complete(nil, nil)
	case r.Operation == OperationWrite:
		q.needsDispatch = true
		q.config.Backend.StartWrite(q.config.Client, r.Offset, data, r.completeFunc)
	case r.Operation.IsChange():
		q.needsDispatch = true
		q.config.Backend.StartZero(q.config.Client, r.Offset, r.Length, r.completeFunc)
	default:
		q.reads.queueRequest(r)
	}
}

// CountActiveRequests returns the number of started requests without a result. Any goroutine may call it.
func (q *Queue) CountActiveRequests() int { return int(q.activeCount.Load()) }

// NeedsDispatch reports whether a change was started since the last Dispatch.
func (q *Queue) NeedsDispatch() bool { return q.needsDispatch }

// Dispatch submits the started changes together.
func (q *Queue) Dispatch() {
	if q.needsDispatch {
		q.needsDispatch = false
		q.config.Backend.Dispatch()
	}
}

// SetStalled stops or resumes the start of reads, for a client that takes no replies.
func (q *Queue) SetStalled(isStalled bool) {
	if isStalled {
		q.config.Memory.smallReplies.NoteStall()
		q.config.Memory.largeReplies.NoteStall()
		q.config.Memory.repeatedReplies.NoteStall()
	}
	q.reads.setStalled(isStalled)
	q.repeatedReads.setStalled(isStalled)
}

// Close ends the queue. A read that still waits for memory gets no result.
func (q *Queue) Close() {
	q.reads.close()
	q.repeatedReads.close()
	q.config.Metrics.connections.Dec()
}
