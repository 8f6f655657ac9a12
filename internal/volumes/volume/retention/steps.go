package retention

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// minStepSize is the size above which a step is kept for a later correction. A smaller step back has only its Ambiguity.
	minStepSize = 2 * time.Second
	// MaxStepLag bounds the time between two nodes' observations of one step:
	// a round of clock synchronization with its timeout, and one sampling interval.
	MaxStepLag = 4 * time.Second
	// minOutageSize exceeds the time between two saves of the state.
	minOutageSize = 2 * time.Minute
	// minCorrectionPeriod is how long a step can be corrected, unless its size is greater.
	minCorrectionPeriod = 24 * time.Hour
	maxStepCount        = 16
	// ambiguityResolution makes most nodes report equal bounds, so that few of them write.
	ambiguityResolution = clock.Timestamp(time.Second)
)

// Step is a large clock.Step, the remainder of several, or a difference across a restart.
type Step struct {
	// Before and After are the samples of cluster time around the step.
	Before, After clock.Timestamp
	Size          time.Duration
	// MayBeOutage means that no monotonic clock ran between the samples.
	MayBeOutage bool
}

func (s Step) hasSkippedTime() bool { return s.Size > 0 && !s.MayBeOutage }

// Ambiguity is a range of instants that timestamps do not order correctly against the writes.
type Ambiguity struct {
	Start, End clock.Timestamp
	// MaxStamp bounds the timestamps of the writes before End. It is after End if time stepped back.
	MaxStamp clock.Timestamp
}

// GetRange returns the ambiguous instants of a volume with no timestamp after lastTimestamp.
func (a Ambiguity) GetRange(lastTimestamp clock.Timestamp) (instants clock.Interval, exists bool) {
	return clock.Interval{Earliest: a.Start, Latest: max(a.End, min(lastTimestamp, a.MaxStamp))}, a != Ambiguity{} && lastTimestamp > a.Start
}

func (a Ambiguity) mergeWith(other Ambiguity) Ambiguity {
	switch (Ambiguity{}) {
	case a:
		return other
	case other:
		return a
	}
	return Ambiguity{Start: min(a.Start, other.Start), End: max(a.End, other.End), MaxStamp: max(a.MaxStamp, other.MaxStamp)}
}

// ListAmbiguousTimes returns the ranges to refuse besides those in the record of a volume
// with no timestamp after lastTimestamp. They include the instants that cluster time has skipped,
// and those after them at which a writer may not yet have followed that step.
func (s State) ListAmbiguousTimes(lastTimestamp clock.Timestamp) []clock.Interval {
	var ranges []clock.Interval
	if pending, exists := s.Pending.GetRange(lastTimestamp); exists {
		ranges = append(ranges, pending)
	}
	for _, step := range s.Steps {
		if step.hasSkippedTime() && lastTimestamp > step.Before {
			ranges = append(ranges, clock.Interval{Earliest: step.After.Add(-step.Size), Latest: step.Before.Add(step.Size + MaxStepLag)})
		}
	}
	return ranges
}

// ListVolumeAmbiguities is ListAmbiguousTimes without the skipped instants at which another cluster owned volume.
// A step back applies to those too, because it repeats them here.
func (s State) ListVolumeAmbiguities(volume catalog.Volume) []clock.Interval {
	ranges := State{Pending: s.Pending}.ListAmbiguousTimes(volume.PublishedTime)
	s.Pending = Ambiguity{}
	for _, skipped := range s.ListAmbiguousTimes(volume.PublishedTime) {
		if skipped.Earliest = max(skipped.Earliest, volume.ImportedTime+1); skipped.Earliest <= skipped.Latest {
			ranges = append(ranges, skipped)
		}
	}
	return ranges
}

// lacksForwardStep reports whether the last of observed is a forward step that no node has stored in s.
func (s State) lacksForwardStep(observed []Step) bool {
	if len(observed) == 0 {
		return false
	}
	last := observed[len(observed)-1]
	return last.hasSkippedTime() && !slices.ContainsFunc(s.Steps, func(stored Step) bool { return stored.After > last.Before })
}

// applyStep returns the uncorrected steps after step, and the ambiguity that it causes, if any.
func applyStep(uncorrected []Step, step Step) ([]Step, Ambiguity) {
	presentBeforeStep := step.After.Add(-step.Size)
	uncorrected = slices.DeleteFunc(slices.Clone(uncorrected), func(old Step) bool {
		return presentBeforeStep.Sub(old.After) > max(minCorrectionPeriod, old.Size.Abs())
	})
	first, remainder := findCorrectedSteps(uncorrected, step.Size)
	ambiguity := computeAmbiguity(step, uncorrected[first:])
	if first < len(uncorrected) {
		step = Step{Before: uncorrected[first].Before, After: step.After, Size: remainder, MayBeOutage: true}
	}
	if uncorrected = uncorrected[:first]; step.Size.Abs() > minStepSize {
		uncorrected = append(uncorrected, step)
	}
	return uncorrected[max(0, len(uncorrected)-maxStepCount):], ambiguity
}

// computeAmbiguity returns the zero value for a forward step that corrects no step.
func computeAmbiguity(step Step, correctedSteps []Step) Ambiguity {
	if step.Size >= 0 && len(correctedSteps) == 0 {
		return Ambiguity{}
	}
	// A step back repeats the instants from Before plus Size.
	start := step.Before.Add(min(step.Size, 0))
	for _, corrected := range correctedSteps {
		start = min(start, corrected.Before.Add(min(corrected.Size, 0)))
	}
	return Ambiguity{
		Start: roundDown(start), End: roundDown(step.After) + ambiguityResolution,
		MaxStamp: roundDown(step.After.Add(-step.Size)) + 2*ambiguityResolution,
	}
}

// findCorrectedSteps returns the start of the suffix of steps that a step of size cancels
// best. The suffix is empty unless its sum is within a factor of two of minus size.
func findCorrectedSteps(steps []Step, size time.Duration) (first int, remainder time.Duration) {
	first, remainder = len(steps), size
	var sum time.Duration
	for index, step := range slices.Backward(steps) {
		sum += step.Size
		if net := sum + size; net.Abs() <= min(remainder.Abs(), max(sum.Abs(), size.Abs())/2) {
			first, remainder = index, net
		}
	}
	return first, remainder
}

func roundDown(instant clock.Timestamp) clock.Timestamp { return instant - instant%ambiguityResolution }
