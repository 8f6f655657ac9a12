package writelog

import (
	"errors"
	"math/bits"
	"time"

	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/defect"
	"github.com/varve-storage/varve/internal/logstore"
)

// transferTimePerByte extends the hedge delay for large batches. It corresponds to 2 Gb/s.
const transferTimePerByte = 4 * time.Nanosecond

// transmission is the replication of one batch to one segment. Writer.mutex guards
// all fields but segment and parts, which are immutable.
type transmission struct {
	segment                     *activeSegment
	parts                       [][]byte
	startedAt, hedgeAt          clock.Monotonic
	referenceLatency            time.Duration
	sent, pending, acknowledged memberSet
}

func (t *transmission) countCopies() int { return bits.OnesCount8(uint8(t.acknowledged)) }

func (t *transmission) hasQuorum() bool {
	count := t.countCopies()
	return count >= quorumSize || (count == 2 && defect.IsEnabled(defect.AcknowledgeAtTwoCopies))
}

// appendCall is one append request. It is planned under Writer.mutex and sent outside it.
type appendCall struct {
	transmission *transmission
	member       *member
	sentAt       clock.Monotonic
}

func (t *transmission) planCall(target *member, now clock.Monotonic) appendCall {
	t.sent |= target.bit
	t.pending |= target.bit
	target.noteRequest(now)
	return appendCall{t, target, now}
}

// Dispatch sends the queued requests on the calling goroutine, without blocking.
// Those that do not fit in the pipeline follow when earlier ones are acknowledged.
func (w *Writer) Dispatch() {
	var buffer [maxMemberCount]appendCall
	w.mutex.Lock()
	calls := w.planUnsentBatchesLocked(buffer[:0])
	w.mutex.Unlock()
	w.sendCalls(calls)
}

func (w *Writer) planUnsentBatchesLocked(calls []appendCall) []appendCall {
	policy, segment := &w.client.policy, w.segment
	for w.stopErr == nil {
		next := w.queue.takeUnsentBatch(policy.PipelineDepth)
		if next == nil {
			break
		}
		now, hedgeDelay := w.client.clock.ReadMonotonic(), segment.getHedgeDelay(policy)
		for _, inFlight := range w.queue.listInFlight() {
			hedgeDelay += time.Duration(inFlight.size) * transferTimePerByte
		}
		hedgeDelay = min(hedgeDelay, policy.MaxHedgeDelay)
		next.transmission = &transmission{
			segment: segment, parts: next.encodeRequest(position{segment.id, w.queue.durable}),
			startedAt: now, hedgeAt: now.Add(hedgeDelay),
		}
		sendCount := policy.LargeSendCount
		if next.size <= policy.SmallBatchSize {
			sendCount = policy.SmallSendCount
		}
		sendCount = max(quorumSize, min(sendCount, segment.demoteMembers(now, hedgeDelay)))
		for _, target := range segment.members[:sendCount] {
			calls = append(calls, next.transmission.planCall(target, now))
		}
		w.scheduleHedgeLocked(now, next.transmission.hedgeAt)
	}
	return calls
}

// planHedgeLocked plans a call to every member that is not in excluded and may still accept it.
func (w *Writer) planHedgeLocked(calls []appendCall, late *transmission, excluded memberSet, now clock.Monotonic) []appendCall {
	for _, target := range late.segment.members {
		if excluded&target.bit == 0 && !target.isSealed {
			calls = append(calls, late.planCall(target, now))
			w.client.metrics.hedgedSends.Inc()
		}
	}
	return calls
}

func (w *Writer) sendCalls(calls []appendCall) {
	for _, call := range calls {
		err := w.client.endpoint.Send(call.member.Node, appendMethod, func(reply []byte, err error) {
			if err != nil {
				w.handleFailure(call, err)
			} else {
				w.handleAcknowledgement(call, len(reply) > 0)
			}
		}, call.transmission.parts...)
		if err != nil {
			w.handleFailure(call, err)
		}
	}
}

// finishCallLocked reports whether the outcome of call is still relevant. After a switch,
// copies in the old segment must not count, because it is closed at the switch point.
func (w *Writer) finishCallLocked(call appendCall) bool {
	call.member.pendingCount--
	call.transmission.pending &^= call.member.bit
	return w.stopErr == nil && call.transmission.segment == w.segment
}

