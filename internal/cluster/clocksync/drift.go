package clocksync

import (
	"math"
	"time"
)

const (
	// maxSlewRate is the difference between two clocks that Linux slews in opposite directions at its limit.
	maxSlewRate = 0.2
	// driftMargin is the ratio of the assumed drift to a measured one.
	driftMargin = 1.5
	// maxDriftPerRound is the widening of the bounds beyond which rounds become more frequent.
	maxDriftPerRound = 500 * time.Microsecond
)

// driftMeter detects a rate difference beyond nominalDrift, as while a time daemon slews a clock.
type driftMeter struct {
	reference estimate
	// lastRate is the rate difference in the last period, or zero if nominalDrift explains it.
	lastRate float64
	// excess is the drift to assume beyond nominalDrift.
	excess float64
}

// observeMedian ends a period once it is as long as a regular round. It takes two periods that deviate
// in the same direction to raise excess, because one deviation is a small step or a change of the median voter.
func (m *driftMeter) observeMedian(median estimate) {
	elapsed := median.measuredAt.Sub(m.reference.measuredAt)
	if elapsed < roundInterval {
		return
	}
	expected := m.reference.extrapolateTo(median.measuredAt)
	rate := float64(median.interval.Midpoint().Sub(expected.Midpoint())) / float64(elapsed)
	if expected.Overlaps(median.interval) || math.Abs(rate) > maxSlewRate {
		rate = 0
	}
	if m.excess = 0; rate*m.lastRate > 0 {
		m.excess = driftMargin * math.Abs(rate)
	}
	m.reference, m.lastRate = median, rate
}

func (m *driftMeter) getRoundInterval() time.Duration {
	return min(max(time.Duration(float64(maxDriftPerRound)/(nominalDrift+m.excess)), 2*initialRoundInterval), roundInterval)
}
