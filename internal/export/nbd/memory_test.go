package nbd

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// budgetedBackend reserves payloads from a budget, as a volume does.
type budgetedBackend struct {
	*nbdtest.Memory
	budget     *scheduling.MemoryBudget
	socketPath string
}

func (b *budgetedBackend) ReserveWrite(_ *scheduling.Client, length int) (func(), error) {
	account := b.budget.Payloads.NewAccount()
	return func() { account.Release(int64(length)) }, account.Reserve(context.Background(), int64(length))
}

// startBudgetedServer serves random content. Its budget has room for one payload and one reply of the largest size.
func startBudgetedServer(t *testing.T) *budgetedBackend {
	b := &budgetedBackend{Memory: nbdtest.NewMemory(MaxPayloadSize), budget: scheduling.NewMemoryBudget(scheduling.MinMemoryBytes, nil)}
	b.StartWrite(nil, 0, generateBytes(7, MaxPayloadSize), func(error) {})
	t.Cleanup(func() {
		for _, pool := range []*scheduling.MemoryPool{
			b.budget.Connections, b.budget.ConnectionBuffers, b.budget.StalledTransfers, b.budget.Payloads, b.budget.Replies,
		} {
			waitUntil(t, func() bool { return pool.GetUsedBytes() == 0 })
		}
	})
	b.socketPath = nbdtest.StartServer(t, NewServer(b, Options{ExportName: testExportName, Memory: b.budget}))
	return b
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func TestStalledReadersYieldTheirMemoryAndStillReceiveTheirReplies(t *testing.T) {
	const clientCount = 3
	for length, readCount := range map[int]int{MaxPayloadSize: 2, 1 << 20: 40} {
		b := startBudgetedServer(t)
		expected := b.CopyContent()
		var stalled []rawClient
		for range clientCount {
			client := dialSimpleClient(t, b.socketPath)
			client.writeBytes(bytes.Repeat(appendRequest(nil, requestHeader{command: commandRead, length: uint32(length)}), readCount))
			client.requireSimpleReply(0, 0)
			stalled = append(stalled, client)
		}
		actual := make([]byte, MaxPayloadSize)
		require.NoError(t, dialClient(t, b.socketPath).Read(t.Context(), 0, actual))
		require.True(t, bytes.Equal(expected, actual))

		for _, client := range stalled[1:] { // The first closes with its replies unread.
			for index := range readCount {
				if index > 0 {
					client.requireSimpleReply(0, 0)
				}
				require.True(t, bytes.Equal(expected[:length], client.readBytes(length)))
			}
		}
	}
}

func TestLargeReadPassesTheStalledReadersOfManyExports(t *testing.T) {
	const exportCount = 60
	b := startBudgetedServer(t)
	occupant := b.budget.Replies.NewAccount()
	require.True(t, occupant.TryReserve(MaxPayloadSize))
	request := appendRequest(nil, requestHeader{command: commandRead, length: MaxPayloadSize})
	var last rawClient
	for index := range exportCount {
		last = dialSimpleClient(t, nbdtest.StartServer(t, NewServer(b, Options{ExportName: testExportName, Memory: b.budget})))
		last.writeBytes(request)
		waitUntil(t, func() bool { return b.budget.Replies.CountWaiting() > index })
	}
	occupant.Release(MaxPayloadSize)
	last.requireSimpleReply(0, 0)
	require.Greater(t, b.budget.Replies.CountWaiting(), exportCount/4)
}

func TestStalledReplyIsNeverAMixtureOfTwoStates(t *testing.T) {
	b := startBudgetedServer(t)
	expected, stalled, other := b.CopyContent(), dialSimpleClient(t, b.socketPath), dialClient(t, b.socketPath)
	stalled.writeBytes(appendRequest(nil, requestHeader{command: commandRead, length: MaxPayloadSize}))
	stalled.requireSimpleReply(0, 0)
	require.NoError(t, other.Read(t.Context(), 0, make([]byte, MaxPayloadSize)))
	require.NoError(t, other.Zero(t.Context(), 0, MaxPayloadSize))

	received, err := io.ReadAll(stalled.socket)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, len(received), MaxPayloadSize)
	require.True(t, bytes.HasPrefix(expected, received))
}

func TestStalledPayloadYieldsItsMemory(t *testing.T) {
	request := appendRequest(nil, requestHeader{command: commandWrite, length: MaxPayloadSize})
	for sentLength, isRetained := range map[int]bool{maxRetainedBytes / 2: true, MaxPayloadSize / 2: false} {
		b := startBudgetedServer(t)
		stalled, expected := dialSimpleClient(t, b.socketPath), generateBytes(2, MaxPayloadSize)
		stalled.writeBytes(request[:sentLength])
		waitUntil(t, func() bool { return b.budget.Payloads.GetUsedBytes() > 0 })
		require.NoError(t, dialClient(t, b.socketPath).Write(t.Context(), 0, expected))
		if isRetained {
			stalled.writeBytes(request[sentLength:])
			stalled.requireSimpleReply(0, 0)
			expected = request[requestHeaderSize:]
		} else {
			stalled.requireClosed()
		}
		require.True(t, bytes.Equal(expected, b.CopyContent()))
	}
}

func TestConnectionWorksWithoutOptionalBuffers(t *testing.T) {
	b := startBudgetedServer(t)
	account := b.budget.ConnectionBuffers.NewAccount()
	account.AddUsage(scheduling.MinMemoryBytes)
	defer account.Release(scheduling.MinMemoryBytes)
	const requestCount, length = 4 * minRequestsInFlight, 2 * minReceiveBufferSize
	client, expected, actual := dialClient(t, b.socketPath), generateBytes(3, requestCount*length), make([]byte, requestCount*length)
	transferAll := func(start func(block.Offset, []byte, func(error)), content []byte) {
		results := make(chan error, requestCount)
		for offset := 0; offset < len(content); offset += length {
			start(block.Offset(offset), content[offset:][:length], func(err error) { results <- err })
		}
		for range requestCount {
			require.NoError(t, receiveValue(t, results))
		}
	}
	transferAll(client.StartWrite, expected)
	transferAll(client.StartRead, actual)
	require.True(t, bytes.Equal(expected, actual))
}

// blockingBackend passes the client of each write to the test, and blocks until the server closes that client.
type blockingBackend struct {
	*nbdtest.Memory
	clients chan *scheduling.Client
}

func (b blockingBackend) StartWrite(client *scheduling.Client, _ block.Offset, _ []byte, done func(error)) {
	b.clients <- client
	<-client.Done()
	done(scheduling.ErrClientClosed)
}

func TestBackendSeesTheCloseOfAClientWithUnreadRequests(t *testing.T) {
	backend := blockingBackend{nbdtest.NewMemory(testExportSize), make(chan *scheduling.Client, 2)}
	socketPath, write := startServer(t, backend), appendRequest(nil, requestHeader{command: commandWrite, length: block.Size})
	closed := dialSimpleClient(t, socketPath)
	closed.writeBytes(write)
	client := receiveValue(t, backend.clients)
	closed.writeBytes(write)
	require.NoError(t, closed.socket.(*net.UnixConn).CloseWrite())
	require.False(t, client.IsClosed(), "a half-closed client still receives replies")
	require.NoError(t, closed.socket.Close())
	require.True(t, client.IsClosed())

	require.NoError(t, dialClient(t, socketPath).Flush(t.Context()))
	receiveValue(t, client.Done())
	require.Empty(t, backend.clients, "the unread write is not started")
}
