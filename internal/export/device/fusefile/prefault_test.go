package fusefile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// openNullDevice returns a descriptor whose reads and writes access no byte of their buffers.
func openNullDevice(t *testing.T) int {
	file, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return int(file.Fd())
}

// mapUntouchedMemory returns memory in which each page needs a fault of its own.
func mapUntouchedMemory(t *testing.T, length int) []byte {
	memory, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // It fails on a kernel without huge pages.
	return memory
}

func countAbsentPages(t *testing.T, memory []byte) int {
	residency := make([]byte, (len(memory)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	return bytes.Count(residency, []byte{0})
}

func TestRequestIsReadIntoResidentMemory(t *testing.T) {
	for range len(getLockedBuffers()) {
		message, err := readMessage(openNullDevice(t))
		require.NoError(t, err)
		defer message.release()
		require.Nil(t, message.pooled)
		memory := message.bytes[:requestBufferSize]
		require.ErrorIs(t, unix.Madvise(memory, unix.MADV_DONTNEED), unix.EINVAL, "the pages are not locked")
		require.Zero(t, countAbsentPages(t, memory))
	}
	memory := mapUntouchedMemory(t, bufferpool.ComputeCapacity(requestBufferSize))
	pooled := &bufferpool.Buffer{Bytes: memory}
	pooled.Release()
	message, err := readMessage(openNullDevice(t))
	require.NoError(t, err)
	require.Same(t, pooled, message.pooled)
	require.Zero(t, countAbsentPages(t, memory[:requestBufferSize]))
	runtime.KeepAlive(pooled)
}

func TestLockedMemoryIsExemptFromNUMABalancing(t *testing.T) {
	memory, err := mapLockedMemory(os.Getpagesize())
	if errors.Is(err, unix.EPERM) {
		t.Skip("the process may not lock memory or set its policy")
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	policies, err := os.ReadFile("/proc/self/numa_maps")
	if errors.Is(err, os.ErrNotExist) {
		t.Skip("the kernel has no NUMA support")
	}
	require.NoError(t, err)
	require.Contains(t, string(policies), fmt.Sprintf("%x local ", unsafe.Pointer(&memory[0])))
}

func TestReplyIsWrittenFromResidentMemory(t *testing.T) {
	memory := mapUntouchedMemory(t, maxTransferSize+1)
	require.NoError(t, writeMessage(openNullDevice(t), 1, 0, memory[1:]))
	require.Zero(t, countAbsentPages(t, memory))
}
