package fileio

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// maxDirectReads bounds the reads that a process has in flight. It counts against fs.aio-max-nr.
	maxDirectReads = 256
	// flagResultDescriptor is IOCB_FLAG_RESFD.
	flagResultDescriptor = 1
)

// DirectRead is one asynchronous read. Its Buffer and Offset have the Alignment.
type DirectRead struct {
	Buffer []byte
	Offset int64
	// ReadLength is the number of bytes that were read, which is zero after any failure.
	ReadLength int

	done func()
}

// StartDirectReads starts reads of a file in direct mode. It waits only for room in the disk's queue and for extent metadata.
// done runs at the end of each read and must not block; file may be closed before that. The caller repeats
// a short read with ReadAt, because a read also fails beyond maxDirectReads and while the file is locked.
func StartDirectReads(file vfs.File, reads []*DirectRead, done func()) {
	if queue, err := getReadQueue(); err == nil {
		reads = queue.submitReads(file.Fd(), reads, done)
	}
	for range reads {
		done()
	}
}

// controlBlock is struct iocb of linux/aio_abi.h on a little-endian machine. Operation zero is a read.
type controlBlock struct {
	slot                    uint64
	_, readFlags            uint32
	_, descriptor           uint32
	address, length         uint64
	offset, _               int64
	flags, resultDescriptor uint32
}

// completion is struct io_event.
type completion struct {
	slot, _   uint64
	result, _ int64
}

// readQueue is a Linux AIO context. Unlike io_uring, the default seccomp profiles of
// containers allow it, and it completes a read without waking the thread that started it.
type readQueue struct {
	contextID       uintptr
	eventDescriptor int
	controls        [maxDirectReads]controlBlock

	mutex     sync.Mutex
	freeSlots []uint64
	// reads also keeps the buffers reachable while the kernel writes to them.
	reads [maxDirectReads]*DirectRead
}

// getReadQueue returns the one queue of the process, which is never closed.
var getReadQueue = sync.OnceValues(func() (*readQueue, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	eventFile, q := os.NewFile(uintptr(descriptor), "read completions"), &readQueue{eventDescriptor: descriptor}
	events, err := eventFile.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, eventFile.Close())
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxDirectReads, uintptr(unsafe.Pointer(&q.contextID)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), eventFile.Close())
	}
	for slot := range uint64(maxDirectReads) {
		q.freeSlots = append(q.freeSlots, slot)
	}
	// Go's poller is edge-triggered and each completion is an edge, so nothing reads the 64-bit counter.
	go func() { _ = events.Read(q.collectCompletions) }()
	return q, nil
})

// submitReads returns the reads for which it has no slot.
func (q *readQueue) submitReads(descriptor uintptr, reads []*DirectRead, done func()) (refused []*DirectRead) {
	controls := make([]*controlBlock, 0, len(reads))
	q.mutex.Lock()
	for _, read := range reads[:min(len(reads), len(q.freeSlots))] {
		slot := q.freeSlots[len(q.freeSlots)-1]
		q.freeSlots = q.freeSlots[:len(q.freeSlots)-1]
		q.reads[slot], read.done = read, done
		q.controls[slot] = controlBlock{
			slot: slot, readFlags: unix.RWF_NOWAIT, descriptor: uint32(descriptor), offset: read.Offset,
			address: uint64(uintptr(unsafe.Pointer(&read.Buffer[0]))), length: uint64(len(read.Buffer)),
			flags: flagResultDescriptor, resultDescriptor: uint32(q.eventDescriptor),
		}
		controls = append(controls, &q.controls[slot])
	}
	q.mutex.Unlock()
	refused = reads[len(controls):]
	for len(controls) > 0 {
		count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.contextID, uintptr(len(controls)), uintptr(unsafe.Pointer(&controls[0])))
		if errno != 0 { // The error concerns the first control block.
			q.finishReads([]completion{{slot: controls[0].slot}})
			count = 1
		}
		controls = controls[count:]
	}
	return refused
}

// collectCompletions does not block. It returns false, which makes the poller wait for the next edge.
func (q *readQueue) collectCompletions(uintptr) bool {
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
		if q.finishReads(completions[:count]); int(count) < len(completions) {
			return false
		}
	}
}

func (q *readQueue) finishReads(completions []completion) {
	for _, completed := range completions {
		q.mutex.Lock()
		read := q.reads[completed.slot]
		q.reads[completed.slot], q.freeSlots = nil, append(q.freeSlots, completed.slot)
		q.mutex.Unlock()
		read.ReadLength = int(max(completed.result, 0))
		read.done()
	}
}
