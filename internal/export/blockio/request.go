package blockio

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// MaxExtentReplyLength is the capacity of the buffer that ExtentEncoder receives.
const MaxExtentReplyLength = 64 << 10

// maxInlineReadLength bounds the time for which a read from the caches delays the next request of its connection.
const maxInlineReadLength = 128 << 10

// Operation is the kind of a Request.
type Operation uint8

// The operations. Both OperationTrim and OperationWriteZeroes leave zeros.
const (
	OperationFlush Operation = iota
	OperationRead
	OperationBlockStatus
	OperationWrite
	OperationTrim
	OperationWriteZeroes
	operationCount
)

// IsChange reports whether the operation modifies its range.
func (o Operation) IsChange() bool { return o >= OperationWrite }

// Replier is the part of a request that knows its protocol.
type Replier interface {
	// SendResult runs once per Start or Repeat, and must not block. payload is valid until Request.ReleasePayload.
	SendResult(payload []byte, err error)
}

// ExtentEncoder is the Replier of an OperationBlockStatus.
type ExtentEncoder interface {
	// AppendExtents produces the payload of the reply. It may block.
	AppendExtents(ctx context.Context, buffer []byte) ([]byte, error)
}

// Request is one request of a Queue. It may be used again once its result was sent and its payload released.
type Request struct {
	Operation Operation
	Offset    block.Offset
	Length    uint64

	queue        *Queue
	replier      Replier
	completeFunc func(error) // Bound once, so that a request does not allocate.
	acceptedAt   time.Time
	payload      *bufferpool.Buffer // Reserved by readQueue.
	readQueue    *readQueue
	// group is set while the Backend runs a read or block status request.
	group *readGroup
	// preemption, unless it is nil, is the first of preemptionCount since the last result.
	preemption      *preemption
	preemptionCount int
	// blockedQuotaBytes is what a repetition has reserved of Memory.blockedQuota.
	blockedQuotaBytes int64
	// A repetition with blockedQuotaBytes holds either Memory.probeSlot, or extraQuotaBytes of Memory.extraQuota.
	hasProbeSlot    bool
	extraQuotaBytes int64
}

// NewRequest returns a request whose results go to replier.
func (q *Queue) NewRequest(replier Replier) *Request {
	r := &Request{queue: q, replier: replier}
	r.completeFunc = r.completeBackendCall
	return r
}

// ReleasePayload releases the payload of the result, if it had one. wasSent extends the window of a stalled client.
func (r *Request) ReleasePayload(wasSent bool) {
	if r.payload != nil {
		r.payload.Release()
		r.payload = nil
		r.readQueue.releaseMemory(r, wasSent)
	}
}

// Repeat releases an unsent payload, and produces the result again when there is memory for it.
func (r *Request) Repeat() {
	r.ReleasePayload(false)
	r.queue.activeCount.Add(1)
	r.queue.reads.queueRequest(r)
}

func (r *Request) completeBackendCall(err error) {
	if r.Operation == OperationRead {
		r.completeQuery(r.payload.Bytes, err)
	} else {
		r.complete(nil, err)
	}
}

// completeQuery repeats the whole request if a preemption has made it fail.
func (r *Request) completeQuery(payload []byte, err error) {
	preempted := r.readQueue.leaveGroup(r.group)
	r.group = nil
	if preempted != nil && r.preemption != nil {
		preempted.removeRead()
	} else if preempted != nil {
		r.preemption = preempted
	}
	needsRepetition := preempted != nil && err != nil
	if r.preemptionCount > 0 {
		r.queue.config.Memory.isBlocked.Store(needsRepetition)
	}
	if needsRepetition {
		r.preemptionCount++
		r.ReleasePayload(false)
		r.queue.repeatedReads.queueRequest(r)
		return
	}
	r.endPreemption()
	r.preemptionCount = 0
	r.complete(payload, err)
}

func (r *Request) complete(payload []byte, err error) {
	r.queue.activeCount.Add(-1)
	if err != nil {
		r.ReleasePayload(false)
		r.replier.SendResult(nil, err)
		return
	}
	r.queue.config.Metrics.observeRequest(r.Operation, r.Length, time.Since(r.acceptedAt))
	r.replier.SendResult(payload, nil)
}

// getReplyLength returns the size of the payload buffer of a read or block status request.
func (r *Request) getReplyLength() int {
	if r.Operation == OperationRead {
		return int(r.Length)
	}
	return MaxExtentReplyLength
}

// allocatePayload returns the reply buffer, whose memory must be reserved.
func (r *Request) allocatePayload() []byte {
	r.payload = bufferpool.Get(r.getReplyLength())
	return r.payload.Bytes
}

// startQuery starts a read or block status request whose memory is reserved. It does not block.
func (r *Request) startQuery() {
	switch {
	case r.Operation == OperationBlockStatus:
		go func() { r.completeQuery(r.replier.(ExtentEncoder).AppendExtents(r.group.ctx, r.allocatePayload()[:0])) }()
	case r.Length > maxInlineReadLength:
		go r.startRead()
	default:
		r.startRead()
	}
}

func (r *Request) startRead() {
	r.queue.config.Backend.StartRead(r.group.ctx, r.Offset, r.allocatePayload(), r.completeFunc)
}
