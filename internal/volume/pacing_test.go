package volume_test

import (
	"context"
	"testing"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/pool/pooltest"
	"github.com/varve-storage/varve/internal/volume/volumetest"
)

func TestNoRequestWaitsForAPacedPut(t *testing.T) {
	limits := smallLimits
	limits.DirectQueueBytes = 0
	f := newFixture(t, volumetest.Options{Limits: limits})
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(ctx context.Context, _ []block.Block, options pool.PutOptions) error {
		if options.MaxDelay > 0 {
			select {
			case <-options.Flow.Expedited():
			case <-ctx.Done():
			}
		}
		return nil
	}})
	target := f.createDisk("data")
	for seed := range 300 { // Many batches, which exceed the budget together.
		target.writeData(0, generateBlock(seed))
	}
	f.publishVolume("data")
	for seed := range 3 { // Each batch exceeds the budget.
		target.writeData(0, generateData(seed, volumeBytes))
	}
	f.detachVolume("data")
	f.attachVolume("data", 1).requireData(0, generateData(2, volumeBytes))
}
