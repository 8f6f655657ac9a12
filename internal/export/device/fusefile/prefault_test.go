package fusefile

import (
	"bytes"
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
	memory := mapUntouchedMemory(t, bufferpool.ComputeCapacity(requestBufferSize))
	pooled := &bufferpool.Buffer{Bytes: memory}
	pooled.Release()
	message, err := readMessage(openNullDevice(t))
	require.NoError(t, err)
	require.Same(t, pooled, message)
	require.Zero(t, countAbsentPages(t, memory[:requestBufferSize]))
	runtime.KeepAlive(pooled)
}

func TestReplyIsWrittenFromResidentMemory(t *testing.T) {
	memory := mapUntouchedMemory(t, maxTransferSize+1)
	require.NoError(t, writeMessage(openNullDevice(t), 1, 0, memory[1:]))
	require.Zero(t, countAbsentPages(t, memory))
}
