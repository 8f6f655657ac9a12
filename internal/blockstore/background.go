package blockstore

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/scheduling"
)

const (
	// Within idleTimeout of a foreground request, background work runs for one step or backgroundTimeSlice,
	// and then sleeps a multiple of that time, up to maxBackgroundSleep.
	backgroundTimeSlice = 300 * time.Microsecond
	maxBackgroundSleep  = 100 * time.Millisecond
	idleTimeout         = 200 * time.Millisecond
	// backgroundSleepRatio is the multiple for work that must keep up with the writes.
	backgroundSleepRatio = 3
	// scrubSleepRatio is the multiple for a scrub, which has a week.
	scrubSleepRatio = 15
)

// backgroundTask paces a sweep, a compaction, an index write or a scrub. On an idle node it never sleeps.
type backgroundTask struct {
	ctx        context.Context
	node       *scheduling.IdleDetector
	sleepRatio int
	sliceStart time.Time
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
	node := scheduling.NewIdleDetector(e.config.CountNodeRequests, idleTimeout)
	return &backgroundTask{ctx: ctx, node: node, sleepRatio: backgroundSleepRatio, sliceStart: time.Now()}
}

// yield is called between steps. It returns an error when the task must stop.
func (t *backgroundTask) yield() error {
	if elapsed := time.Since(t.sliceStart); elapsed >= backgroundTimeSlice {
		if !t.node.IsIdle() {
			time.Sleep(min(elapsed*time.Duration(t.sleepRatio), maxBackgroundSleep))
		}
		t.sliceStart = time.Now()
	}
	return context.Cause(t.ctx)
}
