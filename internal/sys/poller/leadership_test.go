package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newLeader returns a worker that runs an iteration from startTime. Nothing watches its alarm.
func newLeader(t *testing.T, startTime time.Duration) *worker {
	w := &worker{poller: &poller{takeoverTime: startTime + takeoverDelay, runWorkerFunc: func() {}}}
	require.NoError(t, w.createDescriptors())
	t.Cleanup(func() {
		for _, descriptor := range []int{w.sourceEpoll, w.standbyEpoll, int(w.takeoverAlarm.alarm), int(w.timers.alarm)} {
			require.NoError(t, unix.Close(descriptor))
		}
	})
	w.leader = w
	return w
}

func TestShortIterationsShareOneSettingOfTheAlarm(t *testing.T) {
	const iterationCount, interval = 1000, 100 * time.Microsecond
	w, fast := newLeader(t, 0), task{source: new(source)}
	for now := interval; now <= iterationCount*interval; now += interval {
		w.takeoverTime = now + takeoverDelay
		w.limitTaskLocked(fast, now)
		require.Greater(t, w.takeoverAlarm.expiryTime, w.takeoverTime)
		require.LessOrEqual(t, w.takeoverAlarm.expiryTime, now+maxTakeoverDelay)
	}
	require.Less(t, w.takeoverAlarm.changeCount, iterationCount/10)
}

func TestSourceThatIsOftenSlowGetsTheShortAlarm(t *testing.T) {
	for slowPeriod, expected := range map[int]time.Duration{1: takeoverDelay, 10: takeoverDelay, 20: maxTakeoverDelay} {
		w, measured := newLeader(t, time.Second), new(source)
		for index := range 101 {
			if index%slowPeriod == 0 {
				measured.recordRun(takeoverDelay)
			} else {
				measured.recordRun(takeoverDelay - 1)
			}
		}
		w.limitTaskLocked(task{source: measured}, time.Second)
		require.Equal(t, expected, w.takeoverAlarm.expiryTime-time.Second, "one run in %d is slow", slowPeriod)
	}
}

func TestLongIterationLosesTheLeadershipBetweenTasks(t *testing.T) {
	w := newLeader(t, 0)
	w.limitTaskLocked(task{}, takeoverDelay-1)
	require.Same(t, w, w.leader)
	w.limitTaskLocked(task{}, takeoverDelay)
	require.Nil(t, w.leader)
}

func TestLeaveLoopReplacesTheLeader(t *testing.T) {
	EnableTimers()
	defer timerPoller.Store(nil)
	runInEachMode(t, func(t *testing.T) {
		isReplaced := make(chan bool)
		watchEvents(t, func() {
			p := startedPoller.Load()
			getLeader := func() *worker {
				p.mutex.Lock()
				defer p.mutex.Unlock()
				if p.takeoverTime == 0 {
					return nil
				}
				return p.leader
			}
			previous := getLeader()
			LeaveLoop()
			isReplaced <- previous == nil || getLeader() != previous
		})()
		require.True(t, receiveValue(t, isReplaced))
	})
}
