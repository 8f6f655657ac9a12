package blockstore

import (
	"context"
	"time"
)

const (
	// Within idleTimeout of a foreground request, background work runs for backgroundTimeSlice and then
	// sleeps backgroundSleepRatio times as long as it ran, up to maxBackgroundSleep.
	backgroundTimeSlice  = 2 * time.Millisecond
	backgroundSleepRatio = 3
	maxBackgroundSleep   = 100 * time.Millisecond
	idleTimeout          = 200 * time.Millisecond
)

// backgroundTask paces a sweep, a compaction or a scrub. On an idle store it never sleeps.
type backgroundTask struct {
	ctx           context.Context
	engine        *engine
	sliceStart    time.Time
	requestCount  uint64
	lastRequestAt time.Time
}

func (s *Store) runBackgroundTask(ctx context.Context, run func(*engine, *backgroundTask) error) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer e.release()
	ctx, cancel := e.bindContext(ctx)
	defer cancel()
	return run(e, e.newBackgroundTask(ctx))
}

func (e *engine) newBackgroundTask(ctx context.Context) *backgroundTask {
	return &backgroundTask{ctx: ctx, engine: e, sliceStart: time.Now(), requestCount: e.countRequests()}
}

func (e *engine) countRequests() uint64 {
	if e.config.CountNodeRequests == nil {
		return e.foregroundCallCount.Load()
	}
	return e.foregroundCallCount.Load() + e.config.CountNodeRequests()
}

// yield is called between steps. It returns an error when the task must stop.
func (t *backgroundTask) yield() error {
	if elapsed := time.Since(t.sliceStart); elapsed >= backgroundTimeSlice {
		if count := t.engine.countRequests(); count != t.requestCount {
			t.requestCount, t.lastRequestAt = count, time.Now()
		}
		if time.Since(t.lastRequestAt) < idleTimeout {
			time.Sleep(min(elapsed*backgroundSleepRatio, maxBackgroundSleep))
		}
		t.sliceStart = time.Now()
	}
	return context.Cause(t.ctx)
}
