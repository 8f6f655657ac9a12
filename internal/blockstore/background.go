package blockstore

import (
	"context"
	"time"
)

const (
	// Beside gets and puts, background work runs for backgroundTimeSlice and then
	// sleeps backgroundSleepRatio times as long as it ran, up to maxBackgroundSleep.
	backgroundTimeSlice  = 2 * time.Millisecond
	backgroundSleepRatio = 2
	maxBackgroundSleep   = 100 * time.Millisecond
)

// backgroundTask paces a sweep, a compaction or a scrub. On an idle store it never sleeps.
type backgroundTask struct {
	ctx                 context.Context
	engine              *engine
	sliceStart          time.Time
	foregroundCallCount uint64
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
	return &backgroundTask{ctx: ctx, engine: e, sliceStart: time.Now(), foregroundCallCount: e.foregroundCallCount.Load()}
}

// yield is called between steps. It returns an error when the task must stop.
func (t *backgroundTask) yield() error {
	if elapsed := time.Since(t.sliceStart); elapsed >= backgroundTimeSlice {
		if count := t.engine.foregroundCallCount.Load(); count != t.foregroundCallCount {
			t.foregroundCallCount = count
			time.Sleep(min(elapsed*backgroundSleepRatio, maxBackgroundSleep))
		}
		t.sliceStart = time.Now()
	}
	return context.Cause(t.ctx)
}
