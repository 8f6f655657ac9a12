package blockstore

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// requiredWorkFloor is a quarter of the time, for work that puts will otherwise wait for.
	requiredWorkFloor = scheduling.TaskBytesPerSecond / 4
	// Space is low below 1/lowSpaceDivisor of the size of the files.
	lowSpaceDivisor = 4
	// collectionTimePerPut is twice the measured time of sweeps and compactions per stored block, when all blocks expire.
	collectionTimePerPut = 80 * time.Microsecond
)

// backgroundTask is a sweep, a compaction, an index write or a scrub.
type backgroundTask struct {
	ctx   context.Context
	yield func() error
}

// runBackgroundTask runs work that frees space. Its floor lets it keep up with the puts since its start.
func (s *Store) runBackgroundTask(ctx context.Context, run func(*engine, *backgroundTask) error) error {
	usage, minFloor := s.GetUsage(), 0.0
	if usage.AvailableBytes < usage.FileBytes/lowSpaceDivisor {
		minFloor = requiredWorkFloor
	}
	startTime, startCount := time.Now(), s.putBlockCount.Load()
	return s.runTaskWithFloor(ctx, func() float64 {
		owedTime := time.Duration(s.putBlockCount.Load()-startCount) * collectionTimePerPut
		return max(minFloor, scheduling.TaskBytesPerSecond*owedTime.Seconds()/max(time.Since(startTime).Seconds(), 1))
	}, run)
}

func getRequiredWorkFloor() float64 { return requiredWorkFloor }

func (s *Store) runTaskWithFloor(ctx context.Context, getFloor func() float64, run func(*engine, *backgroundTask) error) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer e.release()
	ctx, cancel := e.bindContext(ctx)
	defer cancel()
	return run(e, e.newBackgroundTask(ctx, getFloor))
}

func (l *lifecycle) newBackgroundTask(ctx context.Context, getFloor func() float64) *backgroundTask {
	flow := l.config.Scheduler.NewFlow(scheduling.ClassMaintenance)
	task := flow.StartTask(ctx)
	return &backgroundTask{ctx: ctx, yield: func() error {
		flow.SetFloor(getFloor())
		return task.Yield()
	}}
}

// runOnSignal runs a background task after each signal, until the engine stops.
func (l *lifecycle) runOnSignal(signal <-chan struct{}, name string, run func(*backgroundTask) error) {
	for {
		select {
		case <-l.lifetime.Done():
			return
		case <-signal:
		}
		if err := run(l.newBackgroundTask(l.lifetime, getRequiredWorkFloor)); err != nil && l.lifetime.Err() == nil {
			l.config.Logger.Warn("background task failed", "task", name, "error", err)
		}
	}
}
