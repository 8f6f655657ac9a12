package clocksync_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/clocksync"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
)

// simulatedClock follows the time of the synctest bubble, with an error in its wall clock.
type simulatedClock struct {
	clocktest.Virtual
	wallError, monotonicError atomic.Int64
	// slew, if set, returns a further error at a true time.
	slew atomic.Pointer[func(time.Time) time.Duration]
}

func (c *simulatedClock) ReadWall() clock.Timestamp {
	now := time.Now()
	if slew := c.slew.Load(); slew != nil {
		now = now.Add((*slew)(now))
	}
	return clock.FromTime(now).Add(time.Duration(c.wallError.Load()))
}

func (c *simulatedClock) ReadMonotonic() clock.Monotonic {
	return c.Virtual.ReadMonotonic().Add(time.Duration(c.monotonicError.Load()))
}

var voterNames = []id.Node{"v0", "v1", "v2", "v3", "v4"}

type fixture struct {
	network   *transporttest.Network
	clocks    map[id.Node]*simulatedClock
	tracker   *clocksync.Tracker
	endpoints map[id.Node]*transport.Endpoint
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{network: transporttest.NewNetwork(t), clocks: map[id.Node]*simulatedClock{"node": {}}}
	f.endpoints = map[id.Node]*transport.Endpoint{"node": f.network.AddEndpoint("node")}
	for _, name := range voterNames {
		f.clocks[name], f.endpoints[name] = &simulatedClock{}, f.network.AddEndpoint(name)
		clocksync.RegisterServer(f.endpoints[name], f.clocks[name])
		f.network.SetDelay("node", name, 30*time.Microsecond)
		f.network.SetDelay(name, "node", 170*time.Microsecond)
	}
	f.tracker = f.startTracker(t, "node")
	return f
}

func (f *fixture) startTracker(t *testing.T, name id.Node) *clocksync.Tracker {
	tracker := clocksync.NewTracker(clocksync.Config{
		Endpoint:   f.endpoints[name],
		Local:      f.clocks[name],
		ListVoters: func() []id.Node { return voterNames },
	})
	go tracker.Run(t.Context())
	require.NoError(t, tracker.WaitUntilSynchronized(t.Context()))
	return tracker
}

// requireTracking checks for a simulated minute that the interval contains true
// time plus offset, and is no wider than maxBound.
func (f *fixture) requireTracking(t *testing.T, offset, maxBound time.Duration) {
	t.Helper()
	for range 200 {
		interval, expected := f.tracker.ReadInterval(), clock.FromTime(time.Now()).Add(offset)
		require.LessOrEqual(t, interval.Earliest, expected)
		require.GreaterOrEqual(t, interval.Latest, expected)
		require.LessOrEqual(t, interval.ErrorBound(), maxBound)
		time.Sleep(300 * time.Millisecond)
	}
}

// narrowBound is half the round trip plus the drift of one round.
const narrowBound = 150 * time.Microsecond

func TestMinorityOfSteppedClocksHasNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, name := range []id.Node{"node", "v0", "v3"} {
			f.clocks[name].wallError.Store(int64(240 * time.Hour))
		}
		f.requireTracking(t, 0, narrowBound)
	})
}

func TestStepOfAllVotersIsFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, name := range voterNames {
			f.clocks[name].wallError.Store(int64(time.Hour))
		}
		time.Sleep(5 * time.Second)
		f.requireTracking(t, time.Hour, narrowBound)
	})
}

func TestBoundStaysNarrowWithTwoVotersDownAndOneWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.network.Isolate("v1")
		f.network.Isolate("v2")
		f.clocks["v0"].wallError.Store(int64(-time.Hour))
		f.requireTracking(t, 0, narrowBound)
	})
}

