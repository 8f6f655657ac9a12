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
func TestStaleTimesSpanEachTimestampAndItsTrueTime(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		manual, store := clocktest.NewManual(startTime), catalogtest.New(outer)
		process := clocktest.NewManual(startTime)
		retention := NewClock(store, process, process)
		var missed time.Duration
		var spans []clock.Interval
		timestamps := clock.Interval{Earliest: startTime, Latest: startTime}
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
			timestamps.Latest = now.Add(-missed)
			spans = append(spans, clock.Interval{Earliest: min(now, timestamps.Latest), Latest: max(now, timestamps.Latest)})
		}
		ranges, err := retention.FindStaleTimes(t.Context(), startTime, timestamps)
		require.NoError(t, err)
		for _, span := range spans {
			// An instant after all timestamps that is yet to pass again has all the writes before it.
			span.Latest = min(span.Latest, max(manual.ReadWall(), timestamps.Latest))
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
	lastTimestamp := clock.Timestamp(100 * time.Hour)
	second := lastTimestamp.Add(size + time.Minute)
	steps := clock.StepList{}.
		AddStep(clock.Interval{Earliest: lastTimestamp.Add(-time.Second), Latest: lastTimestamp}, size).
		AddStep(clock.Interval{Earliest: second, Latest: second.Add(time.Second)}, size)
	expected := clock.Interval{Earliest: second.Add(size - maxSizeError), Latest: lastTimestamp}
	actual := computeStaleTimes(steps, second, clock.Interval{Earliest: second, Latest: lastTimestamp}, steps[1].GetEnd())
	require.Equal(t, []clock.Interval{expected, expected}, actual)
}
