package space

import (
	"math"
	"time"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// RecentWindow is the time constant of catalog.WriteRate.RecentBytesPerSecond.
	RecentWindow = 10 * time.Second
	// The usual rate is the mean over the attached time, or over minUsualWindow if that is longer.
	minUsualWindow = 30 * time.Second
	// MaxUsualWindow is the longest time that the usual rate describes.
	MaxUsualWindow = 7 * 24 * time.Hour
	// Writes beyond toleratedRateFactor times the usual rate are excess, which decays with the time constant excessWindow.
	toleratedRateFactor = 2
	excessWindow        = time.Hour
	// Level.CheckRate ignores an excess of minBurstBytes plus the usual writes of 1/burstDivisor of the observed time, or of maxBurstDuration.
	minBurstBytes    = 2 << 20
	burstDivisor     = 100
	maxBurstDuration = 5 * time.Minute
)

// AdvanceRate returns rate after a write of byteCount that elapsed follows. It leaves rate.Time to the caller.
func AdvanceRate(rate catalog.WriteRate, byteCount int64, elapsed time.Duration) catalog.WriteRate {
	added, seconds := float64(byteCount), elapsed.Seconds()
	usualBytes := rate.UsualBytesPerSecond*max(rate.Observed, minUsualWindow).Seconds() + added
	rate.UsualBytesPerSecond = usualBytes / max(rate.Observed+elapsed, minUsualWindow).Seconds()
	rate.Observed = min(rate.Observed+elapsed, MaxUsualWindow)
	rate.RecentBytesPerSecond += added / RecentWindow.Seconds()
	rate.ExcessBytes = max(0, rate.ExcessBytes+added-toleratedRateFactor*rate.UsualBytesPerSecond*seconds)
	return DecayRate(rate, elapsed)
}

// DecayRate returns rate after a time without writes that does not count towards the usual rate.
func DecayRate(rate catalog.WriteRate, elapsed time.Duration) catalog.WriteRate {
	seconds := max(elapsed, 0).Seconds()
	rate.RecentBytesPerSecond *= math.Exp(-seconds / RecentWindow.Seconds())
	rate.ExcessBytes *= math.Exp(-seconds / excessWindow.Seconds())
	return rate
}

// InheritRate returns the first rate of a clone of a volume with source, which may be nil. The clone's own writes soon outweigh it.
func InheritRate(source *catalog.WriteRate) *catalog.WriteRate {
	if source == nil {
		return nil
	}
	return &catalog.WriteRate{UsualBytesPerSecond: source.UsualBytesPerSecond, Observed: minUsualWindow}
}

// AddHistory returns rate with earlier writes of byteCount in duration as part of its usual rate.
func AddHistory(rate catalog.WriteRate, byteCount int64, duration time.Duration) catalog.WriteRate {
	advanced := AdvanceRate(rate, byteCount, duration)
	rate.UsualBytesPerSecond, rate.Observed = advanced.UsualBytesPerSecond, advanced.Observed
	return rate
}

// getProtectedBytes returns the free space below which CheckRate refuses: 16 GiB plus 4% of the capacity, and at most an eighth.
func (l Level) getProtectedBytes() int64 { return min(l.CapacityBytes/8, 16<<30+l.CapacityBytes/25) }

// IsNearlyFull reports whether the remaining space is rationed.
func (l Level) IsNearlyFull() bool { return l.IsKnown && l.FreeBytes <= l.getProtectedBytes() }

// CheckRate returns ErrRateExceeded if a volume must leave the remaining space to others. Both of its bounds
// depend on the level alone and fall with it, so all nodes refuse volumes in one order without comparing them.
// A volume crosses its bound by one write, so after wasExceeded it needs a margin above the fluctuation of the free space.
func (l Level) CheckRate(rate catalog.WriteRate, wasExceeded bool) error {
	protectedBytes := l.getProtectedBytes()
	if wasExceeded {
		l.FreeBytes -= protectedBytes / 4
	}
	if !l.IsNearlyFull() {
		return nil
	}
	burstBytes := minBurstBytes + rate.UsualBytesPerSecond*min(rate.Observed/burstDivisor, maxBurstDuration).Seconds()
	exceedsUsualRate := rate.ExcessBytes-burstBytes > float64(max(0, l.FreeBytes-protectedBytes/2))
	// A volume that has always written as fast as it can has no excess. Its unpublished writes must not take the last quarter.
	wouldFillPool := l.FreeBytes-l.ReservedBytes < protectedBytes/4 &&
		rate.RecentBytesPerSecond*RecentWindow.Seconds() > float64(max(l.FreeBytes, minBurstBytes))
	if exceedsUsualRate || wouldFillPool {
		return ErrRateExceeded
	}
	return nil
}
