package poller

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimersExpireOnceAndNotEarlyUnlessStopped(t *testing.T) {
	EnableTimers()
	defer timerPoller.Store(nil)
	runInEachMode(t, func(t *testing.T) {
		const timerCount = 100
		random, lateness := rand.New(rand.NewPCG(1, 1)), make(chan time.Duration, 2*timerCount)
		startTimers := func() {
			for range timerCount {
				AfterFunc(time.Hour, func() { t.Error("a stopped timer has expired") }).Stop()
				delay := time.Duration(random.Int64N(int64(50 * time.Millisecond)))
				deadline := time.Now().Add(delay)
				AfterFunc(time.Hour, func() { lateness <- time.Since(deadline) }).Reset(delay)
			}
		}
		for _, start := range []func(){startTimers, watchEvents(t, startTimers)} {
			start()
			for range timerCount {
				require.GreaterOrEqual(t, receiveValue(t, lateness), time.Duration(0))
			}
		}
		p := timerPoller.Load()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		require.Empty(t, p.timers.pending)
		require.Empty(t, lateness)
	})
}

func TestTimerExpiresBesideABlockedHandler(t *testing.T) {
	EnableTimers()
	defer timerPoller.Store(nil)
	runInEachMode(t, func(t *testing.T) {
		expired, wasPending := make(chan struct{}), make(chan bool)
		watchEvents(t, func() {
			timer := AfterFunc(3*time.Millisecond, func() { close(expired) })
			<-expired
			wasPending <- timer.Stop()
		})()
		require.False(t, receiveValue(t, wasPending))
	})
}
