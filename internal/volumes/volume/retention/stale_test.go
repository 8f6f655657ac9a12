package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
)

// A dead writer has missed a suffix of the steps, and the recovering process may be younger than any of them.
func TestStaleTimesSpanEachStampAndItsTrueTime(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		manual, store := clocktest.NewManual(startTime), catalogtest.New(outer)
		process := clocktest.NewManual(startTime)
		retention := NewClock(store, process, process)
		var missed time.Duration
		var spans []clock.Interval
		stamps := clock.Interval{Earliest: startTime, Latest: startTime}
		for range rapid.IntRange(1, 8).Draw(t, "stepCount") {
			elapsed := time.Duration(rapid.IntRange(1, 100).Draw(t, "elapsed"))*time.Second + time.Millisecond
			size := time.Duration(rapid.IntRange(-100, 100).Draw(t, "size")) * time.Second
			for _, each := range []*clocktest.Manual{manual, process} {
				each.Advance(elapsed)
				each.StepWall(size)
				each.Advance(elapsed)
			}
			require.NoError(t, retention.savePending(t.Context()))
			if rapid.Bool().Draw(t, "restarts") {
				process = clocktest.NewManual(manual.ReadWall())
				retention = NewClock(store, process, process)
			}
			missed += size
			now := manual.ReadWall()
			stamps.Latest = now.Add(-missed)
			spans = append(spans, clock.Interval{Earliest: min(now, stamps.Latest), Latest: max(now, stamps.Latest)})
		}
		ranges, err := retention.FindStaleTimes(t.Context(), startTime, stamps)
		require.NoError(t, err)
		for _, span := range spans {
			// An instant after all stamps that is yet to pass again has all the writes before it.
			span.Latest = min(span.Latest, max(manual.ReadWall(), stamps.Latest))
			isCovering := func(instants clock.Interval) bool {
				return instants.Contains(span.Earliest) && instants.Contains(span.Latest)
			}
			require.True(t, slices.ContainsFunc(ranges, isCovering), "span %v, ranges %v", span, ranges)
		}
		ranges, err = retention.FindStaleTimes(t.Context(), 0, clock.Interval{Earliest: 1, Latest: startTime.Add(-time.Hour)})
		require.NoError(t, err)
		require.Empty(t, ranges, "stamps before all steps")
	})
}

func TestStaleTimesStartAtTheEarliestInstantThatClusterTimeReached(t *testing.T) {
	const size = -3 * time.Hour
	lastStamp := clock.Timestamp(100 * time.Hour)
	second := lastStamp.Add(size + time.Minute)
	steps := clock.StepList{}.
		AddStep(clock.Interval{Earliest: lastStamp.Add(-time.Second), Latest: lastStamp}, size).
		AddStep(clock.Interval{Earliest: second, Latest: second.Add(time.Second)}, size)
	expected := clock.Interval{Earliest: second.Add(size - maxSizeError), Latest: lastStamp}
	actual := computeStaleTimes(steps, second, clock.Interval{Earliest: second, Latest: lastStamp}, steps[1].GetEnd())
	require.Equal(t, []clock.Interval{expected, expected}, actual)
}
