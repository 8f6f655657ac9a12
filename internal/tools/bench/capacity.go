package bench

import (
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// The backlog and the pool rise and fall with each destage and collection, so some growth
	// is noise. These are shares of the growth without any destage or collection.
	maxBacklogGrowth = 0.05
	maxPoolGrowth    = 0.25
	poolCopyCount    = 3

	// A search ends when a rate that was not held is within this factor of one that was.
	capacityResolution = 1.1
	maxTrialCount      = 10
)

// ListCapacityViolations returns why the run's rate exceeds the capacity, or nothing if it was held.
func (r Result) ListCapacityViolations(p99Limit time.Duration) (violations []string) {
	if p99 := time.Duration(r.Commit.ComputePercentiles().P99) * time.Microsecond; p99 > p99Limit {
		violations = append(violations, fmt.Sprintf("commit p99 %s exceeds %s", p99, p99Limit))
	}
	if !r.Cost.IsDrained {
		violations = append(violations, "the backlog did not drain")
	}
	var backlogGrowth, poolGrowth float64
	for _, usage := range r.NodeUsage {
		backlogGrowth += r.computeGrowthRate(usage.BacklogBytes) / r.WrittenBytesPerSecond
		poolGrowth += r.computeGrowthRate(usage.PoolBytes) / r.WrittenBytesPerSecond / poolCopyCount
	}
	if backlogGrowth > maxBacklogGrowth {
		violations = append(violations, fmt.Sprintf("the backlog grew by %.0f%% of the written bytes", 100*backlogGrowth))
	}
	if poolGrowth > maxPoolGrowth {
		violations = append(violations, fmt.Sprintf("the pool grew by %.0f%% of the written copies", 100*poolGrowth))
	}
	return violations
}

// computeGrowthRate returns a gauge's slope per second, from its means in the two halves of the measurement.
func (r Result) computeGrowthRate(valuesBySecond []float64) (slope float64) {
	measured := valuesBySecond[min(int(r.WarmupSeconds), len(valuesBySecond)):]
	halfLength := min(int(r.DurationSeconds), len(measured)) / 2
	for second := range halfLength {
		slope += (measured[halfLength+second] - measured[second]) / float64(halfLength*halfLength)
	}
	return slope
}

// SearchCapacity returns the highest rate that runTrial held, or 0. It doubles or halves firstRate
// until it has both outcomes, and then bisects.
func SearchCapacity(firstRate float64, runTrial func(rate float64) (isHeld bool, err error)) (float64, error) {
	held, failed, rate := 0.0, math.Inf(1), firstRate
	for trial := 0; trial < maxTrialCount && failed > held*capacityResolution; trial++ {
		isHeld, err := runTrial(rate)
		if err != nil {
			return 0, err
		}
		if isHeld {
			held, rate = rate, min(2*rate, math.Sqrt(rate*failed))
		} else {
			failed, rate = rate, max(rate/2, math.Sqrt(rate*held))
		}
	}
	return held, nil
}

// RunWithCollections calls action, and starts a garbage collection every interval until it returns.
func RunWithCollections(ctx context.Context, cluster varvev1.ClusterServiceClient, interval time.Duration, action func() (Result, error)) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	var collector errgroup.Group
	collector.Go(func() (lastErr error) {
		for next := time.Now().Add(interval); retry.Sleep(ctx, time.Until(next)) == nil && ctx.Err() == nil; {
			next = time.Now().Add(interval)
			if _, err := cluster.CollectGarbage(ctx, &varvev1.CollectGarbageRequest{}); err != nil && ctx.Err() == nil {
				lastErr = err
			}
		}
		return lastErr
	})
	result, err := action()
	cancel()
	if err := collector.Wait(); err != nil { // The growth of the pool shows whether it mattered.
		result.Warnings = append(result.Warnings, "a garbage collection failed: "+err.Error())
	}
	return result, err
}
