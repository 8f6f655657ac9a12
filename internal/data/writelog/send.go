package writelog

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/rpc/peerlatency"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// transmission is the replication of one batch to one segment. Writer.mutex guards
// all fields but segment, kind and class, which are immutable.
type transmission struct {
	segment *activeSegment
	kind    batchKind
	class   scheduling.Class
	batch   *batch
	// request was encoded at encodeTime.
	request    appendRequest
	encodeTime time.Time
	ticket     Ticket
	share      pipelineShare
	// isFromDeepQueue is the result of batchQueue.isUsuallyLong at startTime. The first batches of a refill delay all later ones.
	isFromDeepQueue       bool
	startTime, quorumTime time.Time
	// retryTime is the earliest time at which a member that has failed gets the batch again.
	retryTime time.Time
	// preferred is the first three members of sent.
	preferred, sent, pending, acknowledged memberSet
	// requests has the latest call to each member, by member.index.
	requests [maxMemberCount]peerlatency.Request
}

func (s memberSet) countMembers() int { return bits.OnesCount8(uint8(s)) }

func (t *transmission) hasQuorum() bool {
	count := t.acknowledged.countMembers()
	return count >= quorumSize || (count == 2 && defect.IsEnabled(defect.AcknowledgeAtTwoCopies))
}

// takeShare returns what the caller must pass to pipeline.releaseShare.
func (t *transmission) takeShare() (share pipelineShare) {
	share, t.share = t.share, pipelineShare{}
	return share
}

// appendCall is one append request. It is planned under Writer.mutex and sent outside it.
type appendCall struct {
	transmission *transmission
	member       *member
	request      appendRequest
}

func (w *Writer) planCallLocked(t *transmission, target *member, now time.Time) appendCall {
	if !t.encodeTime.Equal(now) {
		t.request, t.encodeTime = w.encodeRequestLocked(t.batch), now
	}
	t.sent |= target.getBit()
	t.pending |= target.getBit()
	t.requests[target.index] = target.peers[t.kind].StartRequest(now)
	return appendCall{t, target, t.request}
}

// Dispatch sends the queued requests without blocking. Those that do not fit
// in the node's pipeline follow when earlier ones are acknowledged.
func (w *Writer) Dispatch() { w.sendBatches(new(round)) }

func (w *Writer) sendBatches(current *round) {
	var buffer [maxMemberCount]appendCall
	calls := buffer[:0]
	w.mutex.Lock()
	for next := w.queue.getUnsentBatch(); next != nil && w.stopErr == nil; next = w.queue.getUnsentBatch() {
		now := time.Now()
		if w.dispatchedEnd < w.queue.next {
			w.dispatchedEnd = w.queue.next
			w.client.pipeline.noteArrival(now)
		}
		share, isAdmitted := w.client.pipeline.admitBatch(w, next, current, now)
		if !isAdmitted {
			break
		}
		w.queue.markSent(&transmission{
			segment: w.segment, kind: next.getKind(), class: next.class, batch: next,
			share: share, ticket: w.confirmer.takeTicket(), startTime: now, isFromDeepQueue: w.queue.isUsuallyLong(),
		})
		calls = w.planFirstCallsLocked(calls, next.transmission)
	}
	w.mutex.Unlock()
	w.sendCalls(calls)
}

func (w *Writer) planFirstCallsLocked(calls []appendCall, started *transmission) []appendCall {
	var buffer [maxMemberCount]rankedMember
	now := started.startTime
	ranked := started.rankMembers(buffer[:0], 0, now)
	sendCount := quorumSize
	if started.kind == smallBatch {
		sendCount = w.client.selectSendCount()
	}
	for index, target := range ranked {
		if index < quorumSize {
			started.preferred |= target.getBit()
		}
		if index < quorumSize || index < sendCount && target.condition == peerlatency.Responsive {
			calls = append(calls, w.planCallLocked(started, target.member, now))
		}
	}
	needsProbe := func(spare rankedMember) bool {
		return started.sent&spare.getBit() == 0 && !spare.isSealed && spare.peers[smallBatch].MeasureIdleTime(now) >= probeInterval
	}
	if index := slices.IndexFunc(ranked, needsProbe); index >= 0 && started.kind == smallBatch && w.client.policy.SmallSendCount == 0 {
		calls = append(calls, w.planCallLocked(started, ranked[index].member, now))
	}
	w.checkMemberTimeoutsLocked(now)
	w.scheduleHedgeLocked(now, w.client.trackers[smallBatch].GetHedgeDelay())
	return calls
}

