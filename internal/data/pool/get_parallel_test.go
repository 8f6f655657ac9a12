package pool_test

import (
	"sync"
	"testing"
	"time"

	"github.com/varve-storage/varve/internal/sys/poller"
)

func TestConcurrentGetsInParallelMode(t *testing.T) {
	poller.EnableParallelMode(64)
	t.Cleanup(func() { poller.EnableParallelMode(0) })
	var missReporter sync.WaitGroup
	t.Cleanup(missReporter.Wait)
	missReporter.Go(func() {
		for t.Context().Err() == nil {
			poller.NoteMisses(200)
			time.Sleep(time.Millisecond)
		}
	})
	TestConcurrentStartGetManyCallsReadRealFiles(t)
}
