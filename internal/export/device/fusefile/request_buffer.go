package fusefile

import (
	"cmp"
	"errors"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// lockedBufferCount covers the event loop, and a few devices whose writes wait for admission.
const lockedBufferCount = 4

// getLockedBuffers returns the unused request buffers that need no prefaultForWriting, which
// takes about 6 µs. There are none if the process may not lock memory. See journal/device-latency.md.
var getLockedBuffers = sync.OnceValue(func() chan []byte {
	buffers := make(chan []byte, lockedBufferCount)
	for range lockedBufferCount {
		if memory, err := mapLockedMemory(requestBufferSize); err == nil {
			buffers <- memory
		}
	}
	return buffers
})

// mapLockedMemory returns pages that stay mapped as writable, except while the kernel migrates one.
func mapLockedMemory(length int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	// A fork would write-protect the pages, and NUMA balancing would unmap them.
	if err := cmp.Or(unix.Madvise(memory, unix.MADV_DONTFORK), disableNUMABalancing(memory), unix.Mlock(memory)); err != nil {
		return nil, errors.Join(err, unix.Munmap(memory))
	}
	return memory, nil
}

// disableNUMABalancing sets an explicit policy, which the balancer skips because it lacks MPOL_F_NUMA_BALANCING.
func disableNUMABalancing(memory []byte) error {
	_, _, errno := unix.Syscall6(unix.SYS_MBIND, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), unix.MPOL_LOCAL, 0, 0, 0)
	if errno != 0 && errno != unix.ENOSYS { // A kernel without NUMA support lacks the call.
		return errno
	}
	return nil
}

// requestBuffer has requestBufferSize bytes that the kernel can write without a page fault.
type requestBuffer struct {
	bytes []byte
	// pooled is nil for a locked buffer.
	pooled *bufferpool.Buffer
}

func takeRequestBuffer() requestBuffer {
	select {
	case memory := <-getLockedBuffers():
		return requestBuffer{bytes: memory}
	default:
		pooled := bufferpool.Get(requestBufferSize)
		prefaultForWriting(pooled.Bytes)
		return requestBuffer{bytes: pooled.Bytes, pooled: pooled}
	}
}

func (b requestBuffer) release() {
	if b.pooled != nil {
		b.pooled.Release()
	} else {
		getLockedBuffers() <- b.bytes[:requestBufferSize]
	}
}
