package poller

import "slices"

// task is a run of the handler of source, or else of function.
type task struct {
	source   *source
	function func()
}

// Defer makes the leader run function after the handlers and tasks that are ready, so that the work of several
// events can share one system call, and no thread wakes. It fails unless the leader or an assistant is running tasks.
// Any goroutine may call it. function should not block, and may run concurrently with any other task.
func Defer(function func()) (isDeferred bool) {
	p := startedPoller.Load()
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isDeferred = p.takeoverTime != 0 || p.assistants.acceptsTasks(); isDeferred {
		p.tasks = append(p.tasks, task{function: function})
		p.assistants.hasNewTask.Store(true)
		p.requireLeaderForTasksLocked()
	}
	return isDeferred
}

// StartTask is Defer, or else `go function()`.
func StartTask(function func()) {
	isDeferred := Defer(function)
	if !isDeferred {
		go function()
	}
}

func (p *poller) hasTaskLocked() bool { return p.nextTask < len(p.tasks) }

// runTasksLocked releases the mutex during each task.
func (w *worker) runTasksLocked() {
	for w.hasTaskLocked() {
		next, startTime := w.takeTaskLocked(), readMonotonic()
		w.limitTaskLocked(next, startTime)
		w.mutex.Unlock()
		w.runningSource.Store(next.source)
		if next.source != nil {
			next.source.Run()
		} else {
			next.function()
		}
		if w.mutex.Lock(); next.source != nil {
			next.source.recordRun(readMonotonic() - startTime)
		}
	}
}

func (p *poller) takeTaskLocked() task {
	taken := p.tasks[p.nextTask]
	p.nextTask++
	if 2*p.nextTask >= len(p.tasks) {
		p.tasks, p.nextTask = slices.Delete(p.tasks, 0, p.nextTask), 0
	}
	return taken
}