func TestMinorityOfSteppedClocksHasNoEffectWhileVotersAreDown(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, -500 * time.Millisecond, 500 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.clocks["v0"].wallError.Store(int64(step))
			f.clocks["v1"].wallError.Store(int64(step))
			for _, name := range []id.Node{"v2", "v3"} {
				f.network.Isolate(name)
				f.requireTracking(t, 0, narrowBound)
			}
		})
	}
}

func TestMinorityOfSteppedClocksHasNoEffectAfterVotersAreDestroyed(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			var destroyedCount atomic.Int64
			f.tracker = clocksync.NewTracker(clocksync.Config{
				Endpoint: f.network.AddEndpoint("new"), Local: f.clocks["node"], MinVoterCount: len(voterNames),
				ListVoters: func() []id.Node { return voterNames[:len(voterNames)-int(destroyedCount.Load())] },
			})
			go f.tracker.Run(t.Context())
			require.NoError(t, f.tracker.WaitUntilSynchronized(t.Context()))
			f.stepVoters(voterNames[:2], step)
			for range 2 {
				destroyedCount.Add(1)
				f.requireTracking(t, 0, narrowBound)
			}
		})
	}
}

func TestOffsetIsKeptWithoutMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, name := range voterNames[:3] {
			f.network.Isolate(name)
		}
		f.clocks["v3"].wallError.Store(int64(-time.Hour))
		f.requireTracking(t, 0, 2*time.Millisecond)
		require.Greater(t, f.tracker.ReadInterval().ErrorBound(), narrowBound)
	})
}

func TestCongestionWidensBoundOnlyByDrift(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, name := range voterNames {
			f.network.SetDelay(name, "node", 40*time.Millisecond)
		}
		f.requireTracking(t, 0, time.Millisecond)
	})
}

// pausingClock pauses its process once, between the reply of voter and the next monotonic reading.
type pausingClock struct {
	simulatedClock
	voter     replyingClock
	hasPaused atomic.Bool
}

type replyingClock struct {
	simulatedClock
	hasReplied atomic.Bool
}

func (c *replyingClock) ReadWall() clock.Timestamp {
	c.hasReplied.Store(true)
	return c.simulatedClock.ReadWall()
}

func (c *pausingClock) ReadMonotonic() clock.Monotonic {
	if c.voter.hasReplied.Load() && !c.hasPaused.Swap(true) {
		time.Sleep(5 * time.Second)
	}
	return c.simulatedClock.ReadMonotonic()
}

func TestProbeThatSpansAPauseIsDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, local := transporttest.NewNetwork(t), &pausingClock{}
		clocksync.RegisterServer(network.AddEndpoint("voter"), &local.voter)
		tracker := clocksync.NewTracker(clocksync.Config{
			Endpoint: network.AddEndpoint("node"), Local: local, ListVoters: func() []id.Node { return []id.Node{"voter"} },
		})
		go tracker.Run(t.Context())
		require.NoError(t, tracker.WaitUntilSynchronized(t.Context()))
		require.LessOrEqual(t, tracker.ReadInterval().ErrorBound(), narrowBound)
	})
}

func TestNewProcessWithAWrongClockAdoptsTheTimeOfRunningVoters(t *testing.T) {
	for _, step := range []time.Duration{-7 * time.Second, -500 * time.Millisecond, 7 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			for _, name := range voterNames[:3] {
				f.startTracker(t, name)
			}
			f.clocks["new"], f.endpoints["new"] = &simulatedClock{}, f.network.AddEndpoint("new")
			f.stepVoters([]id.Node{"v0", "v1", "new"}, step)
			f.network.Isolate("v4")
			time.Sleep(time.Minute)
			f.tracker = f.startTracker(t, "new")
			f.requireTracking(t, 0, narrowBound)
		})
	}
}

func TestFirstVoterDoesNotPreferItsOwnWrongClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.network.Isolate("v1")
		f.network.Isolate("v2")
		f.clocks["v0"].wallError.Store(int64(9 * time.Hour))
		f.tracker = f.startTracker(t, "v0")
		f.requireTracking(t, 0, narrowBound)
	})
}
