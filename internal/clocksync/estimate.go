package clocksync

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/clock"
)

// maxDriftPerMillion is the assumed rate difference between two clocks. It is the
// frequency tolerance of NTP, which also disciplines the monotonic clock.
const maxDriftPerMillion = 15

// maxAgreementSkew is the largest difference between two clocks that are both correct.
const maxAgreementSkew = time.Second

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
//
// If some of voterCount voters have no estimate, a wrong minority can hold the median of the
// others. A clock that agrees with expected then replaces it, if it could be the median of all.
func computeMedian(estimates []estimate, voterCount int, expected clock.Timestamp, now clock.Monotonic) estimate {
	var lowerBounds, upperBounds []clock.Timestamp
	for _, voter := range estimates {
		interval := voter.extrapolateTo(now)
		lowerBounds, upperBounds = append(lowerBounds, interval.Earliest), append(upperBounds, interval.Latest)
	}
	slices.Sort(lowerBounds)
	slices.Sort(upperBounds)
	getInterval := func(rank int) clock.Interval {
		return clock.Interval{Earliest: lowerBounds[rank], Latest: upperBounds[rank]}
	}
	middle, maxRank := (len(estimates)-1)/2, (voterCount-1)/2
	minRank := maxRank - (voterCount - len(estimates))
	for _, rank := range []int{middle, middle + 1, middle - 1} {
		if minRank <= rank && rank <= maxRank && getInterval(rank).Midpoint().Sub(expected).Abs() <= maxAgreementSkew {
			return estimate{interval: getInterval(rank), measuredAt: now}
		}
	}
	return estimate{interval: getInterval(middle), measuredAt: now}
}
