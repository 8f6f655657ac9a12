package retry

import (
	"context"
	"time"
)

// alignmentOrigin differs between processes, so that the nodes of a cluster do not wake together.
var alignmentOrigin = time.Now()

// ComputeAlignedDelay returns the time until the process's next multiple of interval: more than zero, and at most
// interval. Periodic checks whose intervals divide each other thus share one wake-up of an idle process.
func ComputeAlignedDelay(interval time.Duration) time.Duration {
	return interval - (time.Since(alignmentOrigin)%interval+interval)%interval // Virtual time can precede the origin.
}

// SleepAligned is Sleep for ComputeAlignedDelay(interval).
func SleepAligned(ctx context.Context, interval time.Duration) error {
	return Sleep(ctx, ComputeAlignedDelay(interval))
}
