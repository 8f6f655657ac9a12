package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
)

// ClosedLoad keeps a fixed number of requests in flight. It ends after Duration, or earlier when it
// has covered the volume once, so that no read finds a block that the same load has cached.
type ClosedLoad struct {
	IsRead, IsSequential bool
	// RequestBlocks is the length of a request.
	RequestBlocks, QueueDepth int
	// Duration is unlimited if it is 0.
	Duration time.Duration
	// RepeatedBlocks, unless 0, makes the load cycle through that many blocks for all of Duration.
	RepeatedBlocks int
}

// ClosedResult is the outcome of a ClosedLoad. A latency counts from the sending of its request.
type ClosedResult struct {
	Latency Percentiles `json:"latency"`
	Seconds float64     `json:"seconds"`
}

// ClosedLoop sends successive loads to one volume, and verifies every read against their writes.
type ClosedLoop struct{ driver *driver }

// ConnectClosedLoop opens a connection that lasts until ctx ends.
func ConnectClosedLoop(ctx context.Context, target Target, volumeSize uint64) (ClosedLoop, error) {
	d, err := connectDriver(ctx, Config{VolumeSize: volumeSize}, target)
	return ClosedLoop{d}, err
}

// RunLoad returns an error if a request of this or an earlier load failed or read wrong data.
func (c ClosedLoop) RunLoad(ctx context.Context, load ClosedLoad) (ClosedResult, error) {
	d, kind := c.driver, classBulk
	if load.IsRead {
		kind = classRead
	}
	order := rand.Perm(cmp.Or(load.RepeatedBlocks, len(d.blocks)) / load.RequestBlocks)
	slots := make(chan struct{}, load.QueueDepth)
	d.startTime, d.latencies[kind] = time.Now(), Histogram{}
	for count := 0; ctx.Err() == nil && (count < len(order) || load.RepeatedBlocks > 0); count++ {
		slots <- struct{}{} // The wait for a slot is no latency.
		<-slots
		now, requestIndex := time.Since(d.startTime), count%len(order)
		if load.Duration > 0 && now > load.Duration {
			break
		}
		if !load.IsSequential {
			requestIndex = order[requestIndex]
		}
		d.pending.Add(1)
		d.sendOperation(operation{
			scheduledAt: now, first: block.Index(requestIndex * load.RequestBlocks), length: int32(load.RequestBlocks), class: kind, measured: true,
		}, slots)
	}
	d.pending.Wait()
	result := ClosedResult{Latency: d.latencies[kind].ComputePercentiles(), Seconds: time.Since(d.startTime).Seconds()}
	return result, cmp.Or(context.Cause(ctx), d.failures.Err())
}

// RunBulkWriters keeps one sequential write of 1 MiB in flight on each target, until endTime or,
// if that is zero, until volumeSize bytes are written. It then verifies them, and returns the written bytes.
func RunBulkWriters(ctx context.Context, targets []Target, volumeSize uint64, endTime time.Time) (uint64, error) {
	var writtenBytes atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for _, target := range targets {
		group.Go(func() error {
			loop, err := ConnectClosedLoop(ctx, target, volumeSize)
			if err != nil {
				return err
			}
			load := ClosedLoad{IsSequential: true, RequestBlocks: sweepLength, QueueDepth: 1}
			if !endTime.IsZero() {
				load.Duration, load.RepeatedBlocks = max(time.Until(endTime), 1), len(loop.driver.blocks)
			}
			if _, err := loop.RunLoad(ctx, load); err != nil {
				return err
			}
			writtenBytes.Add(loop.driver.allWrites.BlockCount * block.Size)
			return loop.VerifyVolume(ctx)
		})
	}
	err := group.Wait()
	return writtenBytes.Load(), err
}

// VerifyVolume reads every block.
func (c ClosedLoop) VerifyVolume(ctx context.Context) error {
	c.driver.sweepVolume(ctx, classRead, sweepDepth)
	return cmp.Or(context.Cause(ctx), c.driver.failures.Err())
}
