package datapath

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

// request is a write that is started but not yet acknowledged.
type request struct {
	// client has sent the request, which changes the bytes [offset, end).
	client       *scheduling.Client
	offset, end  block.Offset
	payloads     [][]byte
	lastSequence id.Sequence
	timestamp    clock.Timestamp
	done         func(error)
	dataBytes    int
	isBulk       bool
	// isShallow is the result of isCommit at the admission.
	isShallow bool
	// commitStartTime is the admission of a commit, and zero for any other write.
	commitStartTime time.Time
	// reservedBytes is what the tail's account holds for the request, beside its cost.
	reservedBytes int64
	// spaceBytes is the log and pool space that was reserved for the request.
	spaceBytes int64
	// buffer holds the data records of a request that is staged for a direct put.
	buffer *bufferpool.Buffer
	// If payloads are references, dataPayloads are the data records, which group keeps valid.
	dataPayloads [][]byte
	group        *directGroup
}

func (r *request) estimateCost() (cost record.Cost) {
	for _, payload := range r.payloads {
		cost = cost.Add(record.GetHeader(payload).EstimateCost())
	}
	return cost
}

// estimateTransferMemory returns what a write occupies in the transport's queues until its acknowledgement.
func estimateTransferMemory(dataBytes int) int64 {
	// The log sends a long write in parts.
	const copyCount, maxBytesInFlight = 3, 4 << 20
	return copyCount * int64(min(dataBytes, maxBytesInFlight))
}

// sequencer timestamps the admitted writes, appends them to the log, and acknowledges them in that order.
type sequencer struct {
	*writerCore
	tail   *logTail
	gcHold *gcHoldKeeper
	space  *spaceGate
	bulk   *bulkGate
	// timestampPending wakes runCommitWaiter.
	timestampPending signal
	// queuedBytes is the length of the writes that are admitted and not yet acknowledged.
	queuedBytes atomic.Int64

	// completionMutex serializes acknowledgements and guards completions. It precedes mutex.
	completionMutex sync.Mutex
	completions     []func(error)

	lastTimestamp clock.Timestamp
	clock         clockState
	confirmations confirmationState
	// The sequences satisfy tail.published <= tail.acknowledged <= durable <= sequenced.
	sequenced, durable id.Sequence
	pending            []request
}

// sequenceRequest requires the mutex.
func (s *sequencer) sequenceRequest(added request) {
	added.timestamp = s.takeTimestamp()
	for _, payload := range added.payloads {
		record.SetTime(payload, added.timestamp)
	}
	cost, class := added.estimateCost(), s.bulk.selectLogClass()
	if added.group != nil {
		class = added.group.flow.GetClass()
		cost.Bytes += int64(added.dataBytes) // For dataPayloads, until the acknowledgement.
	}
	transferBytes := estimateTransferMemory(added.dataBytes)
	s.tail.addUsage(cost, added.reservedBytes-transferBytes)
	timestamp := writelog.ClockReading{Time: added.timestamp, LastStep: s.clock.lastStep}
	added.lastSequence, added.reservedBytes = s.log.AppendTimestamped(class, timestamp, added.payloads...), transferBytes
	s.space.keepUntilPublished(&added)
	s.sequenced, s.pending = added.lastSequence, append(s.pending, added)
	if added.isBulk {
		s.gcHold.requireThrough(s.sequenced)
	}
}

// acknowledgeRequests completes, in order, the requests that are durable and whose commit wait is over.
func (s *sequencer) acknowledgeRequests(durable id.Sequence) {
	s.completionMutex.Lock()
	defer s.completionMutex.Unlock()
	s.mutex.Lock()
	s.durable = max(s.durable, durable)
	earliest := s.config.Clock.ReadInterval().Earliest
	for index := 0; index < len(s.pending) && s.pending[index].lastSequence <= s.durable && s.ctx.Err() == nil; index++ {
		request := &s.pending[index]
		if !s.clock.canAcknowledge(request.timestamp, earliest) {
			s.timestampPending.notify()
			break
		}
		if err := s.applyRequest(request); err != nil {
			s.cancel(err)
			break
		}
		s.completions = append(s.completions, request.done)
	}
	s.removePending(len(s.completions))
	s.broadcastChange()
	s.mutex.Unlock()

	for _, done := range s.completions {
		done(nil)
	}
	clear(s.completions)
	s.completions = s.completions[:0]
}

// applyRequest makes a request visible to reads. It requires the mutex.
func (s *sequencer) applyRequest(request *request) error {
	if err := s.tail.appendRequest(request.payloads, request.lastSequence); err != nil {
		return err
	}
	if !request.commitStartTime.IsZero() {
		s.config.Scheduler.ObserveLatency(scheduling.StageWriter, time.Since(request.commitStartTime))
	}
	s.confirmations.noteAcknowledgement(request.timestamp)
	queuedBytes := s.queuedBytes.Add(-int64(request.dataBytes))
	s.bulk.noteAcknowledgement(request, queuedBytes)
	if request.group != nil {
		s.tail.addUsage(record.Cost{Bytes: -int64(request.dataBytes)}, 0)
		s.tail.noteReference()
		request.group.releaseBuffers()
	}
	return nil
}

// removePending drops the oldest count requests. An emptied queue keeps its capacity. It requires the mutex.
func (s *sequencer) removePending(count int) {
	var reservedBytes int64
	for index := range count {
		reservedBytes += s.pending[index].reservedBytes
	}
	s.tail.account.Release(reservedBytes)
	clear(s.pending[:count])
	if count == len(s.pending) {
		s.pending = s.pending[:0]
	} else {
		s.pending = s.pending[count:]
	}
}
