package writelog

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// minReplacementInterval separates attempts to replace a segment that has lost a member.
	minReplacementInterval = 50 * time.Millisecond
	// Attempts to enlarge a segment of fewer than five members, or to spread its members, back off between these intervals.
	minEnlargementInterval = 250 * time.Millisecond
	maxEnlargementInterval = 8 * time.Second
)

func (w *Writer) requestReplacementLocked(segment *activeSegment) {
	if !segment.needsReplacement {
		segment.needsReplacement = true
		notify.Send(w.wakeMaintenance)
	}
}

func (w *Writer) noteSpaceShortageLocked() {
	if !w.isShortOfSpace && w.queue.durable > w.volume.PublishedSequence {
		w.isShortOfSpace = true
		go w.callbacks.OnDestageNeeded()
	}
}

func (w *Writer) runMaintenance(ctx context.Context) {
	err := w.maintainSegment(ctx)
	close(w.maintenanceDone)
	if w.stopWriter(err) {
		w.callbacks.OnFenced(err)
	}
}

// maintainSegment replaces the segment whenever it has lost a member, could have more or
// could be spread over more zones, until ctx ends or the Writer is fenced. Appends continue meanwhile.
func (w *Writer) maintainSegment(ctx context.Context) error {
	var lastAttempt time.Time
	enlargementInterval := minEnlargementInterval
	for {
		membersChanged := w.client.members.Changed()
		var attemptDue <-chan time.Time
		goal, isUrgent := w.planReplacement()
		if isUrgent {
			attemptDue = time.After(minReplacementInterval - time.Since(lastAttempt))
		} else if goal.minCount > 0 {
			attemptDue = time.After(enlargementInterval - time.Since(lastAttempt))
		}
		select {
		case <-attemptDue:
			w.waitForFirstRequest(ctx)
			if err := w.replaceSegment(ctx, goal); isFatal(err) {
				return err
			} else if err != nil {
				w.client.logger.Debug("cannot replace log segment", "volume", w.volumeID, "error", err)
			}
			lastAttempt, enlargementInterval = time.Now(), min(2*enlargementInterval, maxEnlargementInterval)
			if isUrgent {
				enlargementInterval = minEnlargementInterval
			}
		case <-membersChanged:
			enlargementInterval = minEnlargementInterval
		case <-w.wakeMaintenance:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// waitForFirstRequest delays a switch while the active segment's first request has several batches and advances.
// Each switch repeats that request from its start, so frequent ones would starve it.
func (w *Writer) waitForFirstRequest(ctx context.Context) {
	var previousCount int
	for progressTime := w.segment.startTime; ; { // Only this goroutine replaces w.segment.
		w.mutex.Lock()
		count, timeout := w.queue.committedCount, w.getMemberTimeout(bulkBatch)
		isPending := len(w.queue.batches) > 0 && w.queue.batches[0].isContinued && w.queue.durable < w.segment.first && !w.segment.needsReplacement
		w.mutex.Unlock()
		if count != previousCount {
			previousCount, progressTime = count, time.Now()
		}
		if !isPending || time.Since(progressTime) >= timeout || retry.Sleep(ctx, minReplacementInterval) != nil {
			return
		}
	}
}

// planReplacement returns what makes a new segment better than the active one, or the zero value if none can be.
func (w *Writer) planReplacement() (goal segmentGoal, isUrgent bool) {
	snapshot := w.client.members.GetSnapshot()
	w.mutex.Lock()
	hasLostMember, eligibleMembers := w.segment.assessMembers(snapshot)
	isUrgent = hasLostMember || w.segment.needsReplacement || w.segment.hasTimedOut
	isConcentrated := hasQuorumInOneZone(snapshot, w.segment.listNodes())
	w.mutex.Unlock()
	if isUrgent {
		return segmentGoal{minCount: quorumSize}, true
	}
	if eligibleMembers == maxMemberCount {
		if isConcentrated && canSpreadOverZones(snapshot) {
			return segmentGoal{minCount: maxMemberCount, isSpread: true}, false
		}
		return segmentGoal{}, false
	}
	eligibleNodes := 0
	for _, node := range snapshot.ListNodes() {
		if isEligible(node) {
			eligibleNodes++
		}
	}
	if eligibleNodes > eligibleMembers {
		return segmentGoal{minCount: max(quorumSize, eligibleMembers+1)}, false
	}
	return segmentGoal{}, false
}
