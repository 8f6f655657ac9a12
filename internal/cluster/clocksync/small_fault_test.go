package clocksync_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

var smallSizes = []time.Duration{-99 * time.Millisecond, -5 * time.Millisecond, 5 * time.Millisecond, 99 * time.Millisecond}

// runWithSmallSizes calls test for each of smallSizes, once the rounds have their regular interval.
func runWithSmallSizes(t *testing.T, name string, test func(*testing.T, *fixture, time.Duration)) {
	for _, size := range smallSizes {
		t.Run(fmt.Sprintf("%s/%s", name, size), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				time.Sleep(time.Minute)
				test(t, f, size)
			})
		})
	}
}

func (f *fixture) requireBoundsFor(t *testing.T, duration, offset time.Duration) {
	t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(7 * time.Millisecond) {
		require.True(t, f.tracker.ReadInterval().Contains(clock.FromTime(time.Now()).Add(offset)), "after %s", time.Since(start))
	}
}

func TestReadingsHoldThroughASmallJumpOfTheOwnClocks(t *testing.T) {
	for name, injectJump := range map[string]func(*fixture, time.Duration) (offset time.Duration){
		"all wall clocks": func(f *fixture, size time.Duration) time.Duration {
			f.stepVoters(append([]id.Node{"node"}, voterNames...), size)
			return size
		},
		"own wall clock": func(f *fixture, size time.Duration) time.Duration {
			f.clocks["node"].wallError.Add(int64(size))
			return 0
		},
		"own monotonic clock": func(f *fixture, size time.Duration) time.Duration {
			f.clocks["node"].monotonicError.Add(int64(size))
			return 0
		},
	} {
		runWithSmallSizes(t, name, func(t *testing.T, f *fixture, size time.Duration) {
			offset := injectJump(f, size)
			f.requireBoundsFor(t, 210*time.Millisecond, offset)
			f.requireTracking(t, offset, narrowBound)
		})
		runWithSmallSizes(t, name+" with slow probes", func(t *testing.T, f *fixture, size time.Duration) {
			for _, name := range voterNames {
				f.network.SetDelay("node", name, 120*time.Millisecond)
				f.network.SetDelay(name, "node", 120*time.Millisecond)
			}
			f.requireBoundsFor(t, 10*time.Second, injectJump(f, size))
		})
	}
}

// A group snapshot of the present takes the upper bound, and must contain the writes from before the step.
func TestUpperBoundDoesNotFollowASmallStepBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		time.Sleep(time.Minute)
		acknowledgedAt := f.stepVoters(append([]id.Node{"node"}, voterNames...), -90*time.Millisecond)
		for range 100 {
			require.GreaterOrEqual(t, f.tracker.ReadInterval().Latest, acknowledgedAt)
			time.Sleep(time.Millisecond)
		}
	})
}

func TestConfirmationListsAShortPause(t *testing.T) {
	for name, test := range map[string]struct{ paused, down []id.Node }{
		"alone":                {},
		"with two voters":      {paused: voterNames[:2]},
		"with two voters down": {down: voterNames[:2]},
	} {
		runWithSmallSizes(t, name, func(t *testing.T, f *fixture, size time.Duration) {
			if size < 0 && len(test.paused) > 0 {
				return // No pause moves several clocks forward together.
			}
			for _, name := range test.down {
				f.network.Isolate(name)
			}
			time.Sleep(time.Minute)
			f.pauseMachines(size, append([]id.Node{"node"}, test.paused...)...)
			timestamp, stepListed := f.tracker.ReadInterval().Latest, f.tracker.GetStepSignal()
			require.NoError(t, f.confirmPresent(t))
			<-stepListed
			f.requireOneStep(t, timestamp, size)
			f.requireTracking(t, 0, narrowBound)
			f.requireOneStep(t, timestamp, size)
			require.True(t, f.tracker.ListSteps(0)[0].IsLocal)
		})
	}
}

// A listed step makes volumes refuse instants.
func TestOrdinaryEventsListNoStep(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, time.Duration){
		"short pause of two voters": func(f *fixture, size time.Duration) { f.pauseMachines(size.Abs(), voterNames[:2]...) },
		"small step of all voters":  func(f *fixture, size time.Duration) { f.stepVoters(voterNames, size) },
		"small step of all voters with slow probes": func(f *fixture, size time.Duration) {
			for _, name := range voterNames {
				f.network.SetDelay(name, "node", 120*time.Millisecond)
			}
			f.stepVoters(voterNames, size)
		},
		"change of the median voter": func(f *fixture, size time.Duration) {
			f.stepVoters(voterNames[:2], size)
			f.network.Isolate("v3")
			f.network.Isolate("v4")
		},
		"reboot of all voters": func(f *fixture, _ time.Duration) {
			for _, name := range voterNames {
				f.clocks[name].monotonicError.Add(-int64(time.Hour))
			}
		},
		"drift of 400 ppm while cut off": func(f *fixture, size time.Duration) {
			f.network.Isolate("node")
			time.Sleep(size.Abs() * 2500)
			f.pauseMachines(size, "node")
			f.network.Heal()
		},
	} {
		runWithSmallSizes(t, name, func(t *testing.T, f *fixture, size time.Duration) {
			injectFault(f, size)
			require.NoError(t, f.confirmPresent(t))
			time.Sleep(time.Minute)
			require.Empty(t, f.tracker.ListSteps(0))
		})
	}
}

func TestSlewOfTwoVotersListsNoStepOnAThird(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.tracker = f.startTracker(t, "v0")
		f.network.Isolate("v4")
		time.Sleep(time.Minute)
		for range 1000 {
			f.pauseMachines(-50*time.Microsecond, "v1", "v2")
			time.Sleep(10 * time.Millisecond)
		}
		require.Empty(t, f.tracker.ListSteps(0))
	})
}

func TestWindowOfAShortPauseStartsAtTheLastRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.network.Isolate("v3")
		f.network.Isolate("v4")
		f.stepVoters(voterNames[:1], time.Hour) // The median is uncertain from now on.
		time.Sleep(10 * time.Minute)
		f.pauseMachines(5*time.Millisecond, "node")
		timestamp := f.tracker.ReadInterval().Latest
		require.NoError(t, f.confirmPresent(t))
		f.requireOneStep(t, timestamp, 5*time.Millisecond)
		require.Less(t, timestamp.Sub(f.tracker.ListSteps(0)[0].Window.Earliest), 3*time.Second)
	})
}
