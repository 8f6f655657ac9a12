package poller

import "sync/atomic"

// Runner runs a handler on one goroutine at a time, at least once after each event.
type Runner struct {
	Handler func()
	// eventCount is positive from the AddEvent that returns true until the last return of Handler.
	eventCount   atomic.Int32
	detachedTask func()
}

// AddEvent reports whether the caller must arrange a call of Run. Otherwise the current one repeats Handler.
func (r *Runner) AddEvent() (mustRun bool) { return r.eventCount.Add(1) == 1 }

// Run calls Handler until no event is left, and then the detached task, which does not delay the next Run.
func (r *Runner) Run() {
	var task func()
	for count := int32(1); count > 0; count = r.eventCount.Add(-count) {
		if task != nil {
			go task()
		}
		r.Handler()
		task, r.detachedTask = r.detachedTask, nil
	}
	if task != nil {
		task()
	}
}

// RunDetached is `go task()` for Handler. If no event is left when Handler returns, task runs on the same thread, without
// a wake-up. A pending task starts at once, so a Handler that is about to block passes nil.
func (r *Runner) RunDetached(task func()) {
	if r.detachedTask != nil {
		go r.detachedTask()
	}
	r.detachedTask = task
}
