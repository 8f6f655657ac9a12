package volume_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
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

func TestOnlyDestageThatNoFlushAwaitsIsSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, scheduler := datapath.DefaultLimits, scheduling.NewScheduler(nil)
		f := newSerialFixture(t, volumetest.Options{Limits: limits, Scheduler: scheduler})
		for _, node := range f.Nodes[1:] {
			f.Log.Network.SetDelay(f.Nodes[0].Name, node.Name, time.Millisecond)
		}
		var spreadCount atomic.Int32
		f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(_ context.Context, _ []block.Block, options pool.PutOptions) error {
			if !options.SpreadDeadline.IsZero() {
				spreadCount.Add(1)
			}
			return nil
		}})
		target := f.createDisk("data")
		commitFor := func(duration time.Duration) {
			for seed, end := 0, time.Now().Add(duration); time.Now().Before(end); seed++ {
				time.Sleep(100 * time.Millisecond)
				target.writeData(0, generateBlock(seed))
			}
		}
		commitFor(time.Second)
		f.publishVolume("data")
		require.Zero(t, spreadCount.Load(), "after a flush")
		commitFor(time.Second)
		time.Sleep(limits.BatchAge * 5 / 4)
		require.Zero(t, spreadCount.Load(), "after a destage without commits")
		commitFor(limits.BatchAge * 13 / 10)
		require.EqualValues(t, 1, spreadCount.Load(), "after a destage beside commits")
	})
}

func TestBurstDefersDestageAndRetentionButNoCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, scheduler := smallLimits, scheduling.NewScheduler(nil)
		limits.DirectQueueBytes = 0
		f := newSerialFixture(t, volumetest.Options{Limits: limits, Scheduler: scheduler})
		for _, node := range f.Nodes[1:] { // Simulated time then passes each timestamp before its acknowledgement.
			f.Log.Network.SetDelay(f.Nodes[0].Name, node.Name, time.Millisecond)
		}
		target, data := f.createDisk("data"), generateData(1, int(limits.BatchBytes))
		f.publishVolume("data")
		schedulingtest.StartBurst(t.Context(), scheduler)
		target.writeData(0, data)
		require.NoError(t, f.manager.ApplyRetention(f.ctx))
		require.False(t, f.hasBlock(data[:block.Size]))
		f.publishVolume("data")
		require.True(t, f.hasBlock(data[:block.Size]))
	})
}

func TestSlowVolumesPublishEarlyOnlyWhileTheLogTurnsOverQuickly(t *testing.T) {
	const preallocationBytes, tick = 2 << 20, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		limits := datapath.DefaultLimits
		limits.BatchBytes = 2 << 20
		f := newSerialFixture(t, volumetest.Options{Limits: limits, LogPreallocationBytes: preallocationBytes})
		for _, node := range f.Nodes[1:] {
			f.Log.Network.SetDelay(f.Nodes[0].Name, node.Name, time.Millisecond)
		}
		busy, slow, seed := f.createDisk("busy"), f.createDisk("slow"), 0
		countSlowPublishes := func(duration time.Duration, busyBytesPerTick int) (count int) {
			for published, end := f.getRecord("slow").PublishedSequence, time.Now().Add(duration); time.Now().Before(end); seed += 2 {
				busy.writeData(0, generateData(seed, 60<<10)[:busyBytesPerTick])
				slow.writeData(0, generateBlock(seed + 1)[:512])
				time.Sleep(tick)
				if latest := f.getRecord("slow").PublishedSequence; latest != published {
					count, published = count+1, latest
				}
			}
			return count
		}
		require.Zero(t, countSlowPublishes(12*time.Second, 512))
		require.InDelta(t, 6, countSlowPublishes(12*time.Second, 60<<10), 2)
	})
}

func TestCongestionDefersADirectWriteOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newDirectOptions()
		options.Limits.BatchAge, options.Scheduler = datapath.DefaultLimits.BatchAge, scheduling.NewScheduler(nil)
		f := newSerialFixture(t, options)
		for _, node := range f.Nodes[1:] {
			f.Log.Network.SetDelay(f.Nodes[0].Name, node.Name, time.Millisecond)
		}
		target := f.createStableDisk("data")
		schedulingtest.StartBurst(t.Context(), options.Scheduler)
		target.writeData(0, generateBlock(1))
		target.writeDirectly(0, 1)
		start := time.Now()
		f.waitForHoldRelease()
		require.Less(t, time.Since(start), 13*time.Second)
	})
}
