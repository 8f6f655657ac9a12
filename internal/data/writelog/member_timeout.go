package writelog

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// minMemberTimeout is the least time without a successful reply from a member after which the segment is replaced.
	minMemberTimeout = time.Second
	// hedgeDelaysPerTimeout extends that time while all members are slow. A switch discards the
	// acknowledgements in flight and costs two catalog commits and a destage, so it would add to an overload.
	hedgeDelaysPerTimeout = 16
	// maxTimeoutDoublings bounds the backoff of the timeout while successive segments time out.
	maxTimeoutDoublings = 4
	// stableSegmentAge is the age of a segment that ends the backoff.
	stableSegmentAge = 30 * time.Second
)

var errMemberReturned = errors.New("the member that timed out has answered")

// getMemberTimeout requires the mutex.
func (w *Writer) getMemberTimeout(kind batchKind) time.Duration {
	return max(minMemberTimeout<<min(w.timeoutCount, maxTimeoutDoublings), hedgeDelaysPerTimeout*w.client.trackers[kind].GetHedgeDelay())
}

func (w *Writer) hasTimedOutMemberLocked(now time.Time) bool {
	for _, current := range w.segment.members {
		for kind, peer := range current.peers {
			if min(peer.MeasureOutage(now), now.Sub(w.segment.startTime)) >= w.getMemberTimeout(batchKind(kind)) {
				return true
			}
		}
	}
	return false
}

func (w *Writer) checkMemberTimeoutsLocked(now time.Time) {
	if now.Sub(w.segment.startTime) >= stableSegmentAge {
		w.timeoutCount = 0
	}
	if !w.segment.hasTimedOut && w.hasTimedOutMemberLocked(now) {
		w.segment.hasTimedOut = true
		notify.Send(w.wakeMaintenance)
	}
}

// withdrawTimeout cancels a replacement whose only reason was a member that has answered since.
// After a stall of all nodes, the candidates may have answered just before the members, so it waits a little.
func (w *Writer) withdrawTimeout(ctx context.Context) (isWithdrawn bool) {
	isTimeoutOnly := func() bool { return w.segment.hasTimedOut && !w.segment.needsReplacement }
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !isTimeoutOnly() {
		return false
	}
	w.mutex.Unlock()
	_ = retry.Sleep(ctx, minCallHedgeDelay) // The caller's next step fails if ctx has ended.
	w.mutex.Lock()
	isWithdrawn = isTimeoutOnly() && !w.hasTimedOutMemberLocked(time.Now())
	w.segment.hasTimedOut = !isWithdrawn
	return isWithdrawn
}
