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

// offsetChange is how far a voter's monotonic clock has advanced beyond the local one, within margin.
type offsetChange struct{ size, margin time.Duration }

func (c offsetChange) matches(other offsetChange) bool {
	return (c.size - other.size).Abs() < minStepSize/2+c.margin+other.margin
}

// listChanges returns the changes of the other voters, and the number of those that have kept their offset.
func (w stepWitnesses) listChanges(self id.Node, voters map[id.Node]estimate) (changes []offsetChange, steadyCount int) {
	for name, voter := range voters {
		rounds, exists := w[name]
		if !exists || !voter.hasBootTime || name == self {
			continue
		}
		change := measureOffsetChange(rounds[0], voter)
		if change.matches(offsetChange{}) {
			change = measureOffsetChange(rounds[1], voter)
		}
		if change.matches(offsetChange{}) {
			steadyCount++
		} else {
			changes = append(changes, change)
		}
	}
	return changes, steadyCount
}

// hasRunMeanwhile reports whether the monotonic clock of some voter has advanced by duration beyond the local one.
func (w stepWitnesses) hasRunMeanwhile(self id.Node, voters map[id.Node]estimate, duration time.Duration) bool {
	changes, _ := w.listChanges(self, voters)
	return slices.ContainsFunc(changes, offsetChange{size: duration, margin: minStepSize}.matches)
}

// countSteadyVoters includes self if it is a voter.
func (w stepWitnesses) countSteadyVoters(self id.Node, voters map[id.Node]estimate) int {
	_, steadyCount := w.listChanges(self, voters)
	if _, isVoter := voters[self]; isVoter {
		steadyCount++
	}
	return steadyCount
}

// listPauses returns how long the local clock has stood still according to each voter that has run meanwhile, longest first.
func (w stepWitnesses) listPauses(self id.Node, voters map[id.Node]estimate) []offsetChange {
	changes, _ := w.listChanges(self, voters)
	slices.SortFunc(changes, func(a, b offsetChange) int { return cmp.Compare(b.size, a.size) })
	return slices.DeleteFunc(changes, func(change offsetChange) bool { return change.size < 0 })
}

// measureLocalLag returns the change, if any, on which more other voters agree than have kept their offset.
// After a reboot, a voter agrees with no other.
func (w stepWitnesses) measureLocalLag(self id.Node, voters map[id.Node]estimate) (lag, margin time.Duration) {
	changes, steadyCount := w.listChanges(self, voters)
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
			bestCount, lag, margin = count, candidate.size, candidate.margin
		}
	}
	return lag, margin
}

func measureOffsetChange(earlier, voter estimate) offsetChange {
	expected, measured := earlier.extrapolateTo(voter.measuredAt), voter.getMonotonicEstimate().interval
	return offsetChange{size: measured.Midpoint().Sub(expected.Midpoint()), margin: expected.ErrorBound() + measured.ErrorBound()}
}
