package clock

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/retry"
)

// maxWaitStep bounds one sleep, so that a step of cluster time is noticed.
const maxWaitStep = 20 * time.Millisecond

// WaitUntilPast returns once cluster time is certainly later than stamp.
func WaitUntilPast(ctx context.Context, cluster Cluster, stamp Timestamp) error {
	for {
		earliest := cluster.ReadInterval().Earliest
		if earliest > stamp {
			return nil
		}
		if err := retry.Sleep(ctx, min(stamp.Sub(earliest)+time.Microsecond, maxWaitStep)); err != nil {
			return err
		}
	}
}
