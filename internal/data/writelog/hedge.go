package writelog

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/rpc/peerlatency"
	"github.com/varve-storage/varve/internal/sys/poller"
)

// retryInterval separates the calls of one batch to a member that fails. It also bounds the period of the hedge timer.
const retryInterval = 40 * time.Millisecond

var hedgePolicies = [batchKindCount]peerlatency.Policy{
	smallBatch: {Factor: 3, MinDelay: 3 * time.Millisecond, MaxDelay: 5 * time.Second},
	bulkBatch:  {Factor: 3, MinDelay: 10 * time.Millisecond, MaxDelay: 5 * time.Second},
}

// scheduleHedgeLocked makes the timer fire within delay.
func (w *Writer) scheduleHedgeLocked(now time.Time, delay time.Duration) {
	deadline := now.Add(delay)
	if !w.hedgeDeadline.IsZero() && !w.hedgeDeadline.After(deadline) {
		return
	}
	w.hedgeDeadline = deadline
	if w.hedgeTimer == nil {
		w.hedgeTimer = poller.AfterFunc(delay, w.hedgeLateBatches)
	} else {
		w.hedgeTimer.Reset(delay)
	}
}

func (w *Writer) cancelHedgeLocked() {
	if !w.hedgeDeadline.IsZero() {
		w.hedgeDeadline = time.Time{}
		w.hedgeTimer.Stop()
	}
}

// hedgeLateBatches also releases their share of the pipeline, so that a blocked volume does not stop the others.
func (w *Writer) hedgeLateBatches() {
	var calls []appendCall
	var share pipelineShare
	now := time.Now()
	w.mutex.Lock()
	if w.stopErr != nil {
		w.mutex.Unlock()
		return
	}
	w.hedgeDeadline = time.Time{}
	for _, inFlight := range w.queue.listInFlight() {
		current := inFlight.transmission
		age, delay := now.Sub(current.startTime), w.client.trackers[current.kind].GetHedgeDelay()
		switch {
		case current.hasQuorum():
		case age < delay:
			calls = w.planHedgesLocked(calls, current, now)
			w.scheduleHedgeLocked(now, min(delay-age, w.client.trackers[smallBatch].GetHedgeDelay()))
		default:
			share.addShare(current.takeShare())
			calls = w.planHedgesLocked(w.planRetriesLocked(calls, current, now), current, now)
			w.scheduleHedgeLocked(now, min(age/4, retryInterval))
		}
	}
	w.checkMemberTimeoutsLocked(now)
	w.mutex.Unlock()
	w.sendCalls(calls)
	w.client.pipeline.releaseShare(share)
}

// listSpares returns the members that could receive the batch now, best first.
func (t *transmission) listSpares(now time.Time) []rankedMember {
	excluded := t.sent
	if !now.Before(t.retryTime) {
		excluded = t.pending | t.acknowledged
	}
	return slices.DeleteFunc(t.rankMembers(nil, excluded, now), func(spare rankedMember) bool { return spare.isSealed })
}

// planRetriesLocked replaces the failed calls that a quorum needs. That adds no copy, so it needs no budget.
// A stalled member may fail again, so it does not count as a replacement.
func (w *Writer) planRetriesLocked(calls []appendCall, failed *transmission, now time.Time) []appendCall {
	missingCount := quorumSize - (failed.pending | failed.acknowledged).countMembers()
	for _, spare := range failed.listSpares(now) {
		if missingCount <= 0 {
			break
		}
		calls = append(calls, w.planCallLocked(failed, spare.member, now))
		w.client.metrics.hedgedSends.Inc()
		if spare.condition != peerlatency.Stalled {
			missingCount--
		}
	}
	return calls
}

// isOverdueAt lets small batches reveal a stalled member, which they do much sooner than a bulk one.
func (t *transmission) isOverdueAt(target *member, now time.Time) bool {
	return t.pending&target.getBit() != 0 && (t.requests[target.index].ComputeOverdueDelay(now) == 0 ||
		t.kind == bulkBatch && target.peers[smallBatch].GetCondition(now) == peerlatency.Stalled)
}

// planHedgesLocked replaces overdue calls, but only if the spare members can then complete a quorum.
func (w *Writer) planHedgesLocked(calls []appendCall, late *transmission, now time.Time) []appendCall {
	var overdue []*member
	for _, target := range late.segment.members {
		if late.isOverdueAt(target, now) {
			overdue = append(overdue, target)
		}
	}
	missingCount := min(len(overdue), quorumSize-(late.pending|late.acknowledged).countMembers()+len(overdue))
	if missingCount <= 0 {
		return calls
	}
	spares := late.listSpares(now)
	if missingCount > len(spares) {
		return calls
	}
	if spares[missingCount-1].condition == peerlatency.Stalled {
		if now.Sub(late.startTime) < w.getMemberTimeout(late.kind) {
			return calls
		}
		missingCount = len(spares) // Any of them may be the one that has returned.
	}
	// The cause of a silence may have stopped a spare too, which would show only after a second hedge delay.
	hasSilentMember := slices.ContainsFunc(overdue, func(target *member) bool { return target.peers[smallBatch].GetCondition(now) == peerlatency.Stalled })
	if hasSilentMember && missingCount < len(spares) && spares[missingCount].condition != peerlatency.Stalled {
		missingCount++
	}
	for index, spare := range spares[:missingCount] {
		isPaid := late.requests[overdue[index%len(overdue)].index].PayForHedge(now)
		if !isPaid {
			break
		}
		calls = append(calls, w.planCallLocked(late, spare.member, now))
		w.client.metrics.hedgedSends.Inc()
	}
	return calls
}
