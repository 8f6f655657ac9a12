package datapath

import (
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/volume/record"
)

const fullPoolPollInterval = 20 * time.Millisecond

// request is a write that is started but not yet acknowledged.
type request struct {
	payloads     [][]byte
	lastSequence id.Sequence
	stamp        clock.Timestamp
	done         func(error)
	dataBytes    int
	isBulk       bool
	// buffer holds the data records of a request that is staged for a direct put.
	buffer *bufferpool.Buffer
	// If payloads are references, dataPayloads are the data records, which group keeps valid.
	dataPayloads [][]byte
	group        *directGroup
}

func (r *request) estimateMemory() (byteCount int64) {
	for _, payload := range r.payloads {
		byteCount += record.EstimateMemory(payload)
	}
	return byteCount
}

// StartWrite sequences a write in call order. data is valid only during the call, which
// blocks only for backpressure. done runs once and must not block.
func (w *Writer) StartWrite(offset block.Offset, data []byte, done func(error)) {
	if len(data) > MaxRequestSize {
		done(fmt.Errorf("%w: length %d exceeds %d", ErrInvalidRange, len(data), MaxRequestSize))
		return
	}
	if err := checkRange(offset, uint64(len(data)), w.GetSize()); err != nil || len(data) == 0 {
		done(err)
		return
	}
	w.heat.RecordWrite(offset, len(data))
	if err := w.startRequest(w.encodeWrite(offset, data, done), true); err != nil {
		done(err)
	}
}

// StartZero is StartWrite for a range of zeros of any length. A full pool does not
// refuse an aligned range, because zeroing is how a volume releases space.
func (w *Writer) StartZero(offset block.Offset, length uint64, done func(error)) {
	if err := checkRange(offset, length, w.GetSize()); err != nil || length == 0 || w.canSkipZero(offset, length) {
		done(err)
		return
	}
	needsSpace := offset%block.Size != 0 || length%block.Size != 0
	if err := w.startRequest(request{payloads: [][]byte{record.EncodeZero(offset, length)}, done: done}, needsSpace); err != nil {
		done(err)
	}
}

// Dispatch sends the started writes to the log, on the calling goroutine, or to the pool.
func (w *Writer) Dispatch() {
	w.log.Dispatch()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.startOpenGroup()
}

func (w *Writer) encodeWrite(offset block.Offset, data []byte, done func(error)) request {
	encoded := request{dataBytes: len(data), isBulk: w.isBulkWrite(len(data)), done: done}
	if encoded.isBulk && w.canPutDirectly() {
		encoded.payloads, encoded.buffer = record.EncodePooledWrite(offset, data)
	} else {
		encoded.payloads = record.EncodeWrite(offset, data)
	}
	return encoded
}

