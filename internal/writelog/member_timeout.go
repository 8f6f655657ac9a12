package writelog

import (
	"time"

	"github.com/varve-storage/varve/internal/clock"
)

const (
	// maxTimeoutDoublings bounds the backoff of SendPolicy.MemberTimeout.
	maxTimeoutDoublings = 4
	// timeoutBackoffDuration is how long the backoff outlasts the last wait above MemberTimeout.
	timeoutBackoffDuration = 10 * time.Second
)

// timeoutBackoff doubles the member timeout while successive segments time out. A switch
// discards the acknowledgements in flight and costs two catalog commits and a destage, so
// a constant timeout would stop all progress once every node is slower than it.
type timeoutBackoff struct {
	timeoutCount int
	expiresAt    clock.Monotonic
}

// checkMemberTimeoutLocked requests a new segment if waitingTime has reached the member timeout.
func (w *Writer) checkMemberTimeoutLocked(now clock.Monotonic, waitingTime time.Duration) (hasTimedOut bool) {
	timeout, backoff := w.client.policy.MemberTimeout, &w.timeoutBackoff
	if waitingTime < timeout {
		return false
	}
	if now >= backoff.expiresAt {
		backoff.timeoutCount = 0
	}
	backoff.expiresAt = now.Add(timeoutBackoffDuration)
	if waitingTime < timeout<<min(backoff.timeoutCount, maxTimeoutDoublings) {
		return false
	}
	if !w.segment.needsReplacement {
		backoff.timeoutCount++
		w.requestReplacementLocked(w.segment)
	}
	return true
}
