// Package poller waits for the sockets and disk completions of the data path in place of Go's
// network poller, so that an event wakes at most one thread. journal/poller.md has the measurements.
//
// One worker at a time, the leader, waits for an event. It gives up that role and then runs the
// event's handler itself. An event that arrives while there is no leader starts another worker.
//
// Invariants:
//   - A handler that blocks delays no other handler.
//   - A handler runs on one thread at a time, and starts again after each later event.
//   - Without recent requests there is no leader, so an idle process has no additional wake-ups.
package poller

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/notify"
)

// source is a watched descriptor.
type source struct {
	Runner
	// writable is notified by the leader, so a blocked handler does not delay a writer. It may be nil.
	writable chan struct{}
	// followUpScore is positive if another event usually follows one of this source
	// within the polling duration. It belongs to the leader.
	followUpScore int
}

type poller struct {
	// sourceEpoll contains the sources. standbyEpoll contains sourceEpoll while there is no leader,
	// and is in Go's poller.
	sourceEpoll, standbyEpoll int
	sources                   sync.Map // From descriptor to *source.
	leaderMutex               sync.Mutex
	runWorkerFunc             func() // runWorker, bound once so that starting it does not allocate.
}

// getPoller returns the one poller of the process, which is never closed.
var getPoller = sync.OnceValues(func() (p *poller, err error) {
	p = new(poller)
	p.runWorkerFunc = p.runWorker
	for _, descriptor := range []*int{&p.sourceEpoll, &p.standbyEpoll} {
		if *descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return nil, os.NewSyscallError("epoll_create1", err)
		}
	}
	err = errors.Join(unix.SetNonblock(p.standbyEpoll, true), p.controlStandby(unix.EPOLL_CTL_ADD, unix.EPOLLIN))
	if err != nil {
		return nil, err
	}
	standby, err := os.NewFile(uintptr(p.standbyEpoll), "standby epoll").SyscallConn()
	if err != nil {
		return nil, err
	}
	go func() { panic(standby.Read(p.startWorker)) }()
	return p, nil
})

// Watch runs handler after each new input on descriptor, which must stay open for the life of the process.
func Watch(descriptor int, handler func()) error {
	p, err := getPoller()
	if err != nil {
		return err
	}
	return p.addSource(descriptor, &source{Runner: Runner{Handler: handler}})
}

func (p *poller) addSource(descriptor int, added *source) error {
	p.sources.Store(int32(descriptor), added)
	err := p.controlSource(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN)
	if err != nil {
		p.sources.Delete(int32(descriptor))
	}
	return err
}

func (p *poller) controlSource(operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.sourceEpoll, operation, descriptor, &event))
}

// removeSource must precede the close of descriptor. The handler may still run afterwards.
func (p *poller) removeSource(descriptor int) error {
	p.sources.Delete(int32(descriptor))
	return p.controlSource(unix.EPOLL_CTL_DEL, descriptor, 0)
}

func (p *poller) controlStandby(operation int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLONESHOT}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.standbyEpoll, operation, p.sourceEpoll, &event))
}

// startWorker returns false, which makes Go's poller wait for the next edge.
func (p *poller) startWorker(uintptr) bool {
	if _, hasEvent := takeEvent(p.standbyEpoll, 0); hasEvent {
		go p.runWorkerFunc()
	}
	return false
}

func (p *poller) acquireLeadership() bool {
	if !p.leaderMutex.TryLock() {
		return false
	}
	_ = p.controlStandby(unix.EPOLL_CTL_MOD, 0) // A modification allocates nothing, so it does not fail.
	return true
}

// releaseLeadership unlocks first. Otherwise a worker could consume the one-shot standby and then find the lock held.
func (p *poller) releaseLeadership() {
	p.leaderMutex.Unlock()
	_ = p.controlStandby(unix.EPOLL_CTL_MOD, unix.EPOLLIN)
}

// takeSource returns nil after a timeout, a signal, or an event of a removed source.
func (p *poller) takeSource(timeout time.Duration) (ready *source) {
	if event, hasEvent := takeEvent(p.sourceEpoll, timeout); hasEvent {
		registered, _ := p.sources.Load(event.Fd)
		if ready, _ = registered.(*source); ready != nil && event.Events != unix.EPOLLIN {
			notify.Send(ready.writable)
		}
	}
	return ready
}

// takeEvent rounds timeout up to milliseconds.
func takeEvent(epoll int, timeout time.Duration) (event unix.EpollEvent, hasEvent bool) {
	var events [1]unix.EpollEvent
	milliseconds := (max(timeout, 0) + time.Millisecond - 1).Milliseconds()
	count, _ := unix.EpollWait(epoll, events[:], int(milliseconds)) // EINTR occurs only while no event is ready.
	return events[0], count > 0
}
