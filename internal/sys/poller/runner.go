package poller

import "sync/atomic"

// Runner runs a handler on one goroutine at a time, at least once after each event.
type Runner struct {
	Handler func()
	// eventCount is positive from the AddEvent that returns true until the last return of Handler.
	eventCount atomic.Int32
}

// AddEvent reports whether the caller must arrange a call of Run. Otherwise the current one repeats Handler.
func (r *Runner) AddEvent() (mustRun bool) { return r.eventCount.Add(1) == 1 }

// Run calls Handler until no event is left.
func (r *Runner) Run() {
	for count := r.eventCount.Load(); count > 0; count = r.eventCount.Add(-count) {
		r.Handler()
	}
}
