package datapath

import (
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/volume/record"
)

const fullPoolPollInterval = 20 * time.Millisecond

// request is a write that is sequenced but not yet acknowledged.
type request struct {
	payloads     [][]byte
	lastSequence id.Sequence
	stamp        clock.Timestamp
	done         func(error)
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
	if err := w.startRequest(record.EncodeWrite(offset, data), true, done); err != nil {
		done(err)
	}
}

// StartZero is StartWrite for a range of zeros of any length. A full pool does not
// refuse an aligned range, because zeroing is how a volume releases space.
func (w *Writer) StartZero(offset block.Offset, length uint64, done func(error)) {
	if err := checkRange(offset, length, w.GetSize()); err != nil || length == 0 {
		done(err)
		return
	}
	needsSpace := offset%block.Size != 0 || length%block.Size != 0
	if err := w.startRequest([][]byte{record.EncodeZero(offset, length)}, needsSpace, done); err != nil {
		done(err)
	}
}

// Dispatch sends the started writes to the log, on the calling goroutine.
func (w *Writer) Dispatch() { w.log.Dispatch() }

func (w *Writer) startRequest(payloads [][]byte, needsSpace bool, done func(error)) error {
	if needsSpace {
		if err := w.waitForPoolSpace(); err != nil {
			return err
		}
	}
	var requestBytes int64
	for _, payload := range payloads {
		requestBytes += record.EstimateMemory(payload)
	}

	w.mutex.Lock()
	if w.usedBytes > w.config.Budget.getShare()/2 {
		w.mutex.Unlock()
		if err := w.waitForBudget(requestBytes); err != nil {
			return err
		}
		w.mutex.Lock()
	}
	defer w.mutex.Unlock()
	if w.refusal != nil {
		return w.refusal
	}
	stamp := w.takeStamp()
	for _, payload := range payloads {
		record.SetTime(payload, stamp)
	}
	w.addUsage(requestBytes)
	w.sequenced = w.log.Append(payloads...)
	w.pending = append(w.pending, request{payloads: payloads, lastSequence: w.sequenced, stamp: stamp, done: done})
	return nil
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
