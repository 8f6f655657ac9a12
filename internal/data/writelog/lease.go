package writelog

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/store/logstore"
)

const leaseRetryInterval = 50 * time.Millisecond

// HasLease reports whether no newer writer can have acknowledged a write yet, so that
// a read that arrived before the call may be served. It does not block. In the
// second half of a lease it starts a renewal, so steady reads never wait.
func (w *Writer) HasLease() bool {
	now := w.client.clock.ReadMonotonic()
	remaining := w.getLeaseExpiry().Sub(now)
	if remaining > 0 && remaining < LeaseDuration/2 {
		w.requestLease(now)
	}
	return remaining > 0 || defect.IsEnabled(defect.SkipLease)
}

// AcquireLease returns nil once a read that arrived before the call may be served.
// It waits while no quorum is reachable, and fails if the Writer has stopped.
func (w *Writer) AcquireLease(ctx context.Context) error {
	if w.HasLease() {
		return nil
	}
	start := w.client.clock.ReadMonotonic()
	for now, timeout := start, minMemberTimeout; ; now = w.client.clock.ReadMonotonic() {
		w.mutex.Lock()
		if waitingTime := now.Sub(start); waitingTime >= max(timeout, w.getMemberTimeout(smallBatch)) {
			timeout = waitingTime + min(2*waitingTime, minMemberTimeout<<maxTimeoutDoublings)
			w.requestReplacementLocked(w.segment)
		}
		w.mutex.Unlock()
		w.requestLease(now)
		err := w.waitForProgress(ctx, time.After(leaseRetryInterval), func() bool { return w.getLeaseExpiry() > start })
		if !errors.Is(err, errNoProgress) {
			return err
		}
	}
}

func (w *Writer) getLeaseExpiry() clock.Monotonic { return clock.Monotonic(w.leaseExpiry.Load()) }

// requestLease asks all members, at most once per leaseRetryInterval. now must have been read before the call.
func (w *Writer) requestLease(now clock.Monotonic) {
	w.mutex.Lock()
	segment := w.segment
	if w.stopErr != nil || now < segment.nextLeaseRequest {
		w.mutex.Unlock()
		return
	}
	segment.nextLeaseRequest = now.Add(leaseRetryInterval)
	w.mutex.Unlock()

	grantCount := 0
	handleReply := func(_ []byte, err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		switch {
		case w.stopErr != nil || segment != w.segment:
			// A takeover does not seal a segment that this Writer has closed.
		case errors.Is(err, logstore.ErrSealed):
			w.requestReplacementLocked(segment)
		case err == nil:
			if grantCount++; grantCount == quorumSize {
				w.extendLeaseLocked(now)
			}
		}
	}
	message := appendPosition(nil, position{segment: segment.id})
	for _, target := range segment.members {
		_ = w.client.endpoint.Send(target.Node, leaseMethod, handleReply, message) // The next round repeats it.
	}
}

// extendLeaseLocked counts the lease from sentAt, because a reply may be delayed until after a takeover.
func (w *Writer) extendLeaseLocked(sentAt clock.Monotonic) {
	if expiry := sentAt.Add(LeaseDuration); expiry > w.getLeaseExpiry() {
		w.leaseExpiry.Store(int64(expiry))
		w.signalProgressLocked()
	}
}
