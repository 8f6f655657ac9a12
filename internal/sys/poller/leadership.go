package poller

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// takeoverDelay is how long the leader may run tasks before it loses its role.
	takeoverDelay = 500 * time.Microsecond
	// maxTakeoverDelay applies instead to a single task that is rarely slow. One setting of the alarm then serves many iterations.
	maxTakeoverDelay = 2 * time.Millisecond
	// A run of takeoverDelay or more adds slowRunPenalty to source.slowScore, and any other subtracts 1.
	// A source is slow above slowRunPenalty, so that one preemption does not suffice.
	slowRunPenalty = 16
	maxSlowScore   = 4 * slowRunPenalty
)

// LeaveLoop makes another worker the leader at once. A handler calls it before it blocks or computes for long.
// A call from any other goroutine costs at most a needless change of the leader. It has no effect
// before EnableTimers, because a worker that starts in simulated time would stop that.
func LeaveLoop() {
	if p := timerPoller.Load(); p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.takeoverTime != 0 {
			p.replaceLeaderLocked()
		}
	}
}

func (p *poller) replaceLeaderLocked() {
	p.removeLeaderLocked()
	go p.runWorkerFunc()
}

// limitTaskLocked bounds the time for which next can delay the other tasks and events.
func (w *worker) limitTaskLocked(next task, now time.Duration) {
	switch {
	case w.leader != w:
		w.requireLeaderForTasksLocked()
	case now >= w.takeoverTime:
		w.replaceLeaderLocked()
	case next.source != nil && next.source.slowScore > slowRunPenalty:
		w.takeoverAlarm.requireExpiry(now, 0, w.takeoverTime-now)
	default:
		w.takeoverAlarm.requireExpiry(now, w.takeoverTime-now, maxTakeoverDelay)
	}
}

// requireLeaderForTasksLocked makes takeoverAlarm start a worker for the queued tasks, because all assistants may block.
func (p *poller) requireLeaderForTasksLocked() {
	if p.leader == nil && p.hasTaskLocked() && p.assistants.isActive.Load() {
		p.takeoverAlarm.requireExpiry(readMonotonic(), 0, maxTakeoverDelay)
	}
}

func (s *source) recordRun(duration time.Duration) {
	if duration >= takeoverDelay {
		s.slowScore = min(s.slowScore+slowRunPenalty, maxSlowScore)
	} else {
		s.slowScore = max(s.slowScore-1, 0)
	}
}

// handleStandbyEvent runs when takeoverAlarm expires, or an event arrives while there
// is no leader. It returns false, which makes Go's poller wait for the next edge.
func (p *poller) handleStandbyEvent(uintptr) bool {
	var buffer [2]unix.EpollEvent
	needsWorker := false
	for _, event := range takeEvents(p.standbyEpoll, buffer[:], 0) {
		needsWorker = needsWorker || int(event.Fd) == p.sourceEpoll
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch now := readMonotonic(); {
	case p.takeoverTime == 0:
	case now >= p.takeoverTime:
		p.removeLeaderLocked()
	default: // The alarm was set for an earlier iteration.
		p.takeoverAlarm.requireExpiry(now, 0, maxTakeoverDelay)
	}
	if (needsWorker || p.hasTaskLocked()) && p.leader == nil {
		go p.runWorkerFunc()
	}
	return false
}

// acquireLeadershipLocked reports whether w is the leader.
func (p *poller) acquireLeadershipLocked(w *worker) bool {
	if p.leader == nil {
		p.leader = w
		_ = p.controlStandby(unix.EPOLL_CTL_MOD, 0) // A modification allocates nothing, so it does not fail.
	}
	return p.leader == w
}

// removeLeaderLocked makes the next event or timer start a worker.
func (p *poller) removeLeaderLocked() {
	p.leader, p.takeoverTime = nil, 0
	p.timers.setCheckTime(never)
	_ = p.controlStandby(unix.EPOLL_CTL_MOD, unix.EPOLLIN)
}
