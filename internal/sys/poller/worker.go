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
	// wakeUpLatency is the typical part of a blocking wait that polling would save.
	wakeUpLatency = 100 * time.Microsecond
	// maxFollowUpScore bounds the magnitude of source.followUpScore.
	maxFollowUpScore = 4
)

// worker is a goroutine that alternately waits for events and runs tasks.
type worker struct {
	*poller
	// lastSource is the source of the previous event, or nil after a timeout.
	lastSource  *source
	eventBuffer [maxEventCount]unix.EpollEvent
}

// yieldProcessor runs the goroutines that are ready on this processor, which would otherwise wait for another thread to take
// them, and starts a new time slice. runtime.Gosched does that too, but always wakes a thread. Go keeps this symbol for gVisor.
//
//go:linkname yieldProcessor runtime.goyield
func yieldProcessor()

// runWorker returns when it finds another leader, or when the process is idle.
func (p *poller) runWorker() {
	w := &worker{poller: p}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.acquireLeadershipLocked(w) {
		isActive := hasRecentRequest()
		w.collectTasksLocked(isActive && !p.hasTaskLocked())
		if !isActive && !p.hasTaskLocked() {
			p.removeLeaderLocked()
			return
		}
		if w.hasTaskLocked() && IsParallel() {
			w.runParallelIterationLocked()
		} else {
			w.runIterationLocked()
		}
	}
}

// runIterationLocked returns when no task is left. The worker may have lost the leadership by then.
func (w *worker) runIterationLocked() {
	w.takeoverTime, w.timers.checkTime = readMonotonic()+takeoverDelay, 0
	w.takeoverAlarm.setDelay(takeoverDelay)
	for hasTask := true; hasTask; hasTask = w.hasTaskLocked() {
		w.runTasksLocked()
		w.mutex.Unlock()
		yieldProcessor()
		w.mutex.Lock()
	}
	if w.leader == w {
		w.takeoverTime = 0
		w.takeoverAlarm.cancelExpiry()
	}
}

// collectTasksLocked queues the handlers of new events, and then the expired timers, so that a reply that has
// arrived precedes its timeout. It releases the mutex while it waits.
func (w *worker) collectTasksLocked(mayWait bool) {
	var deadline time.Duration
	if mayWait {
		deadline = min(readMonotonic()+maxSleepDuration, w.timers.getFirstDeadline())
	}
	w.timers.checkTime = deadline
	w.mutex.Unlock()
	events := w.waitForEvents(busyPolling.Load(), deadline)
	w.mutex.Lock()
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
	start, previous := readMonotonic(), w.lastSource
	duration := policy.getDuration(start)
	if previous == nil || duration == 0 || deadline == 0 {
		return takeEvents(w.sourceEpoll, w.eventBuffer[:], deadline-start)
	}
	for previous.followUpScore > 0 && len(events) == 0 && readMonotonic() < min(start+duration, deadline) {
		if events = takeEvents(w.sourceEpoll, w.eventBuffer[:], 0); len(events) == 0 {
			// The kernel may have queued a woken thread on this core, even if others are idle.
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
	if len(events) == 0 {
		events = takeEvents(w.sourceEpoll, w.eventBuffer[:], deadline-readMonotonic())
	}
	if len(events) > 0 && readMonotonic()-start < duration+wakeUpLatency {
		previous.followUpScore = min(previous.followUpScore+1, maxFollowUpScore)
	} else {
		previous.followUpScore = max(previous.followUpScore-1, -maxFollowUpScore)
	}
	return events
}
