package fusefile

import (
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// fakeKernel is the other end of a Server's connection.
type fakeKernel struct {
	t    *testing.T
	file *os.File
}

func newTestServer(t *testing.T, backend blockio.Backend) (*Server, fakeKernel) {
	// Like /dev/fuse, the socket transfers one message per system call.
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	kernel := fakeKernel{t, os.NewFile(uintptr(pair[0]), "kernel")}
	t.Cleanup(func() { _ = kernel.file.Close() })
	require.NoError(t, kernel.file.SetDeadline(time.Now().Add(time.Minute)))
	server, err := NewServer(pair[1], Config{
		Backend: backend, Metrics: blockio.NewMetrics(nil), Memory: scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil), Logger: slog.Default(),
	})
	require.NoError(t, err)
	require.NoError(t, unix.Close(pair[1]))
	t.Cleanup(func() { _ = server.Close() })
	require.EqualValues(t, notifyResend, kernel.receiveStatus())
	return server, kernel
}

func (k fakeKernel) sendRequest(message []byte) {
	_, err := k.file.Write(message)
	require.NoError(k.t, err)
}

func (k fakeKernel) receiveStatus() int32 {
	buffer := make([]byte, block.Size)
	_, err := k.file.Read(buffer)
	require.NoError(k.t, err)
	header, _ := decodeMessage[fuse.OutHeader](buffer)
	return header.Status
}

func encodeWrite(length int) []byte {
	return append(encodeMessage(&fuse.WriteIn{InHeader: fuse.InHeader{Opcode: opcodeWrite}, Size: uint32(length)}), make([]byte, length)...)
}

type countingBackend struct {
	*nbdtest.Memory
	dispatchCount atomic.Int32
}

func (b *countingBackend) Dispatch() {
	b.dispatchCount.Add(1)
	b.Memory.Dispatch()
}

func TestQueuedWritesShareADispatchUpToALimit(t *testing.T) {
	const writeBytes = maxUndispatchedBytes / 4
	for writeCount, expectedCount := range map[int]int32{4: 1, 5: 2} {
		backend := &countingBackend{Memory: nbdtest.NewMemory(writeBytes)}
		server, kernel := newTestServer(t, backend)
		for range writeCount {
			kernel.sendRequest(encodeWrite(writeBytes))
		}
		go server.Serve()
		for range writeCount {
			require.Zero(t, kernel.receiveStatus())
		}
		require.Equal(t, expectedCount, backend.dispatchCount.Load(), "%d writes", writeCount)
	}
}
