package blockio

import (
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
)

// MaxExtentReplyLength is the capacity of the buffer that ExtentEncoder receives.
const MaxExtentReplyLength = 64 << 10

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
	AppendExtents(buffer []byte) ([]byte, error)
}

// Request is one request of a Queue. It may be used again once its result was sent and its payload released.
type Request struct {
	Operation Operation
	Offset    block.Offset
	Length    uint64

	queue              *Queue
	replier            Replier
	completeChangeFunc func(error) // Bound once, so that a write does not allocate.
	acceptedAt         time.Time
	isSerial           bool
	payload            *bufferpool.Buffer // Reserved by queue.reads.
}

// NewRequest returns a request whose results go to replier.
func (q *Queue) NewRequest(replier Replier) *Request {
	r := &Request{queue: q, replier: replier}
	r.completeChangeFunc = func(err error) { r.complete(nil, err) }
	return r
}

// ReleasePayload releases the payload of the result, if it had one. wasSent extends the window of a stalled client.
func (r *Request) ReleasePayload(wasSent bool) {
	if r.payload != nil {
		r.freePayload()
		r.queue.reads.releaseMemory(r, wasSent)
	}
}

// Repeat releases an unsent payload, and produces the result again when there is memory for it.
func (r *Request) Repeat() {
	r.ReleasePayload(false)
	r.queue.activeCount.Add(1)
	r.queue.reads.queueRequest(r)
}

func (r *Request) complete(payload []byte, err error) {
	r.queue.activeCount.Add(-1)
	if err != nil {
		r.ReleasePayload(false)
		r.replier.SendResult(nil, err)
		return
	}
	r.queue.config.Metrics.durations[r.Operation].Observe(time.Since(r.acceptedAt).Seconds())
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

// freePayload keeps the reservation.
func (r *Request) freePayload() {
	r.payload.Release()
	r.payload = nil
}

// serveQuery answers a read or block status request whose memory is reserved.
func (r *Request) serveQuery() {
	if buffer := r.allocatePayload(); r.Operation == OperationRead {
		r.complete(buffer, r.queue.config.Backend.Read(r.queue.ctx, r.Offset, buffer))
	} else {
		r.complete(r.replier.(ExtentEncoder).AppendExtents(buffer[:0]))
	}
}

// tryRead starts a read on a goroutine that should not wait.
func (r *Request) tryRead() {
	reads := r.queue.reads
	isReserved := reads.tryReserveMemory(r)
	if !isReserved {
		reads.queueRequest(r)
		return
	}
	buffer := r.allocatePayload()
	r.queue.config.Backend.TryRead(r.Offset, buffer, func(isRead bool) {
		if isRead {
			r.complete(buffer, nil)
		} else {
			r.freePayload()
			reads.startRequest(r)
		}
	})
}
