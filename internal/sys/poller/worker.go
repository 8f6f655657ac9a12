package poller

import (
	"time"
	_ "unsafe" // For go:linkname.

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/notify"
)

const (
	// maxSleepDuration is below the 10 ms after which the runtime's sysmon thread would retake the leader's
	// processor. While a processor stays in a system call, sysmon backs off to its longest period.
	// Otherwise it would sleep between requests, and each would wake it to poll every 20 µs.
	maxSleepDuration = 8 * time.Millisecond
	maxEventCount    = 64
	// yieldInterval separates the yields of a leader that expects an event. After one, a ready goroutine takes the leader's thread.
	yieldInterval = maxSleepDuration / 2
	// wakeUpLatency is the typical part of a blocking wait that polling would save.
	wakeUpLatency = 100 * time.Microsecond
	// An event follows another soon if it does within minFollowUpDelay, or the polling duration, and wakeUpLatency.
	minFollowUpDelay = 500 * time.Microsecond
	// maxFollowUpScore bounds the magnitude of source.followUpScore.
	maxFollowUpScore = 4
)

// worker is a goroutine that alternately waits for events and runs tasks.
type worker struct {
	*poller
	// lastSource is the source of the previous event, or nil after a timeout.
	lastSource  *source
	yieldTime   time.Duration
	eventBuffer [maxEventCount]unix.EpollEvent
}

// yieldProcessor runs the goroutines that are ready on this processor, which would otherwise wait for another thread to take
// them, and starts a new time slice. runtime.Gosched does that too, but always wakes a thread. Go keeps this symbol for gVisor.
//
//go:linkname yieldProcessor runtime.goyield
func yieldProcessor()

// yieldCore belongs in each polling loop, because the kernel may have queued a woken thread on this core, even if others are idle.
func yieldCore() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// runWorker returns when it finds another leader, or when the process is idle.
func (p *poller) runWorker() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w := p.idleWorker
	if w == nil {
		w = &worker{poller: p}
	}
	p.idleWorker, w.lastSource, w.yieldTime = nil, nil, readMonotonic()
	defer func() { p.idleWorker = w }()
	for p.acquireLeadershipLocked(w) {
		isActive := hasRecentRequest()
		w.collectTasksLocked(isActive && !p.hasTaskLocked())
		if !isActive && !p.hasTaskLocked() {
			p.removeLeaderLocked()
			p.takeoverAlarm.cancelExpiry(readMonotonic())
			return
		}
		if w.hasTaskLocked() && isParallel() {
			w.runParallelIterationLocked()
		} else {
			w.runIterationLocked()
		}
	}
}

// runIterationLocked returns when no task is left. The worker may have lost the leadership by then.
func (w *worker) runIterationLocked() {
	expectsEvent := w.lastSource != nil && w.lastSource.followUpScore > 0
	w.takeoverTime, w.timers.checkTime = readMonotonic()+takeoverDelay, 0
	for hasTask := true; hasTask; hasTask = w.hasTaskLocked() {
		w.runTasksLocked()
		if now := readMonotonic(); !expectsEvent || now-w.yieldTime >= yieldInterval {
			w.yieldLocked(now)
		}
	}
	if w.leader != w {
		return
	}
	if w.takeoverTime = 0; expectsEvent { // Nothing waits for this system call.
		w.takeoverAlarm.requireExpiry(readMonotonic(), maxTakeoverDelay/2, maxTakeoverDelay)
	} else {
		w.takeoverAlarm.cancelExpiry(readMonotonic())
	}
}

func (w *worker) yieldLocked(now time.Duration) {
	if w.yieldTime = now; w.leader == w { // The ready goroutine may run for long.
		w.takeoverAlarm.requireExpiry(now, 0, maxTakeoverDelay)
	}
	w.mutex.Unlock()
	yieldProcessor()
	w.mutex.Lock()
}

// collectTasksLocked queues the handlers of new events, and then the expired timers, so that a reply that has
// arrived precedes its timeout. It releases the mutex while it waits.
func (w *worker) collectTasksLocked(mayWait bool) {
	var deadline time.Duration
	if mayWait {
		deadline = min(w.yieldTime+maxSleepDuration, w.timers.getFirstDeadline())
	}
	w.timers.checkTime = deadline
	w.mutex.Unlock()
	events := w.waitForEvents(busyPolling.Load(), deadline)
	w.mutex.Lock()
	w.addTasksLocked(events)
}

func (w *worker) addTasksLocked(events []unix.EpollEvent) {
	w.lastSource = nil
	for _, event := range events {
		if ready := w.sources[event.Fd]; ready != nil {
			w.addEventLocked(ready, event.Events)
		}
	}
	w.tasks = w.timers.appendExpired(w.tasks, readMonotonic())
}

func (w *worker) addEventLocked(ready *source, events uint32) {
	w.lastSource = ready
	if events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0 {
		ready.hasHangup.Store(true)
	}
	if events != unix.EPOLLIN {
		notify.Send(ready.writable)
	}
	mustRun := ready.AddEvent()
	if mustRun {
		w.tasks = append(w.tasks, task{source: ready})
	}
}

// waitForEvents returns none if deadline passes first.
func (w *worker) waitForEvents(policy *busyPollPolicy, deadline time.Duration) (events []unix.EpollEvent) {
	if deadline == 0 {
		return takeEvents(w.sourceEpoll, w.eventBuffer[:], 0)
	}
	start, previous := readMonotonic(), w.lastSource
	duration := policy.getDuration(start, w.meanWait)
	if w.assistants.isActive.Load() {
		w.assistants.pollDuration.Store(int64(policy.getDuration(start, 0)))
	}
	for previous != nil && previous.followUpScore > 0 && len(events) == 0 && readMonotonic() < min(start+duration, deadline) {
		if events = takeEvents(w.sourceEpoll, w.eventBuffer[:], 0); len(events) == 0 {
			yieldCore()
		}
	}
	if len(events) == 0 {
		events = takeEvents(w.sourceEpoll, w.eventBuffer[:], deadline-readMonotonic())
	}
	wait := readMonotonic() - start
	w.meanWait += (min(wait, maxSleepDuration) - w.meanWait) / meanWaitDivisor
	switch {
	case previous == nil:
	case len(events) > 0 && wait < max(duration, minFollowUpDelay)+wakeUpLatency:
		previous.followUpScore = min(previous.followUpScore+1, maxFollowUpScore)
	default:
		previous.followUpScore = max(previous.followUpScore-1, -maxFollowUpScore)
	}
	return events
}
