package poller

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// assistantCount workers wait for events beside the leader while misses are frequent. More gain little. See journal/read-assistants.md.
	assistantCount = 3
	// maxAssistantSleep is the longest time for which a blocked assistant delays the tasks that it has deferred.
	maxAssistantSleep = time.Millisecond
	// maxAssistantPollDuration is about two wake-ups.
	maxAssistantPollDuration = 100 * time.Microsecond
)

type assistantState struct {
	// isActive changes only under poller.mutex, which also guards runningCount, the number of assistants that run tasks.
	isActive     atomic.Bool
	runningCount int
	// pollDuration is what busyPollPolicy, which belongs to the leader, permits under load.
	pollDuration atomic.Int64
	// hasNewTask ends the polling of one assistant.
	hasNewTask atomic.Bool
}

func (s *assistantState) acceptsTasks() bool { return s.runningCount > 0 && s.isActive.Load() }

// NoteMisses reports the blocks of a small read that need a disk or another node.
func NoteMisses(blockCount int) {
	p, rates := startedPoller.Load(), loopWork.Load()
	if p == nil || rates == nil {
		return
	}
	now := readMonotonic()
	if rates.misses.addWork(now, blockCount); rates.misses.isHigh(now) && !p.assistants.isActive.Load() {
		p.startAssistants(&rates.misses)
	}
}

func (p *poller) startAssistants(rate *workRate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wasActive := p.assistants.isActive.Swap(true); !wasActive {
		go p.superviseAssistants(rate)
	}
}

// superviseAssistants ends as a worker, so that a leader runs the tasks that blocked assistants have left.
func (p *poller) superviseAssistants(rate *workRate) {
	isStopped := new(atomic.Bool)
	for range assistantCount {
		go (&worker{poller: p}).runAssistant(isStopped)
	}
	for rate.isHigh(readMonotonic()) {
		time.Sleep(parallelWindow)
	}
	isStopped.Store(true)
	p.mutex.Lock()
	p.assistants.isActive.Store(false)
	p.mutex.Unlock()
	p.runWorker()
}

// waitForEventOrTask takes one event at a time, so that epoll passes the next one to another thread.
func (w *worker) waitForEventOrTask() []unix.EpollEvent {
	duration := min(time.Duration(w.assistants.pollDuration.Load()), maxAssistantPollDuration)
	for end := readMonotonic() + duration; readMonotonic() < end; yieldCore() {
		if events := takeEvents(w.sourceEpoll, w.eventBuffer[:1], 0); len(events) > 0 || w.assistants.hasNewTask.CompareAndSwap(true, false) {
			return events
		}
	}
	return takeEvents(w.sourceEpoll, w.eventBuffer[:1], maxAssistantSleep)
}

func (w *worker) runAssistant(isStopped *atomic.Bool) {
	for !isStopped.Load() {
		events := w.waitForEventOrTask()
		w.mutex.Lock()
		w.addTasksLocked(events)
		w.assistants.runningCount++
		w.runTasksLocked()
		w.assistants.runningCount--
		w.mutex.Unlock()
		yieldProcessor()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timers.setCheckTime(never) // This worker may have taken the event that was to wake the leader.
}
