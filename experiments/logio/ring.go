// Package logio compares the system calls that can commit a group of the write log.
// journal/log-files.md says why the product does not use the io_uring writer here.
//
// Invariant: a Ring has at most one write in flight.
package logio

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/poller"
)

// Constants of linux/io_uring.h.
const (
	operationWrite   = 23         // IORING_OP_WRITE
	registerEventfd  = 4          // IORING_REGISTER_EVENTFD
	submissionOffset = 0x10000000 // IORING_OFF_SQES
)

// parameters is struct io_uring_params.
type parameters struct {
	_                                                    [10]uint32
	_, submissionTail                                    uint32
	_                                                    [8]uint32
	completionHead, completionTail, _, _, _, completions uint32
	_                                                    [4]uint32
}

// submission is struct io_uring_sqe.
type submission struct {
	operation, descriptor uint32
	offset                int64
	address               uintptr
	length, writeFlags    uint32
	_                     [4]uint64
}

// completion is struct io_uring_cqe.
type completion struct {
	_         uint64
	result, _ int32
}

// Ring is an io_uring with one submission entry and two completion entries. It is never closed.
type Ring struct {
	descriptor uintptr
	layout     parameters
	memory     []byte
	entry      *submission
	finish     atomic.Pointer[func(result int32)]
}

// NewRing returns a ring whose completions run on the poller, as those of the product's AIO do.
func NewRing() (*Ring, error) {
	r := new(Ring)
	var errno unix.Errno
	if r.descriptor, _, errno = unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.layout)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	memory, memoryErr := r.mapPage(0)
	entries, entriesErr := r.mapPage(submissionOffset)
	events, eventsErr := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err := errors.Join(memoryErr, entriesErr, eventsErr); err != nil {
		return nil, err
	}
	r.memory, r.entry = memory, (*submission)(unsafe.Pointer(&entries[0]))
	_, _, errno = unix.Syscall6(unix.SYS_IO_URING_REGISTER, r.descriptor, registerEventfd, uintptr(unsafe.Pointer(new(int32(events)))), 1, 0, 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_register", errno)
	}
	return r, poller.Watch(events, r.collectCompletions)
}

func (r *Ring) mapPage(offset int64) ([]byte, error) {
	return unix.Mmap(int(r.descriptor), offset, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (r *Ring) getCounter(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.memory[offset]))
}

// StartSyncedWrite has the contract of fileio.StartSyncedWrite. A ring is unusable after false.
func (r *Ring) StartSyncedWrite(descriptor uintptr, data []byte, offset int64, done func(error)) (isStarted bool) {
	*r.entry = submission{
		operation: operationWrite, descriptor: uint32(descriptor), offset: offset,
		address: uintptr(unsafe.Pointer(&data[0])), length: uint32(len(data)), writeFlags: unix.RWF_DSYNC,
	}
	r.finish.Store(new(func(result int32) {
		runtime.KeepAlive(data)
		if int(result) != len(data) {
			done(fmt.Errorf("write of %d bytes returned %d", len(data), result))
			return
		}
		done(nil)
	}))
	r.getCounter(r.layout.submissionTail).Add(1)
	count, _, _ := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 1, 0, 0, 0, 0)
	return count == 1
}

func (r *Ring) collectCompletions() {
	completions := (*[2]completion)(unsafe.Pointer(&r.memory[r.layout.completions]))
	for head := r.getCounter(r.layout.completionHead); head.Load() != r.getCounter(r.layout.completionTail).Load(); {
		result := completions[head.Load()%2].result
		head.Add(1)
		(*r.finish.Load())(result)
	}
}
