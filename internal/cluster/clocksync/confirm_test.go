package clocksync_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/clocksync"
)

// stepVoters returns the instant of the step, in the time before it.
func (f *fixture) stepVoters(names []id.Node, size time.Duration) clock.Timestamp {
	for _, name := range names {
		f.clocks[name].wallError.Add(int64(size))
	}
	return clock.FromTime(time.Now())
}

func (f *fixture) confirmPresent(t *testing.T) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return f.tracker.ConfirmThrough(ctx, f.tracker.ReadInterval().Latest)
}

func (f *fixture) requireOneStep(t *testing.T, instant clock.Timestamp, size time.Duration) {
	t.Helper()
	steps := f.tracker.ListSteps(0)
	require.Len(t, steps, 1)
	require.True(t, steps[0].Window.Contains(instant), "window %v, step at %s", steps[0].Window, instant)
	require.InDelta(t, size, steps[0].Size, float64(time.Millisecond))
	require.Empty(t, f.tracker.ListSteps(steps.GetLastNumber()))
}

func TestJumpOfTheOwnWallClockIsSuspectedUntilAConfirmation(t *testing.T) {
	for _, stepped := range [][]id.Node{{"node"}, append([]id.Node{"node"}, voterNames...)} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			time.Sleep(time.Minute)
			require.False(t, f.tracker.SuspectsStep())
			f.stepVoters(stepped, time.Second)
			require.True(t, f.tracker.SuspectsStep())
			require.NoError(t, f.confirmPresent(t))
			require.False(t, f.tracker.SuspectsStep())
		})
	}
}

func TestConfirmationFindsAStepBeforeTheNextRound(t *testing.T) {
	for _, size := range []time.Duration{-time.Hour, -128 * time.Millisecond, 128 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			time.Sleep(time.Minute)
			instant := f.stepVoters(voterNames[:3], size)
			now, err := clock.ReadConfirmed(t.Context(), f.tracker)
			require.NoError(t, err)
			require.WithinDuration(t, instant.Add(size).Time(), now.Latest.Time(), 10*time.Millisecond)
			f.requireOneStep(t, instant, size)
		})
	}
}

func TestConfirmationWaitsForAMajorityOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.network.SetDelay("v0", "node", time.Second)
		f.network.SetDelay("v1", "node", time.Second)
		time.Sleep(time.Minute)
		start := time.Now()
		require.NoError(t, f.confirmPresent(t))
		require.Less(t, time.Since(start), time.Millisecond, "simulated time")

		f.network.Isolate("node")
		instant := f.stepVoters(voterNames, time.Minute)
		require.ErrorIs(t, f.confirmPresent(t), context.DeadlineExceeded)
		require.NoError(t, f.tracker.ConfirmThrough(t.Context(), instant.Add(-time.Second)), "an old stamp needs no probe")
		f.network.Heal()
		require.NoError(t, f.confirmPresent(t))
		f.requireOneStep(t, instant, time.Minute)
	})
}

func TestWindowCoversTheTimeInWhichTheMedianWasUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.network.Isolate("v0")
		instant := f.stepVoters(voterNames[:3], time.Hour)
		f.requireTracking(t, 0, narrowBound)
		f.network.Heal()
		time.Sleep(time.Minute)
		f.requireOneStep(t, instant, time.Hour)
	})
}

func TestBoundsAdaptToASlew(t *testing.T) {
	for _, rate := range []float64{-0.083, -0.0005, 0.005, 0.083} {
		synctest.Test(t, func(t *testing.T) {
			const duration = time.Minute
			f, start := newFixture(t), time.Now()
			getError := func(now time.Time) time.Duration { return time.Duration(rate * float64(min(now.Sub(start), duration))) }
			for _, name := range voterNames {
				f.clocks[name].slew.Store(&getError)
			}
			time.Sleep(8 * time.Second)
			lastStep := f.tracker.ListSteps(0).GetLastNumber()
			for ; time.Since(start) < duration+10*time.Second; time.Sleep(37 * time.Millisecond) {
				require.True(t, f.tracker.ReadInterval().Contains(f.clocks["v0"].ReadWall()), "rate %g after %s", rate, time.Since(start))
			}
			require.Empty(t, f.tracker.ListSteps(lastStep))
			f.requireTracking(t, getError(time.Now()), narrowBound)
		})
	}
}