func (w *Writer) sendCalls(calls []appendCall) {
	for _, call := range calls {
		method := timedAppendMethods[call.transmission.kind]
		if call.request.sentAt == 0 {
			method = appendMethods[call.transmission.kind]
		}
		err := w.client.endpoint.Send(call.member.Node, method.WithClass(call.transmission.class), func(encoded []byte, err error) {
			reply := decodeAppendReply(encoded)
			if err == nil && call.request.sentAt != 0 {
				err = w.checkMemberTime(reply.time, call.request.sentAt)
			}
			if err != nil {
				w.handleFailure(call, err)
			} else {
				w.handleAcknowledgement(call, reply)
			}
		}, call.request.parts...)
		if err != nil {
			w.handleFailure(call, err)
		}
	}
	w.client.metrics.appends.Add(float64(len(calls)))
}

// finishCallLocked reports whether the outcome of call is still relevant. After a switch,
// copies in the old segment must not count, because it is closed at the switch point.
func (w *Writer) finishCallLocked(call appendCall) (isRelevant bool) {
	call.transmission.pending &^= call.member.getBit()
	return w.stopErr == nil && call.transmission.segment == w.segment
}

func (w *Writer) handleAcknowledgement(call appendCall, reply appendReply) {
	now, current := time.Now(), call.transmission
	w.client.turnover.addReport(now, reply.turnoverTime)
	w.mutex.Lock()
	current.requests[call.member.index].RecordReply(now)
	if reply.isShortOfSpace {
		w.noteSpaceShortageLocked()
	}
	isCommitted := w.finishCallLocked(call) && w.countCopyLocked(call, now)
	if !isCommitted {
		w.mutex.Unlock()
		return
	}
	confirmed := w.confirmThroughLocked(current.ticket)
	w.queue.advanceDurable()
	if len(w.queue.listInFlight()) == 0 {
		w.cancelHedgeLocked()
	}
	share, hasUnsentBatch := current.takeShare(), w.queue.getUnsentBatch() != nil
	w.mutex.Unlock()
	w.client.pipeline.releaseShare(share)
	if hasUnsentBatch {
		w.Dispatch()
	}
	w.reportDurable()
	notifyWaiters(confirmed, nil)
}

// countCopyLocked records an acknowledgement and reports whether it completed a quorum.
func (w *Writer) countCopyLocked(call appendCall, now time.Time) bool {
	current, bit := call.transmission, call.member.getBit()
	hadQuorum := current.hasQuorum()
	current.acknowledged |= bit
	isCommitted := !hadQuorum && current.hasQuorum()
	if isCommitted {
		current.quorumTime = now
		w.client.metrics.commitSeconds.Observe(now.Sub(current.startTime).Seconds())
	}
	if current.preferred&bit != 0 && current.kind == smallBatch {
		w.client.measureFourthCopyGain(current, now)
	}
	return isCommitted
}

// handleFailure sends the batch to another member at once. The hedge timer repeats the failed call if that remains necessary.
func (w *Writer) handleFailure(call appendCall, err error) {
	var calls []appendCall
	now, failed, isSealed := time.Now(), call.transmission, errors.Is(err, logstore.ErrSealed)
	w.mutex.Lock()
	switch request := &failed.requests[call.member.index]; {
	case isSealed: // The member may still serve the other volumes.
		request.RecordCancellation()
	case errors.Is(err, errClockMismatch):
		request.RecordReply(now)
	default:
		request.RecordFailure(now)
	}
	isRelevant := w.finishCallLocked(call)
	switch {
	case isRelevant && isSealed:
		call.member.isSealed = true
		w.requestReplacementLocked(w.segment)
	case isRelevant && errors.Is(err, logstore.ErrFull):
		w.noteSpaceShortageLocked()
	}
	if isRelevant && !failed.hasQuorum() {
		if errors.Is(err, errClockMismatch) {
			notify.Send(w.wakeClockCheck)
		}
		if call.request.sentAt == 0 || failed.batch.getEnd() > w.checkedEnd { // Otherwise the next request has no deadline.
			failed.retryTime = now.Add(retryInterval)
		}
		calls = w.planRetriesLocked(calls, failed, now)
	}
	w.mutex.Unlock()
	w.sendCalls(calls)
}

// abandonTransmissionsLocked frees the pipeline of the batches in flight, whose replies will not count.
func (w *Writer) abandonTransmissionsLocked() {
	var share pipelineShare
	for _, inFlight := range w.queue.listInFlight() {
		share.addShare(inFlight.transmission.takeShare())
	}
	w.cancelHedgeLocked()
	w.abandonConfirmationRoundLocked()
	if share != (pipelineShare{}) {
		go w.client.pipeline.releaseShare(share)
	}
}
