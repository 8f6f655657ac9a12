package poller

import "sync/atomic"

// source is a watched descriptor.
type source struct {
	handler func()
	// eventCount is positive while a thread runs handler.
	eventCount atomic.Int32
	// detachedTask, if handler sets it, runs on the same thread after handler has returned.
	detachedTask func()
	// followUpScore is positive if another event usually follows one of this source
	// within the polling duration. It belongs to the leader.
	followUpScore int
}

// handleEvent runs the handler, or makes the thread that is running it do so again.
func (s *source) handleEvent() {
	if s.eventCount.Add(1) > 1 {
		return
	}
	var task func()
	for count := int32(1); count > 0; count = s.eventCount.Add(-count) {
		if task != nil {
			go task()
		}
		s.handler()
		task = s.takeDetachedTask()
	}
	if task != nil {
		task()
	}
}

func (s *source) takeDetachedTask() (task func()) {
	task, s.detachedTask = s.detachedTask, nil
	return task
}
