package gc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	// coordinatorQueryTimeout bounds hasOtherCoordinator.
	coordinatorQueryTimeout = 5 * time.Second
	// minSubstituteTimeout is the least time for which the preferred coordinator waits for the cycle of another node.
	minSubstituteTimeout = time.Hour
)

var errPreempted = errors.New("a requested cycle replaces the automatic one")

// coordinator runs this node's cycles, one at a time.
type coordinator struct {
	config    *Config
	metrics   *metrics
	requests  *requestTable
	isRunning atomic.Bool
	// waitStartTime is zero unless each check since then has found another coordinator. Only runAutomaticCycles uses it and schedule.
	waitStartTime time.Time
	schedule      schedule

	// cycleLock guards the fields up to mutex.
	cycleLock *semaphore.Weighted
	// lastReport answers all requests up to number servedRequestCount.
	lastReport         Report
	servedRequestCount uint64

	mutex           sync.Mutex
	requestCount    uint64
	cancelAutomatic context.CancelCauseFunc
}

func newCoordinator(config *Config, counters *metrics) *coordinator {
	c := &coordinator{config: config, metrics: counters, requests: newRequestTable(), cycleLock: semaphore.NewWeighted(1), cancelAutomatic: func(error) {}}
	transport.HandleTyped(config.Endpoint, collectMethod, func(ctx context.Context, _ id.Node, identifier RequestID) (Report, error) {
		return c.requests.runOnce(ctx, identifier, func(ctx context.Context) (Report, error) { return c.runRequestedCycle(ctx, identifier) })
	})
	transport.HandleTyped(config.Endpoint, isRunningMethod, func(context.Context, id.Node, struct{}) (bool, error) {
		return c.isRunning.Load(), nil
	})
	return c
}

// runRequestedCycle returns the report of a cycle that started after the first attempt of the request. Concurrent callers share one.
func (c *coordinator) runRequestedCycle(ctx context.Context, identifier RequestID) (Report, error) {
	requestNumber := c.countRequest()
	if err := c.cycleLock.Acquire(ctx, 1); err != nil {
		return Report{}, err
	}
	defer c.cycleLock.Release(1)
	if c.servedRequestCount < requestNumber {
		if unfinished, err := findUnfinishedCycle(ctx, c.config); err == nil && unfinished != nil && unfinished.request == identifier {
			return c.runCycle(ctx, unfinished) // Its roots are too old for the other requests.
		}
		lastRequestNumber := c.countRequest()
		report, err := c.runCycle(ctx, &cycle{config: c.config, floorDelay: requestedFloorDelay, isFullCompaction: true, request: identifier})
		if err != nil {
			return Report{}, err
		}
		c.lastReport, c.servedRequestCount = report, lastRequestNumber
	}
	return c.lastReport, nil
}

// countRequest stops the automatic cycle, whose roots are too old for a request, and returns the next request number.
func (c *coordinator) countRequest() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelAutomatic(errPreempted)
	c.requestCount++
	return c.requestCount
}

func (c *coordinator) runAutomaticCycles(ctx context.Context) {
	for delay := c.getCheckInterval(); retry.Sleep(ctx, delay) == nil; {
		delay = c.getCheckInterval()
		if c.config.Members.GetSnapshot().SelectCoordinator(coordinatorKey) != c.config.Self {
			c.waitStartTime = time.Time{}
			continue
		}
		start := time.Now()
		if err := c.runCycleIfDue(ctx); err != nil {
			c.config.Logger.Warn("automatic garbage collection failed", "error", err)
			if !isTransient(err) {
				delay = max(c.config.Interval, idleRatio*time.Since(start))
			}
		}
	}
}

func (c *coordinator) runCycleIfDue(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.mutex.Lock()
	c.cancelAutomatic = cancel
	c.mutex.Unlock()
	next, err := c.planAutomaticCycle(ctx)
	if next != nil && c.hasOtherCoordinator(ctx) && !c.hasWaitExpired(ctx) {
		return nil
	}
	c.waitStartTime = time.Time{}
	if next != nil && c.cycleLock.TryAcquire(1) {
		defer c.cycleLock.Release(1)
		_, err = c.runCycle(ctx, next)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// planAutomaticCycle returns the cycle to resume or to start, or nil.
func (c *coordinator) planAutomaticCycle(ctx context.Context) (*cycle, error) {
	if unfinished, err := findUnfinishedCycle(ctx, c.config); err != nil || unfinished != nil {
		return unfinished, err
	}
	if isDue, err := c.isCycleDue(ctx); !isDue {
		return nil, err
	}
	floorDelay := min(c.config.Interval/2, maxAutomaticFloorDelay)
	return &cycle{config: c.config, floorDelay: floorDelay, isUrgent: c.schedule.isUrgent, updateUrgency: c.updateUrgency}, nil
}

// hasOtherCoordinator reports whether another node that can own work answers that it runs a cycle. A new cycle
// would end that one, so none would complete while the preferred coordinator fails more often than a cycle takes.
func (c *coordinator) hasOtherCoordinator(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, coordinatorQueryTimeout)
	defer cancel()
	var isFound atomic.Bool
	var calls sync.WaitGroup
	for _, node := range c.config.Members.GetSnapshot().ListNodes() {
		if node.Name != c.config.Self && node.CanCoordinate() {
			calls.Go(func() {
				if isRunning, err := callNode[bool](ctx, c.config, node.Name, isRunningMethod, struct{}{}); err == nil && isRunning {
					isFound.Store(true)
				}
			})
		}
	}
	calls.Wait()
	return isFound.Load()
}

// hasWaitExpired starts or continues the wait for another coordinator, whose cycle may hang although its node answers.
// After the timeout, this node has been the preferred coordinator for long enough to complete a cycle itself.
func (c *coordinator) hasWaitExpired(ctx context.Context) bool {
	if c.waitStartTime.IsZero() {
		c.waitStartTime = time.Now()
	}
	last, err := GetLastReport(ctx, c.config.Catalog)
	return err == nil && time.Since(c.waitStartTime) >= max(minSubstituteTimeout, idleRatio*last.Duration)
}

func (c *coordinator) runCycle(ctx context.Context, next *cycle) (Report, error) {
	if err := checkSweepsAllowed(ctx, c.config); err != nil {
		return Report{}, err
	}
	c.isRunning.Store(true)
	defer c.isRunning.Store(false)
	report, err := next.run(ctx)
	if err != nil {
		if ctx.Err() == nil {
			c.metrics.failedCycles.Inc()
		}
		return Report{}, err
	}
	c.metrics.cycleSeconds.Observe(report.Duration.Seconds())
	c.config.Logger.Info("garbage collection finished", "generation", report.Generation, "duration", report.Duration,
		"deleted_copies", report.Deleted.BlockCount, "freed_bytes", report.FreedBytes, "problems", report.Problems)
	return report, nil
}
