package scheduling

import "time"

// Backlog is the work that a flow has deferred, and the bounds that it must keep. A zero bound does not apply.
type Backlog struct {
	// Bytes is in the unit of the flow's quanta.
	Bytes, MaxBytes int64
	// OldestTime is when the oldest of the work arrived.
	OldestTime time.Time
	MaxAge     time.Duration
}

// computeFloor returns bytes per second: zero up to half of the nearer bound, the backlog's rate of
// arrival at three quarters, and unlimitedRate at the bound. A steady load thus settles at three quarters.
func (b Backlog) computeFloor(now time.Time) float64 {
	age, usedShare := max(now.Sub(b.OldestTime), time.Millisecond), 0.0
	if b.MaxBytes > 0 {
		usedShare = float64(b.Bytes) / float64(b.MaxBytes)
	}
	if b.MaxAge > 0 {
		usedShare = max(usedShare, float64(age)/float64(b.MaxAge))
	}
	switch {
	case b.Bytes <= 0 || usedShare <= 0.5:
		return 0
	case usedShare >= 1:
		return unlimitedRate
	}
	return float64(b.Bytes) / age.Seconds() * (usedShare - 0.5) / (1 - usedShare)
}
