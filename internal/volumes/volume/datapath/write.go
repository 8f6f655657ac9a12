package datapath

import (
	"cmp"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

// ReserveWrite waits until the next StartWrite of client, which must not be nil, has memory for length bytes.
// The caller then allocates the payload, and calls release once it has freed it.
func (w *Writer) ReserveWrite(client *scheduling.Client, length int) (release func(), err error) {
	if err := checkWriteLength(length); err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reserved, err := w.admission.reserveWrite(ticket{
		client: client, dataBytes: length, needsPoolSpace: true, spaceBytes: record.EstimateWriteMemory(length),
		payloadBytes: int64(bufferpool.ComputeCapacity(length)), tailBytes: record.EstimateWriteMemory(length) + estimateTransferMemory(length),
	})
	if err != nil {
		return nil, err
	}
	return func() {
		if client.IsStalled {
			w.admission.payloads.NoteStall()
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.admission.releaseWrite(reserved)
	}, nil
}

// StartWrite sequences a write in call order, or drops it if client has closed. data is valid only during
// the call, which blocks only for admission. done runs once and must not block.
func (w *Writer) StartWrite(client *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	if err := cmp.Or(checkWriteLength(len(data)), checkRange(offset, uint64(len(data)), w.GetSize())); err != nil || len(data) == 0 {
		done(err)
		return
	}
	w.heat.RecordWrite(offset, len(data))
	started := w.stager.encodeWrite(offset, data)
	started.client, started.offset, started.end, started.done = client, offset, offset+block.Offset(len(data)), done
	w.startRequest(started, true)
}

// StartZero is StartWrite for a range of zeros of any length. A full pool does not
// refuse an aligned range, because zeroing is how a volume releases space.
func (w *Writer) StartZero(client *scheduling.Client, offset block.Offset, length uint64, done func(error)) {
	if err := checkRange(offset, length, w.GetSize()); err != nil || length == 0 {
		done(err)
		return
	}
	isSkipped := w.trySkipZero(offset, length)
	if isSkipped {
		done(nil)
		return
	}
	needsPoolSpace := offset%block.Size != 0 || length%block.Size != 0
	payloads := [][]byte{record.EncodeZero(offset, length)}
	w.startRequest(request{client: client, offset: offset, end: offset + block.Offset(length), payloads: payloads, done: done}, needsPoolSpace)
}

// Dispatch sends the started writes to the log, on the calling goroutine, or to the pool.
func (w *Writer) Dispatch() { w.stager.dispatchWrites() }

// CountQueuedWrites returns the number of writes that wait for admission or for their payload.
func (w *Writer) CountQueuedWrites() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.admission.tickets)
}

func (w *Writer) startRequest(started request, needsPoolSpace bool) {
	w.config.Scheduler.NoteRequests(1)
	cost := started.estimateCost()
	tailBytes := cost.Bytes + estimateTransferMemory(started.dataBytes)
	arrived := ticket{client: started.client, dataBytes: started.dataBytes, tailBytes: tailBytes, needsPoolSpace: needsPoolSpace}
	if needsPoolSpace {
		started.spaceBytes = cost.Bytes
		arrived.spaceBytes = started.spaceBytes
	}
	var err error
	w.mutex.Lock()
	started.reservedBytes, err = w.admission.admitWrite(arrived)
	if err == nil {
		now := time.Now()
		started.isShallow = isCommit(started.dataBytes, w.sequencer.queuedBytes.Load())
		w.tail.stream.noteWrite(now, started.dataBytes, started.isShallow)
		w.admission.bulk.noteAdmission(started.dataBytes, w.tail.stream.isStreaming(now))
		if started.isShallow && !w.tail.stream.isStreaming(now) {
			started.commitStartTime, w.admission.bulk.lastCommitTime = now, now
		}
		w.stager.addRequest(started)
	}
	w.mutex.Unlock()
	if err != nil {
		started.done(err)
	}
}

func checkWriteLength(length int) error {
	if length > MaxRequestSize {
		return fmt.Errorf("%w: length %d exceeds %d", ErrInvalidRange, length, MaxRequestSize)
	}
	return nil
}
