package bench

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
)

// RunBulkWriters keeps one sequential write of 1 MiB in flight on each target, until endTime or,
// if that is zero, until volumeSize bytes are written. It then verifies them, and returns the
// written bytes. This is the package's only closed loop: it competes with a measured load.
func RunBulkWriters(ctx context.Context, targets []Target, volumeSize uint64, endTime time.Time) (uint64, error) {
	var writtenBytes atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for _, target := range targets {
		group.Go(func() error {
			d, err := connectDriver(ctx, Config{VolumeSize: volumeSize}, target)
			if err != nil {
				return err
			}
			if endTime.IsZero() {
				d.sweepVolume(ctx, classBulk, 1)
			}
			writeCtx, cancel := context.WithDeadline(ctx, endTime)
			defer cancel()
			for writeCtx.Err() == nil && d.failures.Err() == nil {
				d.sweepVolume(writeCtx, classBulk, 1)
			}
			writtenBytes.Add(d.allWrites.BlockCount * block.Size)
			d.sweepVolume(ctx, classRead, 1)
			return cmp.Or(context.Cause(ctx), d.failures.Err())
		})
	}
	err := group.Wait()
	return writtenBytes.Load(), err
}