// pauseMachines makes the clocks of names stand still for duration, in no time.
func (f *fixture) pauseMachines(duration time.Duration, names ...id.Node) {
	for _, name := range names {
		f.clocks[name].wallError.Add(-int64(duration))
		f.clocks[name].monotonicError.Add(-int64(duration))
	}
}

func TestStepIsLocalUnlessTheVotersHaveSeenIt(t *testing.T) {
	const pause = 20 * time.Second
	local := clock.Step{Size: pause, IsLocal: true}
	for name, test := range map[string]struct {
		injectFault func(*fixture)
		expected    []clock.Step
	}{
		"pause":                 {func(f *fixture) { f.pauseMachines(pause, "node") }, []clock.Step{local}},
		"pause with a voter":    {func(f *fixture) { f.pauseMachines(pause, "node", "v0") }, []clock.Step{local}},
		"jump":                  {func(f *fixture) { f.pauseMachines(-pause, "node") }, []clock.Step{{Size: -pause, IsLocal: true}}},
		"step":                  {func(f *fixture) { f.stepVoters(voterNames, pause) }, []clock.Step{{Size: pause}}},
		"pause of three voters": {func(f *fixture) { f.pauseMachines(pause, voterNames[:3]...) }, []clock.Step{{Size: -pause}}},
		"pause with three voters that are corrected later": {func(f *fixture) {
			f.pauseMachines(pause, "node", "v0", "v1", "v2")
			time.Sleep(time.Second)
			f.stepVoters(voterNames[:3], pause)
		}, []clock.Step{{Size: pause, IsPause: true}}},
		"pause with two voters down": {func(f *fixture) {
			f.network.Isolate("v0")
			f.network.Isolate("v1")
			f.pauseMachines(pause, "node")
		}, []clock.Step{local}},
		"step during a pause": {func(f *fixture) {
			f.stepVoters(voterNames, time.Hour)
			f.pauseMachines(pause, "node")
		}, []clock.Step{local, {Size: time.Hour}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				time.Sleep(time.Minute)
				test.injectFault(f)
				time.Sleep(time.Minute)
				var actual []clock.Step
				for _, step := range f.tracker.ListSteps(0) {
					actual = append(actual, clock.Step{Size: step.Size.Round(time.Second), IsLocal: step.IsLocal, IsPause: step.IsPause})
				}
				require.Equal(t, test.expected, actual)
			})
		})
	}
}

// With voters down, a paused clock could be the median of all, and it agrees with the estimate of a node that shared the pause.
func TestPauseOfAMinorityIsLocalWhileVotersAreDown(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, 20 * time.Second} {
		for _, test := range []struct {
			pausedCount, downCount int
			isCorrected            bool
		}{{1, 2, false}, {2, 1, false}, {2, 2, false}, {1, 2, true}, {2, 1, true}, {2, 2, true}} {
			t.Run(fmt.Sprintf("%s/%+v", pause, test), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := newFixture(t)
					trackers := map[id.Node]*clocksync.Tracker{"node": f.tracker, "v0": f.startTracker(t, "v0"), "v4": f.startTracker(t, "v4")}
					for _, name := range voterNames[2:][:test.downCount] {
						f.network.Isolate(name)
					}
					time.Sleep(time.Minute)
					f.pauseMachines(pause, append([]id.Node{"node"}, voterNames[:test.pausedCount]...)...)
					if test.isCorrected {
						f.stepVoters(voterNames[:test.pausedCount], pause)
					}
					time.Sleep(3 * time.Second)
					for _, f.tracker = range trackers {
						f.requireTracking(t, 0, narrowBound)
					}
					require.Empty(t, trackers["v4"].ListSteps(0))
					for _, name := range []id.Node{"node", "v0"} {
						steps := trackers[name].ListSteps(0)
						require.Len(t, steps, 1, name)
						require.True(t, steps[0].IsLocal, name)
						require.InDelta(t, pause, steps[0].Size, float64(time.Millisecond), name)
					}
				})
			})
		}
	}
}

func TestNewProcessAdoptsNoEstimateThatHasMissedAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startTracker(t, "v1")
		f.startTracker(t, "v4")
		f.network.Isolate("v2")
		f.network.Isolate("v3")
		time.Sleep(time.Minute)
		f.pauseMachines(time.Hour, "v0", "v1")
		f.tracker = f.startTracker(t, "v0")
		f.requireTracking(t, 0, narrowBound)
	})
}
