package retention

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

// maxSizeError bounds the difference between two nodes' measurements of one step.
const maxSizeError = 50 * time.Millisecond

// FindStaleTimes returns the instants that timestamps may misorder, if the node that took them
// had followed every step before since, and possibly no later one. It waits for the voters.
func (c *Clock) FindStaleTimes(ctx context.Context, since clock.Timestamp, timestamps clock.Interval) ([]clock.Interval, error) {
	return c.findStaleTimes(ctx, since, timestamps, dropLocalSteps)
}

// FindOwnStaleTimes is FindStaleTimes for timestamps of this process, to which its local steps apply too.
func (c *Clock) FindOwnStaleTimes(ctx context.Context, timestamps clock.Interval) ([]clock.Interval, error) {
	return c.findStaleTimes(ctx, timestamps.Earliest, timestamps, slices.Clone)
}

func (c *Clock) findStaleTimes(
	ctx context.Context, since clock.Timestamp, timestamps clock.Interval, selectSteps func([]clock.Step) []clock.Step,
) ([]clock.Interval, error) {
	if err := c.cluster.ConfirmThrough(ctx, timestamps.Latest); err != nil {
		return nil, err
	}
	// The catalog has the steps before this process started, and those that it saw only as their sum.
	state, err := c.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	now := c.cluster.ReadInterval().Latest
	own := dropOldSteps(selectSteps(c.cluster.ListSteps(0)), now)
	return append(computeStaleTimes(state.RecentSteps, since, timestamps, now), computeStaleTimes(own, since, timestamps, now)...), nil
}

// computeStaleTimes returns one range for each step that may be the first that the timestamps missed.
func computeStaleTimes(steps []clock.Step, since clock.Timestamp, timestamps clock.Interval, now clock.Timestamp) (ranges []clock.Interval) {
	for index, missed := range steps {
		if !missed.Window.Overlaps(clock.Interval{Earliest: since, Latest: timestamps.Latest}) {
			continue
		}
		firstTimestamp := max(timestamps.Earliest, missed.Window.Earliest)
		earliest := firstTimestamp
		var offset, maxOffset time.Duration
		for _, step := range steps[index:] {
			if step.Window.Earliest > timestamps.Latest.Add(maxOffset) {
				break // The step followed the last timestamp.
			}
			offset += step.Size
			// No instant between this step and the next precedes the step's window plus its size.
			start := max(firstTimestamp.Add(offset), step.Window.Earliest.Add(step.Size))
			earliest, maxOffset = min(earliest, start.Add(-maxSizeError)), max(maxOffset, offset+maxSizeError)
		}
		ranges = append(ranges, clock.Interval{
			Earliest: earliest,
			Latest:   max(timestamps.Latest, min(timestamps.Latest.Add(maxOffset), now)),
		})
	}
	return ranges
}

// dropOldSteps keeps a step back from matching the timestamps of the second pass through its window, years later.
func dropOldSteps(steps []clock.Step, now clock.Timestamp) []clock.Step {
	return slices.DeleteFunc(slices.Clone(steps), func(step clock.Step) bool { return now.Sub(step.GetEnd()) > minCorrectionPeriod })
}

// dropLocalSteps leaves the steps that concern other nodes.
func dropLocalSteps(steps []clock.Step) []clock.Step {
	return slices.DeleteFunc(slices.Clone(steps), func(step clock.Step) bool { return step.IsLocal })
}

// addRecentSteps adds the observed steps that no other node has stored, and reports whether there were any.
func (s *State) addRecentSteps(observed []clock.Step, now clock.Timestamp) (hasAdded bool) {
	stored := dropOldSteps(s.RecentSteps, now)
	s.RecentSteps = stored
	for _, step := range dropOldSteps(dropLocalSteps(observed), now) {
		if !containsStep(stored, step) {
			s.RecentSteps, hasAdded = append(s.RecentSteps, step), true
		}
	}
	s.RecentSteps = s.RecentSteps[max(0, len(s.RecentSteps)-clock.MaxStepCount):]
	return hasAdded
}

// isLate reports whether a node followed step late, because it was paused or cut off.
func isLate(step clock.Step) bool { return step.Window.Latest.Sub(step.Window.Earliest) > MaxStepLag }

// containsStep reports whether step is one of stored, or the sum of several in a row.
func containsStep(stored []clock.Step, step clock.Step) bool {
	for index, first := range stored {
		remainder := step.Size
		for _, other := range stored[index:] {
			if remainder -= other.Size; remainder.Abs() <= maxSizeError && first.Window.Overlaps(step.Window) {
				return true
			}
		}
	}
	return false
}
