package repair

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	idleRateFactor = 16
	burstTokens    = 4 << 20
	// Index work counts as this many bytes per entry.
	scannedEntryCost = 16
	lookupCost       = 256
	// The walk of a scrub consists of lookups alone, which this cost limits to 200,000 per second at the default rate.
	scrubLookupCost = lookupCost
)

// throttle applies Config.BytesPerSecond, below which the scheduler may slow the work further.
// A byte costs one token between idle nodes and idleRateFactor tokens beside foreground requests.
type throttle struct {
	limiter *rate.Limiter
	// sourceLimiters maps each id.Node to the *rate.Limiter that replaces limiter for the copies that fill this node.
	sourceLimiters                    sync.Map
	scheduler                         *scheduling.Scheduler
	urgentFlow, repairFlow, scrubFlow *scheduling.Flow
}

func newThrottle(bytesPerSecond int, scheduler *scheduling.Scheduler) *throttle {
	return &throttle{
		limiter: rate.NewLimiter(rate.Limit(bytesPerSecond)*idleRateFactor, burstTokens), scheduler: scheduler,
		urgentFlow: scheduler.NewFlow(scheduling.ClassUrgent),
		repairFlow: scheduler.NewFlow(scheduling.ClassRepair),
		scrubFlow:  scheduler.NewFlow(scheduling.ClassMaintenance),
	}
}

// waitForBytes charges work that only this node does.
func (t *throttle) waitForBytes(ctx context.Context, flow *scheduling.Flow, size uint64) error {
	return t.waitForCopy(ctx, copySource{flow: flow}, size)
}

func (t *throttle) waitForCopy(ctx context.Context, source copySource, size uint64) error {
	if size == 0 {
		return nil
	}
	tokens := size
	if source.isBusy || !t.scheduler.IsIdle() {
		tokens *= idleRateFactor
	}
	limiter := t.limiter
	if source.isFill {
		stored, _ := t.sourceLimiters.LoadOrStore(source.node, rate.NewLimiter(limiter.Limit(), burstTokens))
		limiter = stored.(*rate.Limiter)
	}
	for ; tokens > 0; tokens -= min(tokens, burstTokens) {
		if err := limiter.WaitN(ctx, int(min(tokens, burstTokens))); err != nil {
			return err
		}
	}
	return source.flow.Acquire(ctx, int(size))
}
