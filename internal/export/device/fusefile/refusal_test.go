package fusefile

import (
	"log/slog"
	"os"
	"slices"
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

// refusingBackend refuses only the first write.
type refusingBackend struct {
	*nbdtest.Memory
	writeCount atomic.Int32
}

func (b *refusingBackend) StartWrite(client *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	if b.writeCount.Add(1) == 1 {
		done(unix.ENOSPC)
	} else {
		b.Memory.StartWrite(client, offset, data, done)
	}
}

func TestRefusalExtendsToAllChangesQueuedBeforeItsReply(t *testing.T) {
	// Like /dev/fuse, the socket transfers one message per system call.
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	kernel := os.NewFile(uintptr(pair[0]), "kernel")
	defer func() { _ = kernel.Close() }()
	require.NoError(t, kernel.SetDeadline(time.Now().Add(time.Minute)))
	server, err := NewServer(pair[1], Config{
		Backend: &refusingBackend{Memory: nbdtest.NewMemory(block.Size)}, Metrics: blockio.NewMetrics(nil),
		Memory: scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil), Logger: slog.Default(),
	})
	require.NoError(t, err)
	require.NoError(t, unix.Close(pair[1]))
	defer func() { _ = server.Close() }()
	sendRequest := func(message []byte) {
		_, err := kernel.Write(message)
		require.NoError(t, err)
	}
	receiveStatus := func() int32 {
		buffer := make([]byte, block.Size)
		_, err := kernel.Read(buffer)
		require.NoError(t, err)
		header, _ := decodeMessage[fuse.OutHeader](buffer)
		return header.Status
	}
	require.EqualValues(t, notifyResend, receiveStatus())
	write := slices.Concat(encodeMessage(&fuse.WriteIn{InHeader: fuse.InHeader{Opcode: opcodeWrite}, Size: 1}), []byte{1})
	discard := encodeMessage(&fuse.FallocateIn{InHeader: fuse.InHeader{Opcode: opcodeFallocate}, Length: 1, Mode: unix.FALLOC_FL_PUNCH_HOLE})

	queued := [][]byte{write, discard, write, discard}
	for _, message := range queued {
		sendRequest(message)
	}
	go server.Serve()
	for range queued {
		require.Equal(t, -int32(unix.ENOSPC), receiveStatus())
	}
	for sendRequest(write); receiveStatus() != 0; { // A request that closely follows the replies may be refused too.
		sendRequest(write)
	}
}
