package retention

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
)

const startTime = clock.Timestamp(1_800_000_000 * time.Second)

func TestHorizonSkipsAForwardStep(t *testing.T) {
	manual := clocktest.NewManual(startTime)
	retention := NewClock(catalogtest.New(t), manual, manual)
	advanceAndGetHorizon := func(duration time.Duration) clock.Timestamp {
		manual.Advance(duration)
		state, err := retention.SaveState(t.Context())
		require.NoError(t, err)
		return state.GetHorizon(time.Hour)
	}
	require.Zero(t, advanceAndGetHorizon(0))
	require.Equal(t, startTime.Add(time.Hour), advanceAndGetHorizon(2*time.Hour))
	manual.StepWall(1000 * time.Hour)
	horizon := advanceAndGetHorizon(30 * time.Minute)
	require.WithinDuration(t, startTime.Add(90*time.Minute).Time(), horizon.Time(), 30*time.Minute/driftDivisor)
	require.Equal(t, startTime.Add(1003*time.Hour), advanceAndGetHorizon(90*time.Minute), "the step no longer delays expiry")
}

func TestNoInstantExpiresEarly(outer *testing.T) {
	const window = time.Hour
	rapid.Check(outer, func(t *rapid.T) {
		manual, store := clocktest.NewManual(startTime), catalogtest.New(outer)
		retention := NewClock(store, manual, manual)
		// A write's timestamp never decreases, also when cluster time does.
		var timestamp clock.Timestamp
		writtenAt := map[clock.Timestamp]clock.Monotonic{}
		drawDuration := func(t *rapid.T) time.Duration {
			return time.Duration(rapid.IntRange(10, 10_000).Draw(t, "seconds")) * time.Second
		}
		t.Repeat(map[string]func(*rapid.T){
			"advance":      func(t *rapid.T) { manual.Advance(drawDuration(t)) },
			"stepForward":  func(t *rapid.T) { manual.StepWall(drawDuration(t)) },
			"stepBackward": func(t *rapid.T) { manual.StepWall(-drawDuration(t)) },
			"restart":      func(*rapid.T) { retention = NewClock(store, manual, manual) },
			"": func(t *rapid.T) {
				timestamp = max(timestamp+1, manual.ReadWall())
				writtenAt[timestamp] = manual.ReadMonotonic()
				state, err := retention.SaveState(t.Context())
				require.NoError(t, err)
				for written, monotonic := range writtenAt {
					if written < state.GetHorizon(window) {
						require.GreaterOrEqual(t, manual.ReadMonotonic().Sub(monotonic), window)
					}
				}
			},
		})
	})
}

func TestManySmallStepsAreDetected(t *testing.T) {
	manual := clocktest.NewManual(startTime)
	retention := NewClock(catalogtest.New(t), manual, manual)
	for range 20 * maxGapCount {
		manual.StepWall(maxLead / 5)
		state, err := retention.SaveState(t.Context())
		require.NoError(t, err)
		require.Less(t, state.GetHorizon(5*time.Second), startTime)
		require.LessOrEqual(t, len(state.Gaps), maxGapCount)
	}
}

func TestHoldStopsExpiry(t *testing.T) {
	manual, store := clocktest.NewManual(startTime), catalogtest.New(t)
	retention, refusal := NewClock(store, manual, manual), errors.New("held")
	retention.observeTime()
	manual.Advance(2 * time.Hour)
	for _, hold := range []bool{true, false} {
		require.NoError(t, retention.SetHold(t.Context(), hold))
		state, err := retention.ReadState(t.Context())
		require.NoError(t, err)
		require.Equal(t, hold, state.GetHorizon(time.Hour) == 0)
		_, err = store.Transact(t.Context(), retention.RequireNoHold(refusal))
		require.Equal(t, hold, errors.Is(err, refusal))
	}
}
