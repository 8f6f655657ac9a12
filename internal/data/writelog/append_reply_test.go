package writelog

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
)

func TestAppendReplyKeepsItsFields(t *testing.T) {
	memberTime := clock.Interval{Earliest: 5, Latest: 7}
	for _, reply := range []appendReply{
		{}, {isShortOfSpace: true}, {time: memberTime},
		{time: memberTime, turnoverTime: turnoverUnit, isShortOfSpace: true}, {time: memberTime, turnoverTime: time.Minute},
	} {
		require.Equal(t, reply, decodeAppendReply(reply.encode()))
	}
	require.Equal(t, []byte{1}, appendReply{isShortOfSpace: true}.encode(), "the encoding of cluster version 2")
	require.Equal(t, turnoverUnit, decodeAppendReply(appendReply{time: memberTime, turnoverTime: 1}.encode()).turnoverTime, "zero means unknown")
}

func TestTruncatedAppendReplyConfirmsNoTimestamp(t *testing.T) {
	writer := &Writer{client: &Client{clock: clocktest.NewNodeClock(new(clocktest.Shifted), 0)}}
	now := writer.client.clock.ReadInterval()
	encoded := appendReply{time: now}.encode()
	require.NoError(t, writer.checkMemberTime(decodeAppendReply(encoded).time, now.Earliest))
	for length := range encoded {
		require.ErrorIs(t, writer.checkMemberTime(decodeAppendReply(encoded[:length]).time, now.Earliest), errClockMismatch, "length %d", length)
	}
	require.ErrorIs(t, writer.checkMemberTime(decodeAppendReply(bytes.Repeat([]byte{0xff}, 40)).time, now.Earliest), errClockMismatch)
}

func TestShortestTurnoverTimeCountsUntilItExpires(t *testing.T) {
	var client Client
	start := time.Now()
	addReport := func(elapsed, reported time.Duration) (shortest time.Duration) {
		client.turnover.addReport(start.Add(elapsed), reported)
		if shortest, isKnown := client.GetTurnoverTime(start.Add(elapsed)); isKnown {
			return shortest
		}
		return 0
	}
	require.Zero(t, addReport(0, 0))
	require.Equal(t, turnoverUnit, addReport(0, turnoverUnit))
	require.Equal(t, turnoverUnit, addReport(turnoverLifetime/2, 0))
	require.Equal(t, turnoverUnit, addReport(turnoverLifetime/2, time.Minute))
	require.Equal(t, time.Minute, addReport(turnoverLifetime+1, time.Minute))
	require.Zero(t, addReport(3*turnoverLifetime, 0))
}
