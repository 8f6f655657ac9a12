package clocksync

import (
	"cmp"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

// stepWitnesses tells a step of cluster time from a deviation of this machine's clock. A voter has seen the step
// if its monotonic clock has kept its offset to the local one, and has seen none if that offset has moved with the step.
//
// It holds each voter's monotonic clock in its last two rounds, newest first, because a pause can split a round.
type stepWitnesses map[id.Node][2]estimate

func (e estimate) getMonotonicEstimate() estimate {
	e.interval = clock.Interval{Earliest: e.interval.Earliest - e.bootTime, Latest: e.interval.Latest - e.bootTime}
	return e
}

// addRound forgets the earlier rounds if isNewOffset is set.
func (w stepWitnesses) addRound(voters map[id.Node]estimate, isNewOffset bool) {
	if isNewOffset {
		clear(w)
	}
	for name, voter := range voters {
		if !voter.hasBootTime {
			continue
		}
		newest := voter.getMonotonicEstimate()
		if previous, exists := w[name]; exists {
			w[name] = [2]estimate{newest, previous[0]}
		} else {
			w[name] = [2]estimate{newest, newest}
		}
	}
}

// resolution gives the smallest change of an offset that counts: minSize, plus slewRate times the time between the samples.
type resolution struct {
	minSize  time.Duration
	slewRate float64
}

var (
	// stepResolution attributes a step of the estimate.
	stepResolution = resolution{minSize: minStepSize / 2}
	// fineResolution finds the pauses that are too short for a step. NTP slews each of two clocks by up to 500 ppm.
	fineResolution = resolution{minSize: time.Millisecond, slewRate: 1000e-6}
)

// offsetChange is how far a voter's monotonic clock has advanced beyond the local one, within margin.
// Differences below tolerance do not count.
type offsetChange struct{ size, margin, tolerance time.Duration }

func (c offsetChange) matches(other offsetChange) bool {
	return (c.size - other.size).Abs() < max(c.tolerance, other.tolerance)+c.margin+other.margin
}

func (c offsetChange) isZero() bool { return c.matches(offsetChange{}) }

// isShort excludes a reboot of the voter, and the pauses that measureStep finds.
func (c offsetChange) isShort() bool { return c.size.Abs() < maxUnlistedStep+c.margin }

// measureChange compares sample with the last two rounds of voter.
func (w stepWitnesses) measureChange(voter id.Node, sample estimate, r resolution) (change offsetChange, isKnown bool) {
	rounds, exists := w[voter]
	if !exists || !sample.hasBootTime {
		return offsetChange{}, false
	}
	if change = measureOffsetChange(rounds[0], sample, r); change.isZero() {
		change = measureOffsetChange(rounds[1], sample, r)
	}
	return change, true
}

// listChanges returns the changes of the other voters, and the number of those that have kept their offset.
func (w stepWitnesses) listChanges(self id.Node, voters map[id.Node]estimate, r resolution) (changes []offsetChange, steadyCount int) {
	for name, voter := range voters {
		switch change, isKnown := w.measureChange(name, voter, r); {
		case !isKnown || name == self:
		case change.isZero():
			steadyCount++
		default:
			changes = append(changes, change)
		}
	}
	return changes, steadyCount
}

// hasRunMeanwhile reports whether the monotonic clock of some voter has advanced by duration beyond the local one.
func (w stepWitnesses) hasRunMeanwhile(self id.Node, voters map[id.Node]estimate, duration time.Duration) bool {
	changes, _ := w.listChanges(self, voters, stepResolution)
	return slices.ContainsFunc(changes, offsetChange{size: duration, margin: minStepSize}.matches)
}

// countSteadyVoters includes self if it is a voter.
func (w stepWitnesses) countSteadyVoters(self id.Node, voters map[id.Node]estimate) int {
	_, steadyCount := w.listChanges(self, voters, stepResolution)
	if _, isVoter := voters[self]; isVoter {
		steadyCount++
	}
	return steadyCount
}

// listPauses returns how long the local clock has stood still according to each voter that has run meanwhile, longest first.
func (w stepWitnesses) listPauses(self id.Node, voters map[id.Node]estimate) []offsetChange {
	changes, _ := w.listChanges(self, voters, stepResolution)
	slices.SortFunc(changes, func(a, b offsetChange) int { return cmp.Compare(b.size, a.size) })
	return slices.DeleteFunc(changes, func(change offsetChange) bool { return change.size < 0 })
}

// measureLocalLag returns the change, if any, on which more other voters agree than have kept their offset.
// After a reboot, a voter agrees with no other.
func (w stepWitnesses) measureLocalLag(self id.Node, voters map[id.Node]estimate, r resolution) (lag offsetChange) {
	changes, steadyCount := w.listChanges(self, voters, r)
	bestCount := max(steadyCount, 1)
	for _, candidate := range changes {
		count := 0
		for _, other := range changes {
			if candidate.matches(other) {
				count++
			}
		}
		// If several voters were paused together, cluster time has stepped back for all running nodes.
		if count > bestCount && (candidate.size > 0 || steadyCount == 0) {
			bestCount, lag = count, candidate
		}
	}
	return lag
}

func measureOffsetChange(earlier, voter estimate, r resolution) offsetChange {
	expected, measured := earlier.extrapolateTo(voter.measuredAt), voter.getMonotonicEstimate().interval
	return offsetChange{
		size:      measured.Midpoint().Sub(expected.Midpoint()),
		margin:    expected.ErrorBound() + measured.ErrorBound(),
		tolerance: r.minSize + time.Duration(r.slewRate*float64(voter.measuredAt.Sub(earlier.measuredAt))),
	}
}