func (w *Writer) handleAcknowledgement(call appendCall, isShortOfSpace bool) {
	var buffer [maxMemberCount]appendCall
	now := w.client.clock.ReadMonotonic()
	w.mutex.Lock()
	if isShortOfSpace {
		w.noteSpaceShortageLocked()
	}
	if !w.finishCallLocked(call) || !w.countCopyLocked(call, now) {
		w.mutex.Unlock()
		return
	}
	w.extendLeaseLocked(call.transmission.startedAt)
	w.queue.advanceDurable()
	calls := w.planUnsentBatchesLocked(buffer[:0])
	w.mutex.Unlock()
	w.sendCalls(calls)
	w.reportDurable()
}

// countCopyLocked records an acknowledgement and reports whether it completed a quorum.
func (w *Writer) countCopyLocked(call appendCall, now clock.Monotonic) bool {
	current, source, segment := call.transmission, call.member, w.segment
	source.hasFailed, source.waitingSince = false, now
	hadQuorum := current.hasQuorum()
	current.acknowledged |= source.bit
	if current.countCopies() < quorumSize {
		current.referenceLatency = now.Sub(current.startedAt)
	}
	if source.lateCount++; now.Sub(call.sentAt) <= lateFactor*current.referenceLatency {
		source.lateCount = 0
	}
	if hadQuorum || !current.hasQuorum() {
		return false
	}
	latency := now.Sub(current.startedAt)
	// The limit keeps one outlier from inflating the hedge delay.
	segment.meanLatency = updateMean(segment.meanLatency, min(latency, 2*segment.getHedgeDelay(&w.client.policy)))
	w.client.metrics.commitSeconds.Observe(latency.Seconds())
	return true
}

// handleFailure hedges at once. The hedge timer repeats the failed call if that remains necessary.
func (w *Writer) handleFailure(call appendCall, err error) {
	var calls []appendCall
	w.mutex.Lock()
	if w.finishCallLocked(call) {
		call.member.hasFailed = true
		switch {
		case errors.Is(err, logstore.ErrSealed):
			call.member.isSealed = true
			w.requestReplacementLocked(w.segment)
		case errors.Is(err, logstore.ErrFull):
			w.noteSpaceShortageLocked()
		}
		if failed := call.transmission; !failed.hasQuorum() {
			calls = w.planHedgeLocked(calls, failed, failed.sent, w.client.clock.ReadMonotonic())
		}
	}
	w.mutex.Unlock()
	w.sendCalls(calls)
}

// scheduleHedgeLocked makes the timer fire by deadline. Acknowledgements do not stop
// it, because restarting a timer for each batch can wake a thread.
func (w *Writer) scheduleHedgeLocked(now, deadline clock.Monotonic) {
	if w.hedgeDeadline != 0 && w.hedgeDeadline <= deadline {
		return
	}
	w.hedgeDeadline = deadline
	if w.hedgeTimer == nil {
		w.hedgeTimer = time.AfterFunc(deadline.Sub(now), w.hedgeLateBatches)
	} else {
		w.hedgeTimer.Reset(deadline.Sub(now))
	}
}

func (w *Writer) hedgeLateBatches() {
	policy, now := &w.client.policy, w.client.clock.ReadMonotonic()
	w.mutex.Lock()
	if w.stopErr != nil {
		w.mutex.Unlock()
		return
	}
	w.hedgeDeadline = 0
	var calls []appendCall
	for _, inFlight := range w.queue.listInFlight() {
		late := inFlight.transmission
		if late.hasQuorum() {
			continue
		}
		if now >= late.hedgeAt {
			late.hedgeAt = now.Add(policy.MaxHedgeDelay)
			calls = w.planHedgeLocked(calls, late, late.pending|late.acknowledged, now)
		}
		w.scheduleHedgeLocked(now, late.hedgeAt)
	}
	for _, current := range w.segment.members {
		w.checkMemberTimeoutLocked(now, current.getWaitingTime(now))
	}
	w.mutex.Unlock()
	w.sendCalls(calls)
}
