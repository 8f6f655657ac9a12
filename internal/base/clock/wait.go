package clock

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
)

// maxWaitStep bounds one sleep, so that a step of cluster time is noticed.
const maxWaitStep = 20 * time.Millisecond

// WaitUntilPast returns once cluster time is certainly later than timestamp.
func WaitUntilPast(ctx context.Context, cluster Cluster, timestamp Timestamp) error {
	for {
		earliest := cluster.ReadInterval().Earliest
		if earliest > timestamp {
			return nil
		}
		if err := retry.Sleep(ctx, min(timestamp.Sub(earliest)+time.Microsecond, maxWaitStep)); err != nil {
			return err
		}
	}
}

// ReadConfirmed returns a reading during the call that has missed no step.
func ReadConfirmed(ctx context.Context, tracker Tracker) (Interval, error) {
	for {
		last := tracker.ListSteps(0).GetLastNumber()
		now := tracker.ReadInterval()
		if err := tracker.ConfirmThrough(ctx, now.Latest); err != nil || len(tracker.ListSteps(last)) == 0 {
			return now, err
		}
	}
}
