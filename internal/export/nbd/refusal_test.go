package nbd

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// startRefusingServer refuses only the first write.
func startRefusingServer(t *testing.T) (socketPath string) {
	var writeCount atomic.Int32
	return startScriptedServer(t, scriptedBackend{onWrite: func(_ block.Offset, done func(error)) {
		writeNumber := writeCount.Add(1)
		if writeNumber == 1 {
			done(syscall.ENOSPC)
		} else {
			done(nil)
		}
	}})
}

func TestRefusalExtendsToAllChangesSentBeforeItsReply(t *testing.T) {
	client := dialSimpleClient(t, startRefusingServer(t))
	// The requests exceed the limit in flight. They arrive at once, because one socket buffer holds 32 KiB.
	const readCount, changeCount = 16, maxRequestsInFlight + 50
	var requests []byte
	for range readCount {
		requests = appendRequest(requests, requestHeader{command: commandRead, cookie: 1, length: testExportSize})
	}
	for index := range changeCount {
		requests = appendRequest(requests, requestHeader{command: []command{commandWrite, commandTrim, commandWriteZeroes}[index%3], length: 1})
	}
	client.writeBytes(requests[:len(requests)-1])
	for range readCount + changeCount - 1 {
		reply := client.readBytes(simpleReplySize)
		if wire.Uint64(reply[8:]) == 1 {
			require.Equal(t, appendSimpleReply(nil, 1, 0), reply)
			client.readBytes(testExportSize)
		} else {
			require.Equal(t, appendSimpleReply(nil, 0, ErrNoSpace), reply)
		}
	}
	client.writeBytes(requests[len(requests)-1:])
	client.requireSimpleReply(0, ErrNoSpace)
}

func TestRefusalEndsAlthoughTheQueueIsNeverEmpty(t *testing.T) {
	const depth = 32
	client, results := dialClient(t, startRefusingServer(t)), make(chan error, depth)
	startWrite := func() { client.StartWrite(0, []byte{1}, func(err error) { results <- err }) }
	for range depth {
		startWrite()
	}
	require.ErrorIs(t, receiveValue(t, results), ErrNoSpace)
	waitUntil(t, func() bool {
		startWrite()
		return <-results == nil
	})
}

// largeWriteRefuser accepts only the writes that need no reservation.
type largeWriteRefuser struct{ *nbdtest.Memory }

func (largeWriteRefuser) ReserveWrite(*scheduling.Client, int) (func(), error) {
	return nil, syscall.ENOSPC
}

func TestRefusalOfASlowPayloadIsWithheldAsLong(t *testing.T) {
	const length, transferDuration = 16 << 20, 10 * minRefusalDelay
	socketPath := startServer(t, largeWriteRefuser{nbdtest.NewMemory(length)})
	client := dialSimpleClient(t, socketPath)
	request := appendRequest(nil, requestHeader{command: commandWrite, length: length})
	client.writeBytes(request[:len(request)-1]) // This exceeds the socket's buffers, so the write has been refused.
	time.Sleep(transferDuration)
	payloadEnd := time.Now()
	client.writeBytes(request[len(request)-1:])
	client.requireSimpleReply(0, ErrNoSpace)
	require.GreaterOrEqual(t, time.Since(payloadEnd), transferDuration)
}
