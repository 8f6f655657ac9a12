// Package schedulingtest simulates the foreground requests of a node.
package schedulingtest

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// StartRequests keeps scheduler from being idle until ctx ends.
func StartRequests(ctx context.Context, scheduler *scheduling.Scheduler) {
	scheduler.NoteRequests(1)
	go func() {
		for retry.Sleep(ctx, 10*time.Millisecond) == nil {
			scheduler.NoteRequests(1)
		}
	}()
}

// NewBusyScheduler returns a scheduler after StartRequests.
func NewBusyScheduler(ctx context.Context) *scheduling.Scheduler {
	scheduler := scheduling.NewScheduler(nil)
	StartRequests(ctx, scheduler)
	return scheduler
}

// StartBurst returns once scheduler is congested, which takes about 5 s. The burst lasts until ctx ends, but at most 90 s.
func StartBurst(ctx context.Context, scheduler *scheduling.Scheduler) {
	const burstDelay = 5 * time.Second
	go func() {
		for start := time.Now(); retry.Sleep(ctx, 10*time.Millisecond) == nil; {
			requestCount := 10
			if time.Since(start) >= burstDelay {
				requestCount *= 10
			}
			scheduler.NoteRequests(requestCount)
			scheduler.ObserveLatency(scheduling.StageWriter, time.Millisecond)
		}
	}()
	time.Sleep(burstDelay + 100*time.Millisecond)
}
