package retention

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
)

func TestAmbiguityStartsAtTheCorrectedStep(t *testing.T) {
	const period = 2 * time.Hour // Precedes each step.
	for name, test := range map[string]struct {
		steps []time.Duration
		// expectedStart is relative to startTime, and zero for no ambiguity.
		expectedStart time.Duration
	}{
		"forward only":        {[]time.Duration{time.Hour}, 0},
		"below the threshold": {[]time.Duration{-time.Second, time.Second}, 0},
		"backward only":       {[]time.Duration{-time.Hour}, period - time.Hour},
		"forward and back":    {[]time.Duration{time.Hour, -time.Hour}, period},
		"back and forward":    {[]time.Duration{-time.Hour, time.Hour}, period - time.Hour},
		"three steps forward": {[]time.Duration{time.Hour, time.Hour, time.Hour, -3 * time.Hour}, period},
		"two corrections":     {[]time.Duration{time.Hour, -50 * time.Minute, -10 * time.Minute}, period},
		"unrelated sizes":     {[]time.Duration{time.Hour, -time.Minute}, 2*period + 59*time.Minute},
	} {
		for suffix, restarts := range map[string]bool{"one process": false, "restarts": true} {
			t.Run(name+"/"+suffix, func(t *testing.T) {
				manual, store := clocktest.NewManual(startTime), catalogtest.New(t)
				retention := NewClock(store, manual, manual)
				savePending := func() Ambiguity {
					state, err := retention.SaveState(t.Context())
					require.NoError(t, err)
					return state.Pending
				}
				for _, step := range test.steps {
					require.NoError(t, retention.ClearPending(t.Context(), savePending()))
					manual.Advance(period)
					require.Zero(t, savePending())
					if manual.StepWall(step); restarts {
						retention = NewClock(store, manual, manual)
					}
				}
				if pending := savePending(); test.expectedStart == 0 {
					require.Zero(t, pending)
				} else {
					require.Equal(t, startTime.Add(test.expectedStart), pending.Start)
					require.Equal(t, manual.ReadWall()+ambiguityResolution, pending.End)
				}
			})
		}
	}
}

func isAmbiguous(state State, instant, lastTimestamp clock.Timestamp) bool {
	return slices.ContainsFunc(state.ListAmbiguousTimes(lastTimestamp), func(instants clock.Interval) bool {
		return instants.Earliest <= instant && instant <= instants.Latest
	})
}

func TestForwardStepIsRefusedWhicheverNodeFollowsFirst(t *testing.T) {
	const lag = 2500 * time.Millisecond // One round of clock synchronization, with its timeout.
	for _, ownLag := range []time.Duration{0, lag} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("lag=%s/restarts=%t", ownLag, restarts), func(t *testing.T) {
				manual, store := clocktest.NewManual(startTime), catalogtest.New(t)
				manual.Advance(ownLag)
				retention := NewClock(store, manual, manual)
				_, err := retention.SaveState(t.Context())
				require.NoError(t, err)
				manual.StepWall(time.Minute)
				manual.Advance(time.Second)
				require.NoError(t, retention.savePending(t.Context()))
				if restarts {
					retention = NewClock(store, manual, manual)
				}
				manual.Advance(time.Minute)
				state, err := retention.ReadState(t.Context())
				require.NoError(t, err)
				for offset, expected := range map[time.Duration]bool{
					0: false, ownLag + time.Second: true, time.Minute / 2: true, time.Minute + lag: true, time.Minute + lag + 5*time.Second: false,
				} {
					require.Equal(t, expected, isAmbiguous(state, startTime.Add(offset), manual.ReadWall()), "offset %s", offset)
				}
			})
		}
	}
}

// lateClock has followed its steps after a partition of two hours.
type lateClock struct{ *clocktest.Manual }

func (c lateClock) ListSteps(after clock.StepNumber) clock.StepList {
	steps := slices.Clone(c.Manual.ListSteps(after))
	for index := range steps {
		steps[index].Window.Earliest = steps[index].Window.Earliest.Add(-2 * time.Hour)
	}
	return steps
}

func TestSmallStepBackThatANodeFollowsLateRefusesNotItsWholePartition(t *testing.T) {
	manual := clocktest.NewManual(startTime)
	retention := NewClock(catalogtest.New(t), lateClock{manual}, manual)
	_, err := retention.SaveState(t.Context())
	require.NoError(t, err)
	manual.Advance(2 * time.Hour)
	manual.StepWall(-300 * time.Millisecond)
	state, err := retention.SaveState(t.Context())
	require.NoError(t, err)
	require.False(t, isAmbiguous(state, startTime.Add(time.Hour), manual.ReadWall()))
}
