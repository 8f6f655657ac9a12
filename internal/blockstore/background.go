package blockstore

import (
	"context"

	"github.com/varve-storage/varve/internal/scheduling"
)

const (
	// requiredWorkFloor is a quarter of the time, for work that puts will otherwise wait for.
	requiredWorkFloor = scheduling.TaskBytesPerSecond / 4
	// Space is low below 1/lowSpaceDivisor of the size of the files.
	lowSpaceDivisor = 4
)

// backgroundTask is a sweep, a compaction, an index write or a scrub.
type backgroundTask struct {
	ctx   context.Context
	yield func() error
}

func (s *Store) runBackgroundTask(ctx context.Context, run func(*engine, *backgroundTask) error) error {
	usage, floor := s.GetUsage(), 0.0
	if usage.AvailableBytes < usage.FileBytes/lowSpaceDivisor {
		floor = requiredWorkFloor
	}
	return s.runTaskWithFloor(ctx, floor, run)
}

func (s *Store) runTaskWithFloor(ctx context.Context, floor float64, run func(*engine, *backgroundTask) error) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer e.release()
	ctx, cancel := e.bindContext(ctx)
	defer cancel()
	return run(e, e.newBackgroundTask(ctx, floor))
}

func (e *engine) newBackgroundTask(ctx context.Context, floor float64) *backgroundTask {
	flow := e.config.Scheduler.NewFlow(scheduling.ClassMaintenance)
	flow.SetFloor(floor)
	return &backgroundTask{ctx: ctx, yield: flow.StartTask(ctx).Yield}
}
