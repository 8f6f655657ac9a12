package nbd

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
)

type readAttempt struct {
	offset block.Offset
	buffer []byte
	done   func(error)
}

// stalledBackend leaves the completion of reads to the test.
type stalledBackend struct {
	*nbdtest.Memory
	attempts chan readAttempt
}

func (b stalledBackend) StartRead(_ context.Context, offset block.Offset, buffer []byte, done func(error)) {
	b.attempts <- readAttempt{offset, buffer, done}
}

// startReadAttempt sends a read with cookie 1. While that is pending, it completes a write to the same range.
func startReadAttempt(t *testing.T) (*Server, rawClient, readAttempt) {
	backend := stalledBackend{nbdtest.NewMemory(testExportSize), make(chan readAttempt, 1)}
	server := NewServer(backend, Options{})
	client := dialSimpleClient(t, nbdtest.StartServer(t, server))
	client.writeBytes(appendRequest(nil, requestHeader{command: commandRead, cookie: 1, offset: 100, length: block.Size}))
	attempt := receiveValue(t, backend.attempts)
	require.EqualValues(t, 100, attempt.offset)
	require.Len(t, attempt.buffer, block.Size)
	copy(attempt.buffer, generateBytes(2, block.Size))
	client.writeBytes(appendRequest(nil, requestHeader{command: commandWrite, cookie: 2, offset: 100, length: block.Size}))
	client.requireSimpleReply(2, 0)
	return server, client, attempt
}

func (c rawClient) requireBlockReply(cookie uint64, seed byte) {
	c.requireSimpleReply(cookie, 0)
	require.Equal(c.t, generateBytes(seed, block.Size), c.readBytes(block.Size))
}

func TestDisconnectWaitsForAPendingRead(t *testing.T) {
	_, client, attempt := startReadAttempt(t)
	client.writeBytes(appendRequest(appendRequest(nil, requestHeader{command: commandFlush, cookie: 3}), requestHeader{command: commandDisconnect}))
	client.requireSimpleReply(3, 0)
	attempt.done(nil)
	client.requireBlockReply(1, 2)
	client.requireClosed()
}

func TestReadMayCompleteAfterClose(t *testing.T) {
	for _, result := range []error{nil, context.Canceled} {
		server, client, attempt := startReadAttempt(t)
		require.NoError(t, server.Close())
		client.requireClosed()
		require.Equal(t, generateBytes(2, block.Size), attempt.buffer)
		attempt.done(result)
	}
}
