package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	idleRateFactor = 16
	// idleTimeout is the time without foreground requests after which a node is idle.
	idleTimeout = 3 * time.Second
	burstTokens = 4 << 20
	// Index work counts against the limit as this many bytes per entry.
	scannedEntryCost = 16
	lookupCost       = 256
)

// throttle limits the bytes that a node copies. A byte costs one token on an idle
// node and idleRateFactor tokens beside foreground requests.
type throttle struct {
	limiter       *rate.Limiter
	countRequests func() uint64

	mutex         sync.Mutex
	requestCount  uint64
	lastRequestAt time.Time
}

func newThrottle(bytesPerSecond int, countRequests func() uint64) *throttle {
	return &throttle{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond)*idleRateFactor, burstTokens), countRequests: countRequests}
}

func (t *throttle) waitForBytes(ctx context.Context, size uint64) error {
	tokens := size
	if !t.isIdle() {
		tokens *= idleRateFactor
	}
	for ; tokens > 0; tokens -= min(tokens, burstTokens) {
		if err := t.limiter.WaitN(ctx, int(min(tokens, burstTokens))); err != nil {
			return err
		}
	}
	return nil
}

func (t *throttle) isIdle() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := t.countRequests(); count != t.requestCount {
		t.requestCount, t.lastRequestAt = count, time.Now()
	}
	return time.Since(t.lastRequestAt) >= idleTimeout
}

func (c Config) countRequests() uint64 {
	if c.CountNodeRequests == nil {
		return c.Server.CountForegroundRequests()
	}
	return c.Server.CountForegroundRequests() + c.CountNodeRequests()
}
