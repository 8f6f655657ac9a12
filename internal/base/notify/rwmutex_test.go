package notify

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRWMutexAdmitsAWaitingWriterBeforeLaterReadersInVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex RWMutex
		var holders sync.WaitGroup
		start, acquired := time.Now(), make([]time.Duration, 4)
		for index, isWriter := range []bool{false, false, true, false} {
			holders.Go(func() {
				lock, unlock := mutex.RLock, mutex.RUnlock
				if isWriter {
					lock, unlock = mutex.Lock, mutex.Unlock
				}
				lock()
				defer unlock()
				acquired[index] = time.Since(start)
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		holders.Wait()
		require.Equal(t, []time.Duration{0, 0, time.Second, 2 * time.Second}, acquired)
	})
}
