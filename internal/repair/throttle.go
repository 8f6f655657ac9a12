package repair

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/scheduling"
)

const (
	idleRateFactor = 16
	// idleTimeout is the time without foreground requests after which a node is idle.
	idleTimeout = 3 * time.Second
	burstTokens = 4 << 20
	// Index work counts against the limit as this many bytes per entry.
	scannedEntryCost = 16
	lookupCost       = 256
	// The walk of a scrub consists of lookups alone, which this cost limits to 50,000 per second at the default rate.
	scrubLookupCost = 1024
)

// throttle limits the bytes that a node copies. A byte costs one token between idle
// nodes and idleRateFactor tokens beside foreground requests.
type throttle struct {
	limiter *rate.Limiter
	node    *scheduling.IdleDetector
}

func newThrottle(bytesPerSecond int, countRequests func() uint64) *throttle {
	return &throttle{
		limiter: rate.NewLimiter(rate.Limit(bytesPerSecond)*idleRateFactor, burstTokens),
		node:    scheduling.NewIdleDetector(countRequests, idleTimeout),
	}
}

func (t *throttle) waitForBytes(ctx context.Context, size uint64) error {
	return t.waitForCopy(ctx, copySource{}, size)
}

func (t *throttle) waitForCopy(ctx context.Context, source copySource, size uint64) error {
	tokens := size
	if !t.node.IsIdle() || source.isBusy {
		tokens *= idleRateFactor
	}
	for ; tokens > 0; tokens -= min(tokens, burstTokens) {
		if err := t.limiter.WaitN(ctx, int(min(tokens, burstTokens))); err != nil {
			return err
		}
	}
	return nil
}

// pollRequests keeps old requests from counting as recent when a repair starts.
func (t *throttle) pollRequests(ctx context.Context) error {
	return runPeriodically(ctx, idleTimeout, func() { t.node.IsIdle() })
}

// countRequests adds puts to the load that the block store yields to, because a node
// that holds no log of a busy volume still competes with its destage.
func (c Config) countRequests() uint64 {
	if c.CountNodeRequests == nil {
		return c.Server.CountPuts()
	}
	return c.Server.CountPuts() + c.CountNodeRequests()
}
