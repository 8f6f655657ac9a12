package transport_test

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/sys/poller"
)

type processCounts struct{ reads, writes, sleeps float64 }

func readProcessCounts(t *testing.T) processCounts {
	process, err := procfs.Self()
	require.NoError(t, err)
	calls, err := process.IO()
	if err != nil {
		t.Skipf("the kernel does not count system calls: %v", err)
	}
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return processCounts{float64(calls.SyscR), float64(calls.SyscW), float64(usage.Nvcsw)}
}

// Both ends share the event loop, which therefore always has an event. A hand-off to another goroutine would add a sleep.
func TestRoundOfRequestsTakesOneWriteAndOneReadEachWayAndWakesNoThread(t *testing.T) {
	const roundCount, requestsPerRound = 5000, 4
	client, server := transporttest.NewPort(t).NewEndpointPair(t)
	server.HandleInline(testMethod, func(_ id.Node, _ []byte, responder transport.Responder) {
		poller.NoteRequest(false)
		responder.Reply()
	})
	body, result, replyCount := make([]byte, 256), make(chan error, requestsPerRound), requestsPerRound-1
	var sendNextRound transport.Callback
	sendNextRound = func(_ []byte, err error) {
		replyCount++
		isFinished := replyCount > roundCount*requestsPerRound
		for index := 0; index < requestsPerRound && err == nil && !isFinished && replyCount%requestsPerRound == 0; index++ {
			err = client.Send("server", testMethod, sendNextRound, body)
		}
		if err != nil || replyCount == (roundCount+1)*requestsPerRound {
			result <- err
		}
	}
	_, err := client.Call(t.Context(), "server", testMethod, body)
	require.NoError(t, err)
	before := readProcessCounts(t)
	require.NoError(t, client.Send("server", testMethod, sendNextRound, body))
	require.NoError(t, <-result)
	after := readProcessCounts(t)
	require.Less(t, (after.writes-before.writes)/roundCount, 2.5)
	require.Less(t, (after.reads-before.reads)/roundCount, 2.5)
	require.Less(t, (after.sleeps-before.sleeps)/roundCount, 1.0)
}
