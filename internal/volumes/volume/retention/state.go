// Package retention decides which history has expired, and which instants a step of
// cluster time has made ambiguous.
//
// Cluster time follows the voters' wall clocks, which can all be wrong at once. So only
// the ranges of cluster time that some node has seen pass on its monotonic clock count
// toward a retention. The catalog keeps the other ranges as gaps.
//
// Invariant: an instant expires only after its retention has elapsed in monotonic time,
// up to the drift of that clock. A forward step or an outage of the whole cluster delays
// the expiry of earlier instants by its length, and does not affect later instants.
package retention

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

const maxGapCount = 64

// Gap is a range of cluster time that no monotonic clock has confirmed.
type Gap struct {
	Start, End clock.Timestamp
}

// State is the catalog record of the retention clock. Field names are part of the stored format.
type State struct {
	// Hold suspends all expiry.
	Hold bool
	// Lock is nil while the cluster is unlocked. It needs version.Cluster3.
	Lock *Lock `cbor:",omitempty"`
	// ConfirmedTime is the end of the cluster time that the record accounts for.
	ConfirmedTime clock.Timestamp
	// Gaps are disjoint, in ascending order, and not after ConfirmedTime.
	Gaps []Gap
	// Steps are the steps that no opposite step has corrected, oldest first. A new process inherits them.
	Steps []Step `cbor:",omitempty"`
	// RecentSteps are the steps of the last day, corrected or not, in the order of their first reports.
	// A recovery checks the timestamps of a dead writer against them.
	RecentSteps []clock.Step `cbor:",omitempty"`
	// Pending applies to every volume until the volume records have it. It is zero if there is none.
	Pending Ambiguity
}

// GetHorizon returns the instant before which history has expired, or 0 if none has.
func (s State) GetHorizon(retention time.Duration) clock.Timestamp {
	if s.Hold {
		return 0
	}
	horizon := s.ConfirmedTime.Add(-retention)
	for _, gap := range slices.Backward(s.Gaps) {
		if horizon >= gap.End {
			break
		}
		horizon -= gap.End - gap.Start
	}
	return max(horizon, 0)
}

// confirmRange accounts for the time up to now, of which a monotonic clock confirms the part from start.
func (s *State) confirmRange(start, now clock.Timestamp) {
	if start > s.ConfirmedTime {
		s.Gaps = append(s.Gaps, Gap{Start: s.ConfirmedTime, End: start})
	}
	// After a backward step, the time from now on will pass again.
	s.Gaps = slices.DeleteFunc(s.Gaps, func(gap Gap) bool { return gap.Start >= now })
	if count := len(s.Gaps); count > 0 {
		s.Gaps[count-1].End = min(s.Gaps[count-1].End, now)
	}
	s.ConfirmedTime = now
	if len(s.Gaps) > maxGapCount {
		s.mergeClosestGaps()
	}
}

// mergeClosestGaps can only delay expiry.
func (s *State) mergeClosestGaps() {
	getDistance := func(index int) time.Duration { return s.Gaps[index+1].Start.Sub(s.Gaps[index].End) }
	closest := 0
	for index := range len(s.Gaps) - 1 {
		if getDistance(index) < getDistance(closest) {
			closest = index
		}
	}
	s.Gaps[closest].End = s.Gaps[closest+1].End
	s.Gaps = slices.Delete(s.Gaps, closest+1, closest+2)
}
