package clocksync

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

// nominalDrift is the assumed rate difference between two clocks. It is the
// frequency tolerance of NTP, which also disciplines the monotonic clock.
const nominalDrift = 15e-6

// minStepSize is the smallest change of cluster time that counts as a step. Time daemons slew smaller errors.
const minStepSize = 100 * time.Millisecond

// maxUnlistedStep is minStepSize plus an allowance for the error bounds, which measureStep adds.
const maxUnlistedStep = 2 * minStepSize

// maxAgreementSkew is the largest difference between two clocks that are both correct.
const maxAgreementSkew = time.Second

// estimate bounds a remote clock at one reading of the local monotonic clock.
type estimate struct {
	interval   clock.Interval
	measuredAt clock.Monotonic
	// excessDrift is the rate difference to assume beyond nominalDrift.
	excessDrift float64
	// bootTime is the voter's wall clock minus its monotonic clock, if hasBootTime.
	bootTime    clock.Timestamp
	hasBootTime bool
}

// measureStep returns how far measured is from expected, or zero if that is no step. Slow probes
// move a midpoint within the error bounds.
func measureStep(expected, measured clock.Interval) time.Duration {
	step := measured.Midpoint().Sub(expected.Midpoint())
	if step.Abs() < minStepSize+expected.ErrorBound()+measured.ErrorBound() {
		return 0
	}
	return step
}

// extrapolateTo returns the bounds at a later reading, widened by the possible drift.
func (e estimate) extrapolateTo(now clock.Monotonic) clock.Interval {
	elapsed := now.Sub(e.measuredAt)
	drift := time.Duration(float64(elapsed.Abs()) * (nominalDrift + e.excessDrift))
	return clock.Interval{
		Earliest: e.interval.Earliest.Add(elapsed - drift),
		Latest:   e.interval.Latest.Add(elapsed + drift),
	}
}

// includeJump returns bounds that hold both with and without a change by jump.
func includeJump(bounds clock.Interval, jump time.Duration) clock.Interval {
	return clock.Interval{Earliest: bounds.Earliest.Add(min(jump, 0)), Latest: bounds.Latest.Add(max(jump, 0))}
}

// refineWith intersects e with a newer sample, so that a slow round trip does not
// widen the bounds. If they are disjoint, the remote clock was stepped and the
// sample replaces e.
func (e estimate) refineWith(sample estimate) estimate {
	previous := e.extrapolateTo(sample.measuredAt)
	if e.hasBootTime && sample.hasBootTime { // A slow sample overlaps the bounds from before a small step.
		previous = includeJump(previous, sample.bootTime.Sub(e.bootTime))
	}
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
// isCertain means that all such clocks agree.
func computeMedian(estimates []estimate, voterCount int, expected clock.Timestamp, now clock.Monotonic) (median estimate, isCertain bool) {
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
	isCertain = measureStep(getInterval(max(minRank, 0)), getInterval(maxRank)) == 0
	// The first tolerance keeps clocks that are wrong by less than maxAgreementSkew from causing a step.
	for _, tolerance := range []time.Duration{minStepSize, maxAgreementSkew} {
		for _, rank := range []int{middle, middle + 1, middle - 1} {
			if minRank <= rank && rank <= maxRank && getInterval(rank).Midpoint().Sub(expected).Abs() <= tolerance {
				return estimate{interval: getInterval(rank), measuredAt: now}, isCertain
			}
		}
	}
	return estimate{interval: getInterval(middle), measuredAt: now}, isCertain
}
