package scheduling

import "time"

// catchUpFactor times the rate of arrival keeps a steady load from building a backlog, whose deferral would gain nothing.
const catchUpFactor = 1.25

const minArrivalDuration = 250 * time.Millisecond

// Backlog is the work that a flow has deferred, and the bounds that it must keep. A zero bound does not apply.
type Backlog struct {
	// Bytes is in the unit of the flow's quanta.
	Bytes, MaxBytes int64
	// OldestTime is when the oldest of the work arrived.
	OldestTime time.Time
	MaxAge     time.Duration
}

// computeFloor returns bytes per second. On a congested node that is zero up to half of the
// nearer bound, the backlog's rate of arrival at three quarters, and unlimitedRate at the bound.
func (b Backlog) computeFloor(now time.Time, isCongested bool) float64 {
	age, usedShare := now.Sub(b.OldestTime), 0.0
	if b.MaxBytes > 0 {
		usedShare = float64(b.Bytes) / float64(b.MaxBytes)
	}
	if b.MaxAge > 0 {
		usedShare = max(usedShare, float64(age)/float64(b.MaxAge))
	}
	if b.Bytes <= 0 {
		return 0
	}
	if usedShare >= 1 {
		return unlimitedRate
	}
	factor := max(usedShare-0.5, 0) / (1 - usedShare)
	if !isCongested {
		factor = max(factor, catchUpFactor)
	}
	return factor * float64(b.Bytes) / max(age, minArrivalDuration).Seconds()
}