func (w *Writer) startRequest(started request, needsSpace bool) error {
	if err := w.waitForWriteLimits(started.dataBytes); err != nil {
		return err
	}
	if needsSpace {
		if err := w.waitForPoolSpace(); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	if w.usedBytes > w.config.Budget.getShare()/2 || w.isStagingFull() {
		w.mutex.Unlock()
		if err := w.waitForBudget(started.estimateMemory()); err != nil {
			return err
		}
		w.mutex.Lock()
	}
	defer w.mutex.Unlock()
	switch {
	case w.refusal != nil:
		return w.refusal
	case started.buffer != nil || len(w.direct.groups) > 0:
		w.stageRequest(started)
	default:
		w.sequenceRequest(started)
	}
	w.queuedBytes.Add(int64(started.dataBytes))
	return nil
}

// sequenceRequest requires w.mutex.
func (w *Writer) sequenceRequest(added request) {
	added.stamp = w.takeStamp()
	for _, payload := range added.payloads {
		record.SetTime(payload, added.stamp)
	}
	w.addUsage(added.estimateMemory())
	if added.group != nil {
		w.addUsage(int64(added.dataBytes)) // For dataPayloads, until the acknowledgement.
	}
	added.lastSequence = w.log.Append(added.payloads...)
	w.sequenced, w.pending = added.lastSequence, append(w.pending, added)
	if added.isBulk {
		if w.hold.neededThrough = w.sequenced; w.hold.confirmed == 0 {
			w.holdChanged.notify()
		}
	}
}

func (w *Writer) waitForPoolSpace() error {
	for {
		duration, isFull := w.config.Destage.GetFullDuration()
		if !isFull {
			return nil
		}
		if duration >= w.config.Budget.limits.FullPoolTimeout {
			return ErrNoSpace
		}
		w.Dispatch()
		if err := retry.Sleep(w.ctx, fullPoolPollInterval); err != nil {
			return err
		}
	}
}

func (w *Writer) waitForBudget(requestBytes int64) error {
	var delay time.Duration
	tryAdmit := func() bool {
		w.schedule.expeditePuts()
		if w.isStagingFull() {
			return false
		}
		share := w.config.Budget.getShare()
		if share/2 < w.usedBytes && w.usedBytes < share {
			delay = w.pacer.reserveDelay(time.Now(), requestBytes, w.usedBytes, share)
		}
		return w.usedBytes < share
	}
	w.mutex.Lock()
	isAdmitted, refusedCount := tryAdmit(), w.refusedBatchCount
	w.mutex.Unlock()
	if isAdmitted && delay == 0 {
		return nil
	}

	start := time.Now()
	defer func() { w.config.Budget.delaySeconds.Add(time.Since(start).Seconds()) }()
	w.Dispatch()
	if !isAdmitted {
		err := w.waitUntil(w.ctx, func() bool {
			// The share may have shrunk below the size of the active batch.
			w.freezeFullBatch()
			fullDuration, _ := w.config.Destage.GetFullDuration()
			isAdmitted = tryAdmit()
			return isAdmitted || w.refusedBatchCount > refusedCount && fullDuration >= w.config.Budget.limits.FullPoolTimeout
		})
		if err != nil {
			return err
		}
		if !isAdmitted {
			return ErrNoSpace
		}
	}
	return retry.Sleep(w.ctx, delay)
}

// acknowledgeRequests completes, in order, the requests that are durable and whose commit wait is over.
func (w *Writer) acknowledgeRequests(durable id.Sequence) {
	w.completionMutex.Lock()
	defer w.completionMutex.Unlock()
	w.mutex.Lock()
	w.durable = max(w.durable, durable)
	earliest := w.config.Clock.ReadInterval().Earliest
	for index := 0; index < len(w.pending) && w.pending[index].lastSequence <= w.durable && w.ctx.Err() == nil; index++ {
		request := &w.pending[index]
		if !w.clock.canAcknowledge(request.stamp, earliest) {
			w.stampPending.notify()
			break
		}
		if err := w.applyRequest(request); err != nil {
			w.cancel(err)
			break
		}
		w.completions = append(w.completions, request.done)
	}
	w.removePending(len(w.completions))
	w.broadcastChange()
	w.mutex.Unlock()

	for _, done := range w.completions {
		done(nil)
	}
	clear(w.completions)
	w.completions = w.completions[:0]
}

// applyRequest makes a request visible to reads. It requires w.mutex.
func (w *Writer) applyRequest(request *request) error {
	if w.active.IsEmpty() {
		w.startBatchTimer()
	}
	first := request.lastSequence + 1 - id.Sequence(len(request.payloads))
	for index, payload := range request.payloads {
		if err := w.active.Append(first+id.Sequence(index), payload); err != nil {
			return err
		}
	}
	w.acknowledged = request.lastSequence
	w.queuedBytes.Add(-int64(request.dataBytes))
	if request.group != nil {
		w.addUsage(-int64(request.dataBytes))
		request.group.releaseBuffers()
	}
	w.freezeFullBatch()
	return nil
}

// removePending drops the oldest count requests. An emptied queue keeps its capacity. It requires w.mutex.
func (w *Writer) removePending(count int) {
	clear(w.pending[:count])
	if count == len(w.pending) {
		w.pending = w.pending[:0]
	} else {
		w.pending = w.pending[count:]
	}
}
