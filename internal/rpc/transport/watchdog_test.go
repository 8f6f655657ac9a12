package transport

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchdogsShareTheirWakeUps(t *testing.T) {
	const connectionCount = 400
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		checkCounts := map[time.Time]int{}
		recordCheck := func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			checkCounts[time.Now()]++
			return false
		}
		for range connectionCount {
			armed := &watchdog{stream: newStream(), hasOutstandingCalls: recordCheck}
			armed.stream.hasReceived.Store(true)
			armed.arm()
			time.Sleep(time.Second / connectionCount)
		}
		time.Sleep(2 * pingInterval)
		mutex.Lock()
		defer mutex.Unlock()
		require.InDelta(t, 4, len(checkCounts), 1)
	})
}
