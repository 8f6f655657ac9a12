package fileio

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/poller"
)

// Constants of linux/aio_abi.h.
const (
	operationRead        = 0 // IOCB_CMD_PREAD
	operationWrite       = 1 // IOCB_CMD_PWRITE
	flagResultDescriptor = 1 // IOCB_FLAG_RESFD
)

// controlBlock is struct iocb on a little-endian machine.
type controlBlock struct {
	slot                    uint64
	_, operationFlags       uint32
	code, _                 uint16
	descriptor              uint32
	address, length         uint64
	offset, _               int64
	flags, resultDescriptor uint32
}

// completion is struct io_event.
type completion struct {
	slot, _   uint64
	result, _ int64
}

// operation is one read or write.
type operation struct {
	descriptor uintptr
	code       uint16
	flags      uint32
	buffer     []byte
	offset     int64
	// finish receives the transferred length, or a negated error number.
	finish func(result int64)
}

// asyncQueue is a Linux AIO context, which is never closed. Unlike io_uring, the default seccomp profiles
// of containers allow it, and it completes an operation without waking the thread that started it.
type asyncQueue struct {
	contextID       uintptr
	eventDescriptor int
	controls        []controlBlock

	mutex     sync.Mutex
	freeSlots []uint64
	// operations also keeps the buffers reachable while the kernel uses them.
	operations []operation
}

func newAsyncQueue(capacity uint64) (*asyncQueue, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	q := &asyncQueue{eventDescriptor: descriptor, controls: make([]controlBlock, capacity), operations: make([]operation, capacity)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(capacity), uintptr(unsafe.Pointer(&q.contextID)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), unix.Close(descriptor))
	}
	for slot := range capacity {
		q.freeSlots = append(q.freeSlots, slot)
	}
	// Each completion is a new input, so nothing reads the 64-bit counter.
	return q, poller.Watch(descriptor, q.collectCompletions)
}

// submitOperations returns the operations that have no slot or that the kernel refused. They are a suffix.
func (q *asyncQueue) submitOperations(operations []operation) (refused []operation) {
	controls := make([]*controlBlock, 0, len(operations))
	q.mutex.Lock()
	for _, added := range operations[:min(len(operations), len(q.freeSlots))] {
		slot := q.freeSlots[len(q.freeSlots)-1]
		q.freeSlots = q.freeSlots[:len(q.freeSlots)-1]
		q.operations[slot] = added
		q.controls[slot] = controlBlock{
			slot: slot, code: added.code, operationFlags: added.flags, descriptor: uint32(added.descriptor), offset: added.offset,
			address: uint64(uintptr(unsafe.Pointer(&added.buffer[0]))), length: uint64(len(added.buffer)),
			flags: flagResultDescriptor, resultDescriptor: uint32(q.eventDescriptor),
		}
		controls = append(controls, &q.controls[slot])
	}
	q.mutex.Unlock()
	for len(controls) > 0 {
		count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.contextID, uintptr(len(controls)), uintptr(unsafe.Pointer(&controls[0])))
		if errno != 0 {
			break
		}
		controls, operations = controls[count:], operations[count:]
	}
	for _, control := range controls {
		q.releaseSlot(control.slot)
	}
	return operations
}

func (q *asyncQueue) releaseSlot(slot uint64) (released operation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	released, q.operations[slot], q.freeSlots = q.operations[slot], operation{}, append(q.freeSlots, slot)
	return released
}

func (q *asyncQueue) collectCompletions() {
	var completions [64]completion
	var timeout unix.Timespec
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.contextID, 0,
			uintptr(len(completions)), uintptr(unsafe.Pointer(&completions)), uintptr(unsafe.Pointer(&timeout)), 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			panic(os.NewSyscallError("io_getevents", errno)) // The other errors mean invalid arguments.
		}
		for _, completed := range completions[:count] {
			q.releaseSlot(completed.slot).finish(completed.result)
		}
		if int(count) < len(completions) {
			return
		}
	}
}
