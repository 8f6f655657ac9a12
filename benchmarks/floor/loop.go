package main

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxWriteCount = 4
	// Constants of linux/aio_abi.h.
	operationWrite       = 1
	flagResultDescriptor = 1
)

// controlBlock is struct iocb. The prototype shares no I/O code with the product, so that a change there cannot move the floor.
type controlBlock struct {
	slot, _                 uint32
	_, operationFlags       uint32
	code, _                 uint16
	descriptor              uint32
	address                 unsafe.Pointer
	length                  int64
	offset, _               int64
	flags, resultDescriptor uint32
}

// eventLoop runs sockets and synced writes on one thread, with epoll and Linux AIO. Its system calls bypass Go's scheduler.
type eventLoop struct {
	epoll, eventDescriptor int
	contextID              uintptr
	// pollDuration is how long it polls before it sleeps.
	pollDuration time.Duration
	connections  map[int32]*connection
	controls     [maxWriteCount]controlBlock
	callbacks    [maxWriteCount]func()
	nextSlot     uint32
	queued       []*controlBlock
	events       [peerCount + 2]unix.EpollEvent
}

func newEventLoop(pollDuration time.Duration) (l *eventLoop, err error) {
	l = &eventLoop{pollDuration: pollDuration, connections: map[int32]*connection{}}
	if l.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if l.eventDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return nil, err
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxWriteCount, uintptr(unsafe.Pointer(&l.contextID)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	return l, l.addDescriptor(l.eventDescriptor, unix.EPOLLIN|unix.EPOLLET)
}

func (l *eventLoop) close() error {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, l.contextID, 0, 0) // It fails only on invalid arguments.
	return errors.Join(unix.Close(l.epoll), unix.Close(l.eventDescriptor))
}

func (l *eventLoop) addDescriptor(descriptor int, events uint32) error {
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

func (l *eventLoop) addConnection(added *connection) error {
	added.isInLoop, l.connections[int32(added.descriptor)] = true, added
	return l.addDescriptor(int(added.descriptor), unix.EPOLLIN)
}

// queueSyncedWrite makes the next iteration submit the write. At most maxWriteCount may be unfinished.
func (l *eventLoop) queueSyncedWrite(file *os.File, data []byte, offset int64, done func()) {
	slot := l.nextSlot
	l.nextSlot, l.callbacks[slot] = (slot+1)%maxWriteCount, done
	l.controls[slot] = controlBlock{
		slot: slot, operationFlags: unix.RWF_DSYNC, code: operationWrite, descriptor: uint32(file.Fd()),
		address: unsafe.Pointer(&data[0]), length: int64(len(data)), offset: offset,
		flags: flagResultDescriptor, resultDescriptor: uint32(l.eventDescriptor),
	}
	l.queued = append(l.queued, &l.controls[slot])
}

// runIteration submits the queued writes, waits for events, and handles them.
func (l *eventLoop) runIteration() (err error) {
	if len(l.queued) > 0 {
		count, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, l.contextID, uintptr(len(l.queued)), uintptr(unsafe.Pointer(&l.queued[0])))
		if int(count) != len(l.queued) {
			return os.NewSyscallError("io_submit", errno)
		}
		l.queued = l.queued[:0]
	}
	var events []unix.EpollEvent
	for startTime := time.Now(); len(events) == 0 && time.Since(startTime) < l.pollDuration; {
		if events = l.takeEvents(0); len(events) == 0 {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
	for len(events) == 0 {
		events = l.takeEvents(-1)
	}
	for _, event := range events {
		if ready := l.connections[event.Fd]; ready != nil {
			err = errors.Join(err, ready.receiveInput())
		} else {
			err = errors.Join(err, l.collectCompletions())
		}
	}
	return err
}

func (l *eventLoop) takeEvents(timeoutMilliseconds int) []unix.EpollEvent {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events)), uintptr(len(l.events)), uintptr(timeoutMilliseconds), 0, 0)
	return l.events[:max(int(count), 0)] // The caller repeats an interrupted wait.
}

func (l *eventLoop) collectCompletions() error {
	var completions [maxWriteCount]struct{ slot, _, result, _ int64 }
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, l.contextID, 0, maxWriteCount, uintptr(unsafe.Pointer(&completions)), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno == unix.EINTR {
		return l.collectCompletions()
	} else if errno != 0 {
		return os.NewSyscallError("io_getevents", errno)
	}
	for _, completed := range completions[:count] {
		if length := l.controls[completed.slot].length; completed.result != length {
			return fmt.Errorf("a synced write of %d bytes returned %d", length, completed.result)
		}
		l.callbacks[completed.slot]()
	}
	return nil
}
