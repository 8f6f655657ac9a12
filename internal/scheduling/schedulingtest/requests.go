// Package schedulingtest simulates the foreground requests of a node.
package schedulingtest

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/scheduling"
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
