package blockstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundWorkSleepsOnlyAfterRecentRequestsOfTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount uint64
		e := &engine{config: Config{CountNodeRequests: func() uint64 { return requestCount }}}
		task := e.newBackgroundTask(t.Context())
		measureSleep := func(workTime time.Duration) time.Duration {
			time.Sleep(workTime)
			start := time.Now()
			require.NoError(t, task.yield())
			return time.Since(start)
		}
		require.Zero(t, measureSleep(backgroundTimeSlice))
		requestCount++
		for range 2 {
			require.Equal(t, backgroundSleepRatio*backgroundTimeSlice, measureSleep(backgroundTimeSlice))
		}
		require.Zero(t, measureSleep(idleTimeout))
	})
}
