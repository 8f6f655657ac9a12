package clocksync

import (
	"slices"

	"github.com/varve-storage/varve/internal/clock"
)

// maxDriftPerMillion is the assumed rate difference between two clocks. It is the
// frequency tolerance of NTP, which also disciplines the monotonic clock.
const maxDriftPerMillion = 15

// estimate bounds a remote clock at one reading of the local monotonic clock.
type estimate struct {
	interval   clock.Interval
	measuredAt clock.Monotonic
}

// extrapolateTo returns the bounds at a later reading, widened by the possible drift.
func (e estimate) extrapolateTo(now clock.Monotonic) clock.Interval {
	elapsed := now.Sub(e.measuredAt)
	drift := elapsed / (1_000_000 / maxDriftPerMillion)
	return clock.Interval{
		Earliest: e.interval.Earliest.Add(elapsed - drift),
		Latest:   e.interval.Latest.Add(elapsed + drift),
	}
}

// refineWith intersects e with a newer sample, so that a slow round trip does not
// widen the bounds. If they are disjoint, the remote clock was stepped and the
// sample replaces e.
func (e estimate) refineWith(sample estimate) estimate {
	previous := e.extrapolateTo(sample.measuredAt)
	intersection := clock.Interval{
		Earliest: max(previous.Earliest, sample.interval.Earliest),
		Latest:   min(previous.Latest, sample.interval.Latest),
	}
	if intersection.Earliest <= intersection.Latest {
		sample.interval = intersection
	}
	return sample
}

// computeMedian bounds the median clock, the lower one of an even count. A median
// is monotonic in each input, so it lies between the medians of the bounds.
func computeMedian(estimates []estimate, now clock.Monotonic) estimate {
	var lowerBounds, upperBounds []clock.Timestamp
	for _, voter := range estimates {
		interval := voter.extrapolateTo(now)
		lowerBounds, upperBounds = append(lowerBounds, interval.Earliest), append(upperBounds, interval.Latest)
	}
	slices.Sort(lowerBounds)
	slices.Sort(upperBounds)
	middle := (len(estimates) - 1) / 2
	return estimate{interval: clock.Interval{Earliest: lowerBounds[middle], Latest: upperBounds[middle]}, measuredAt: now}
}
