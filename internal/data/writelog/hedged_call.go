package writelog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
)

// The maximum limits what the latency of an earlier overload adds to a takeover.
const minCallHedgeDelay, maxCallHedgeDelay = 50 * time.Millisecond, 200 * time.Millisecond

// getCallHedgeDelay returns the callPolicy.hedgeDelay of segment opens and recovery copies.
// They are too rare for a latency of their own, and wait for the same syncs as appends.
func (c *Client) getCallHedgeDelay() time.Duration {
	return min(max(c.trackers[smallBatch].GetHedgeDelay(), minCallHedgeDelay), maxCallHedgeDelay)
}

// callPolicy configures callHedged.
type callPolicy struct {
	// targetCount successes end the operation at once. minCount suffice after
	// targetTimeout, or when no call remains.
	targetCount, minCount int
	targetTimeout         time.Duration
	// hedgeDelay is the interval at which one more node is called.
	hedgeDelay time.Duration
}

// callHedged calls nodes in order, each at most once, and returns the successful
// results. It cancels the calls that are still running.
func callHedged[Result any](
	ctx context.Context, nodes []id.Node, policy callPolicy, call func(context.Context, id.Node) (Result, error),
) (map[id.Node]Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		node   id.Node
		result Result
		err    error
	}
	outcomes := make(chan outcome, len(nodes))
	results := make(map[id.Node]Result)
	var failures error
	runningCount := 0
	startCall := func() {
		if len(nodes) == 0 {
			return
		}
		node := nodes[0]
		nodes = nodes[1:]
		runningCount++
		go func() {
			result, err := call(ctx, node)
			outcomes <- outcome{node, result, err}
		}()
	}
	for range policy.targetCount {
		startCall()
	}

	hedges := time.NewTicker(policy.hedgeDelay)
	defer hedges.Stop()
	targetTimeout := time.After(policy.targetTimeout)
	for requiredCount := policy.targetCount; len(results) < requiredCount && runningCount > 0; {
		select {
		case finished := <-outcomes:
			runningCount--
			if finished.err == nil {
				results[finished.node] = finished.result
			} else {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", finished.node, finished.err))
				startCall()
			}
		case <-hedges.C:
			startCall()
		case <-targetTimeout:
			requiredCount = policy.minCount
		case <-ctx.Done():
			return results, context.Cause(ctx)
		}
	}
	if len(results) < policy.minCount {
		return results, errors.Join(fmt.Errorf("%d nodes succeeded, %d required", len(results), policy.minCount), failures)
	}
	return results, nil
}
