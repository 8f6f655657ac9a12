package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
)

func TestOnlyConfirmedTimeEndsALock(t *testing.T) {
	manual, store := clocktest.NewManual(startTime), catalogtest.New(t)
	retention := NewClock(store, manual, manual)
	_, err := retention.UpdateState(t.Context(), func(state *State) error {
		state.Lock, state.Hold = &Lock{UnlockDelay: time.Hour, UnlockRequestTime: startTime}, true
		return nil
	})
	require.NoError(t, err)
	isLockedAfter := func(duration time.Duration) bool {
		manual.Advance(duration)
		state, err := retention.SaveState(t.Context())
		require.NoError(t, err)
		return state.IsLocked()
	}
	require.True(t, isLockedAfter(20*time.Minute))
	manual.StepWall(1000 * time.Hour)
	require.True(t, isLockedAfter(20*time.Minute), "after a forward step")
	manual.Advance(5 * time.Hour)
	retention = NewClock(store, manual, manual)
	require.True(t, isLockedAfter(0), "after an outage of the cluster")
	require.True(t, isLockedAfter(19*time.Minute))
	require.False(t, isLockedAfter(2*time.Minute))
	manual.StepWall(-1000 * time.Hour)
	require.False(t, isLockedAfter(time.Minute), "after a backward step")
}
