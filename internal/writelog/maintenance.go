package writelog

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/notify"
)

const (
	// minReplacementInterval separates attempts to replace a segment that has lost a member.
	minReplacementInterval = 50 * time.Millisecond
	// Attempts to enlarge a segment of fewer than five members back off between these intervals.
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

// maintainSegment replaces the segment whenever it has lost a member or could have
// more, until ctx ends or the Writer is fenced. Appends continue meanwhile.
func (w *Writer) maintainSegment(ctx context.Context) error {
	var lastAttempt time.Time
	enlargementInterval := minEnlargementInterval
	for {
		membersChanged := w.client.members.Changed()
		var attemptDue <-chan time.Time
		minCount, isUrgent := w.planReplacement()
		if isUrgent {
			attemptDue = time.After(minReplacementInterval - time.Since(lastAttempt))
		} else if minCount > 0 {
			attemptDue = time.After(enlargementInterval - time.Since(lastAttempt))
		}
		select {
		case <-attemptDue:
			if err := w.replaceSegment(ctx, minCount); isFatal(err) {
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

// planReplacement returns the member count at which a new segment would be better
// than the active one, or zero if none can be.
func (w *Writer) planReplacement() (minCount int, isUrgent bool) {
	snapshot := w.client.members.GetSnapshot()
	w.mutex.Lock()
	hasLostMember, eligibleMembers := w.segment.assessMembers(snapshot)
	isUrgent = hasLostMember || w.segment.needsReplacement || w.segment.hasTimedOut
	w.mutex.Unlock()
	if isUrgent {
		return quorumSize, true
	}
	if eligibleMembers == maxMemberCount {
		return 0, false
	}
	eligibleNodes := 0
	for _, node := range snapshot.ListNodes() {
		if isEligible(node) {
			eligibleNodes++
		}
	}
	if eligibleNodes > eligibleMembers {
		return max(quorumSize, eligibleMembers+1), false
	}
	return 0, false
}
