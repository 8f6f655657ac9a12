package clocksync

import (
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

// compareWithPrevious sets the drift, the steps and minLatest of median. It reports whether median is the first, or follows a step.
func (t *Tracker) compareWithPrevious(median *trackedMedian, voterCount int) (isNewOffset bool) {
	previous := t.median.Load()
	if previous == nil {
		t.drift.reference = median.estimate
		return true
	}
	wasDrifting := t.drift.excess > 0
	t.drift.observeMedian(median.estimate)
	if median.excessDrift = t.drift.excess; t.drift.excess > 0 && !wasDrifting {
		t.config.Logger.Warn("this machine's clock and cluster time run at different rates, which delays writes; check the time daemons",
			"parts_per_million", int(t.drift.lastRate*1e6))
	}
	expected := previous.extrapolateTo(median.measuredAt)
	window := clock.Interval{Earliest: previous.extrapolateTo(t.certainAt).Earliest, Latest: expected.Latest}
	if measureStep(expected, median.interval) != 0 {
		median.steps = t.addSteps(previous.steps, window, expected, median.interval, voterCount)
		return true
	}
	// A change of the median voter moves the estimate too, and a slewing minority its monotonic clocks. A short pause moves both.
	lag := t.witnesses.measureLocalLag(t.config.Endpoint.GetSelf(), t.voters, fineResolution)
	if lag.size != 0 && lag.isShort() && !expected.Overlaps(median.interval) {
		window.Earliest = previous.extrapolateTo(previous.roundStart.monotonic).Earliest // The proof needs no certain median.
		median.steps = t.addLocalStep(previous.steps, window, lag.size)
		return true
	}
	median.steps = previous.steps
	median.minLatest = min(max(previous.minLatest, expected.Latest), median.interval.Latest.Add(maxUnlistedStep)) // expected can be wide after a partition.
	return false
}

func (t *Tracker) addLocalStep(steps clock.StepList, window clock.Interval, lag time.Duration) clock.StepList {
	t.config.Logger.Warn("this machine's clock stood still or jumped; a paused virtual machine causes that", "lag", lag)
	return steps.AddLocalStep(window, lag)
}

// addSteps explains the difference between expected and measured by a local step, one of cluster time, or both.
func (t *Tracker) addSteps(steps clock.StepList, window, expected, measured clock.Interval, voterCount int) clock.StepList {
	size, self := measureStep(expected, measured), t.config.Endpoint.GetSelf()
	isPause := func() bool { return size > 0 && t.witnesses.hasRunMeanwhile(self, t.voters, size) }
	change := t.witnesses.measureLocalLag(self, t.voters, stepResolution)
	lag, margin := change.size, change.margin
	if lag == 0 && isPause() && t.witnesses.countSteadyVoters(self, t.voters) <= voterCount/2 {
		lag = size // The running voters are too few to outnumber the paused ones, but those cannot have held the median.
	}
	if lag != 0 {
		remainder := measureStep(clock.Interval{Earliest: expected.Earliest.Add(lag - margin), Latest: expected.Latest.Add(lag + margin)}, measured)
		steps = t.addLocalStep(steps, window, size-remainder)
		window.Latest, size = window.Latest.Add(max(size-remainder, 0)), remainder
	}
	if size == 0 {
		return steps
	}
	t.config.Logger.Warn("cluster time was stepped; check the voters' clocks", "step", size)
	steps = steps.AddStep(window, size)
	steps[len(steps)-1].IsPause = isPause()
	return steps
}
