// Package poller is the event loop of the data path. It waits for sockets, disk completions and short timers in
// place of Go's network poller, so that an event wakes at most one thread. journal/event-loop.md has the measurements.
//
// One worker at a time, the leader, waits for events, and then runs their handlers and the tasks that those defer.
// If that takes longer than takeoverDelay, another worker becomes the leader, so the loop uses more threads only when it needs them.
// While reads miss the caches at a high rate, assistants wait for the same events and share the tasks.
//
// Invariants:
//   - A handler or task that blocks delays the others by at most maxTakeoverDelay, plus any wait for a free processor.
//   - A handler runs on one thread at a time, and starts again after each later event.
//   - Without recent requests there is no leader, so an idle process has no additional wake-ups.
package poller

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// source is a watched descriptor.
type source struct {
	Runner
	// writable is notified by the leader, so a blocked handler does not delay a writer. It may be nil.
	writable chan struct{}
	// hasHangup is set before the handler runs for the end of the input or an error.
	hasHangup atomic.Bool
	// followUpScore is positive if another event usually follows one of this source soon. It belongs to the leader.
	followUpScore int
	// slowScore rises with each long run. poller.mutex guards it.
	slowScore int
}

type poller struct {
	// sourceEpoll contains the sources. standbyEpoll is in Go's poller, and contains
	// takeoverAlarm, and sourceEpoll while there is no leader.
	sourceEpoll, standbyEpoll int
	takeoverAlarm             lazyAlarm
	runWorkerFunc             func() // runWorker, bound once so that starting it does not allocate.
	// runningSource is the source of the task that has started last, or nil.
	runningSource atomic.Pointer[source]

	mutex   sync.Mutex
	sources map[int32]*source
	leader  *worker
	// idleWorker is the last one that has returned, or nil. An idle process starts a worker for each event.
	idleWorker *worker
	// takeoverTime is zero unless the leader runs tasks.
	takeoverTime time.Duration
	// tasks[nextTask:] have not started. There are none while the leader sleeps.
	tasks      []task
	nextTask   int
	timers     timerQueue
	assistants assistantState
	// meanWait is the leader's recent time between the end of an iteration and the next event. It belongs to the leader.
	meanWait time.Duration
}

// getPoller returns the one poller of the process, which is never closed.
var getPoller = sync.OnceValues(func() (*poller, error) {
	p := &poller{sources: map[int32]*source{}, timers: timerQueue{checkTime: never}, meanWait: maxSleepDuration}
	p.runWorkerFunc = p.runWorker
	if err := p.createDescriptors(); err != nil {
		return nil, err
	}
	standby, err := os.NewFile(uintptr(p.standbyEpoll), "standby epoll").SyscallConn()
	if err != nil {
		return nil, err
	}
	go func() { panic(standby.Read(p.handleStandbyEvent)) }()
	startedPoller.Store(p)
	return p, nil
})

// startedPoller is nil until getPoller has succeeded.
var startedPoller atomic.Pointer[poller]

func (p *poller) createDescriptors() (err error) {
	for _, descriptor := range []*int{&p.sourceEpoll, &p.standbyEpoll} {
		if *descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return os.NewSyscallError("epoll_create1", err)
		}
	}
	if p.takeoverAlarm.alarm, err = newAlarm(p.standbyEpoll); err != nil {
		return err
	}
	if p.timers.alarm, err = newAlarm(p.sourceEpoll); err != nil {
		return err
	}
	return errors.Join(unix.SetNonblock(p.standbyEpoll, true), p.controlStandby(unix.EPOLL_CTL_ADD, unix.EPOLLIN))
}

// Watch runs handler after each new input on descriptor, which must stay open for the life of the process.
func Watch(descriptor int, handler func()) error {
	p, err := getPoller()
	if err != nil {
		return err
	}
	return p.addSource(descriptor, &source{Runner: Runner{Handler: handler}})
}

func (p *poller) addSource(descriptor int, added *source) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.controlSource(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN)
	if err == nil {
		p.sources[int32(descriptor)] = added
	}
	return err
}

// removeSource must precede the close of descriptor. The handler may still run afterwards.
func (p *poller) removeSource(descriptor int) error {
	p.mutex.Lock()
	delete(p.sources, int32(descriptor))
	p.mutex.Unlock()
	return p.controlSource(unix.EPOLL_CTL_DEL, descriptor, 0)
}

func (p *poller) controlSource(operation, descriptor int, events uint32) error {
	return controlEpoll(p.sourceEpoll, operation, descriptor, events|unix.EPOLLRDHUP|unix.EPOLLET)
}

func (p *poller) controlStandby(operation int, events uint32) error {
	return controlEpoll(p.standbyEpoll, operation, p.sourceEpoll, events|unix.EPOLLONESHOT)
}

func controlEpoll(epoll, operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epoll, operation, descriptor, &event))
}

// takeEvents returns a prefix of buffer. It rounds timeout up to milliseconds.
func takeEvents(epoll int, buffer []unix.EpollEvent, timeout time.Duration) []unix.EpollEvent {
	milliseconds := (max(timeout, 0) + time.Millisecond - 1).Milliseconds()
	count, _ := unix.EpollWait(epoll, buffer, int(milliseconds)) // EINTR occurs only while no event is ready.
	return buffer[:max(count, 0)]
}
