package poller

import (
	"time"

	"golang.org/x/sys/unix"
)

// takeoverDelay is how long the leader may run tasks before it loses its role.
const takeoverDelay = 500 * time.Microsecond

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
	if p.takeoverTime != 0 && readMonotonic() >= p.takeoverTime {
		p.removeLeaderLocked()
		needsWorker = p.hasTaskLocked()
	}
	if needsWorker && p.leader == nil {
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
