// Package poller reads sockets on threads that block in epoll_wait, so that a message wakes one
// thread and bypasses Go's scheduler. journal/write-latency.md says why the product does not use it.
//
// Invariants:
//   - A connection's reader is a coroutine that runs on at most one thread at a time.
//   - Some thread always waits for events, so a reader that blocks delays no other.
package poller

import (
	"errors"
	"io"
	"iter"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const maxIdleThreadCount = 6

// Poller resumes the readers of its connections. It lasts until the process ends.
type Poller struct {
	descriptor      int
	readers         sync.Map // From socket descriptor to *reader.
	idleThreadCount atomic.Int32
}

// New returns a poller with one waiting thread.
func New() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &Poller{descriptor: descriptor}
	p.startThread()
	return p, nil
}

// Serve runs receive on the poller's threads, and returns when it ends. socket must be non-blocking.
func (p *Poller) Serve(socket int, receive func(io.Reader)) error {
	r := &reader{socket: socket, done: make(chan struct{})}
	var stop func()
	r.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		r.yield = yield
		receive(r)
	})
	defer stop()
	r.eventCount.Store(1)
	p.readers.Store(socket, r)
	defer p.readers.Delete(socket)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(socket)}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, socket, &event); err != nil {
		return err
	}
	r.handleEvents()
	<-r.done
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, socket, nil)
}

func (p *Poller) startThread() {
	p.idleThreadCount.Add(1)
	go p.runThread()
}

func (p *Poller) runThread() {
	var events [1]unix.EpollEvent
	for {
		if _, err := unix.EpollWait(p.descriptor, events[:], -1); err != nil {
			continue // EINTR is the only error for a valid descriptor.
		}
		registered, exists := p.readers.Load(int(events[0].Fd))
		if !exists || registered.(*reader).eventCount.Add(1) > 1 {
			continue
		}
		if p.idleThreadCount.Add(-1) == 0 {
			p.startThread()
		}
		registered.(*reader).handleEvents()
		if p.idleThreadCount.Add(1) > maxIdleThreadCount {
			p.idleThreadCount.Add(-1)
			return
		}
	}
}

type reader struct {
	socket int
	// eventCount is positive while a thread owns the coroutine.
	eventCount atomic.Int32
	resume     func() (struct{}, bool)
	yield      func(struct{}) bool
	done       chan struct{}
}

func (r *reader) handleEvents() {
	for count := r.eventCount.Load(); count > 0; count = r.eventCount.Add(-count) {
		if _, isRunning := r.resume(); !isRunning {
			close(r.done)
			return
		}
	}
}

func (r *reader) Read(buffer []byte) (int, error) {
	for {
		switch length, err := unix.Read(r.socket, buffer); {
		case errors.Is(err, unix.EAGAIN):
			r.yield(struct{}{})
		case err != nil:
			return 0, err
		case length == 0:
			return 0, io.EOF
		default:
			return length, nil
		}
	}
}
