package fusefile

import (
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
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
	server, kernel := newTestServer(t, &refusingBackend{Memory: nbdtest.NewMemory(block.Size)})
	write := encodeWrite(1)
	discard := encodeMessage(&fuse.FallocateIn{InHeader: fuse.InHeader{Opcode: opcodeFallocate}, Length: 1, Mode: unix.FALLOC_FL_PUNCH_HOLE})

	queued := [][]byte{write, discard, write, discard}
	for _, message := range queued {
		kernel.sendRequest(message)
	}
	go server.Serve()
	for range queued {
		require.Equal(t, -int32(unix.ENOSPC), kernel.receiveStatus())
	}
	for kernel.sendRequest(write); kernel.receiveStatus() != 0; { // A request that closely follows the replies may be refused too.
		kernel.sendRequest(write)
	}
}
