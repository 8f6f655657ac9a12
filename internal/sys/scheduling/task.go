package scheduling

import (
	"context"
	"time"
)

const (
	// TaskBytesPerSecond is the charge for a Task that runs all the time.
	TaskBytesPerSecond = 128 << 20
	// A Task is charged once it has run for minTaskStep. A step above maxTaskStep has mostly waited, and counts as that long.
	minTaskStep = 300 * time.Microsecond
	maxTaskStep = 10 * time.Millisecond
)

// Task charges a flow for the running time of a loop whose steps have no size in bytes. It is not safe for concurrent use.
type Task struct {
	ctx       context.Context
	flow      *Flow
	stepStart time.Time
}

// StartTask returns a task that runs until ctx ends.
func (f *Flow) StartTask(ctx context.Context) *Task {
	return &Task{ctx: ctx, flow: f, stepStart: time.Now()}
}

// Yield is called between steps. It returns an error when the task must stop.
func (t *Task) Yield() error {
	if elapsed := time.Since(t.stepStart); elapsed >= minTaskStep {
		_ = t.flow.Acquire(t.ctx, int(min(elapsed, maxTaskStep).Seconds()*TaskBytesPerSecond)) // It fails only with the cause of ctx.
		YieldCore()
		t.stepStart = time.Now()
	}
	return context.Cause(t.ctx)
}
