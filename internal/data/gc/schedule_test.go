package gc

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/space"
)

// scheduleFixture has a pool of 1,000 GB whose last cycle took a given time and has just ended.
type scheduleFixture struct {
	*fixture
	storedBytes        atomic.Int64
	hasUncheckedLosses atomic.Bool
}

func newScheduleFixture(t *testing.T, duration time.Duration) *scheduleFixture {
	f := &scheduleFixture{}
	f.storedBytes.Store(100e9)
	f.fixture = newFixture(t, func(config *Config) {
		config.HasUncheckedLosses = f.hasUncheckedLosses.Load
		config.Interval, config.GetLevel = DefaultInterval, func() space.Level {
			return space.Level{IsKnown: true, CapacityBytes: 1000e9, FreeBytes: 1000e9 - f.storedBytes.Load()}
		}
	})
	last := Report{Generation: 1, EndTime: clock.FromTime(time.Now()), Duration: duration, Overhead: 100e9}
	last.Recent.BlockCount = 1
	require.NoError(t, saveReport(t.Context(), f.Catalog, last))
	return f
}

func (f *scheduleFixture) hasCycleStarted() bool {
	state, err := f.Catalog.GetGCState(f.t.Context())
	require.NoError(f.t, err)
	return state.Generation > 0
}

func TestCycleStartsLongBeforeFastWritesFillThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScheduleFixture(t, time.Second)
		for ; !f.hasCycleStarted(); time.Sleep(time.Second) {
			require.Less(t, f.storedBytes.Add(10e9), int64(650e9), "the writes fill the pool in 90 s")
		}
		require.Greater(t, f.storedBytes.Load(), int64(300e9))
	})
}

func TestStoppedCollectorBeginsNoSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		ctx, cancel := context.WithCancel(f.ctx)
		cancel()
		require.NoError(t, f.getCollector("n1").Run(ctx))
		request := beginRequest{Generation: 1, TableVersion: f.GetNode("n1").Tables.GetTable().Version}
		_, err := f.getCollector("n1").participant.handleBegin(f.ctx, "n0", request)
		require.ErrorIs(t, err, errInterrupted)
	})
}

func TestFastWritesEndTheFloorDelay(t *testing.T) {
	for addedBytes, expectedDelay := range map[int64]time.Duration{0: maxAutomaticFloorDelay, 10e9: urgentFloorDelay} {
		synctest.Test(t, func(t *testing.T) {
			f := newScheduleFixture(t, time.Second)
			for !f.hasCycleStarted() {
				time.Sleep(time.Second)
			}
			start := time.Now()
			for state := (catalog.GCState{}); state.Floor == 0; {
				f.storedBytes.Add(addedBytes)
				time.Sleep(time.Second)
				var err error
				state, err = f.Catalog.GetGCState(t.Context())
				require.NoError(t, err)
			}
			require.InDelta(t, expectedDelay.Seconds(), time.Since(start).Seconds(), 1)
		})
	}
}

func TestCostlyCycleWaitsForGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScheduleFixture(t, 2*time.Minute)
		f.storedBytes.Store(103e9)
		time.Sleep(2 * DefaultInterval)
		require.False(t, f.hasCycleStarted())
		f.storedBytes.Store(105e9)
		time.Sleep(2 * time.Minute)
		require.True(t, f.hasCycleStarted())
	})
}

func TestCycleWaitsForTheCheckOfCrashesForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScheduleFixture(t, time.Second)
		f.hasUncheckedLosses.Store(true)
		time.Sleep(DefaultInterval + maxCrashWait - time.Minute)
		require.False(t, f.hasCycleStarted())
		time.Sleep(2 * time.Minute)
		require.True(t, f.hasCycleStarted())
	})
}
