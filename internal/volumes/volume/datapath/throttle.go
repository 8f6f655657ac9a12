package datapath

import (
	"time"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// burstDuration is the time for which unused allowance accumulates.
const burstDuration = 100 * time.Millisecond

// throttle enforces the write limits of a volume. A request is admitted once its predecessors
// are within the limits, so it may be larger than the burst, which rate.Limiter does not allow.
type throttle struct {
	limits catalog.WriteLimits
	// requestsDue and bytesDue are the times at which the admitted requests are within each limit.
	requestsDue, bytesDue time.Time
}

func (t *throttle) setLimits(limits catalog.WriteLimits) {
	if limits != t.limits {
		*t = throttle{limits: limits}
	}
}

// tryAdmit counts a request and returns zero, or returns the time until it can be admitted.
func (t *throttle) tryAdmit(now time.Time, byteCount int) time.Duration {
	if delay := max(t.requestsDue.Sub(now), t.bytesDue.Sub(now)); delay > 0 {
		return delay
	}
	t.requestsDue = advanceDueTime(t.requestsDue, now, 1, t.limits.WritesPerSecond)
	t.bytesDue = advanceDueTime(t.bytesDue, now, uint64(byteCount), t.limits.BytesPerSecond)
	return 0
}

func advanceDueTime(due, now time.Time, cost, limitPerSecond uint64) time.Time {
	if limitPerSecond == 0 {
		return due
	}
	return now.Add(max(due.Sub(now), -burstDuration) + time.Duration(cost*uint64(time.Second)/limitPerSecond))
}
