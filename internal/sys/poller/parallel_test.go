package poller

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLongReadsOfASocketCountAsWork(t *testing.T) {
	EnableParallelMode(minParallelCoreCount)
	defer EnableParallelMode(0)
	rate := &loopWork.Load().receivedBytes
	rate.windowEnd = never - parallelWindow
	for _, length := range []int{bytesPerMiss - 1, 2 * bytesPerMiss} {
		socket, peer := createSocketPair(t)
		result := startServing(t, socket, func() (err error) {
			for buffer := make([]byte, length); err == nil; {
				_, err = socket.Read(buffer)
			}
			return err
		})
		require.NoError(t, writeBytes(peer, make([]byte, 4*minParallelWork*bytesPerMiss)))
		require.NoError(t, peer.CloseWrite())
		require.ErrorIs(t, receiveValue(t, result), io.EOF)
		require.Equal(t, length >= bytesPerMiss, isParallel(), "reads of %d bytes", length)
	}
}

func TestWorkRateIsHighOnlyWhileItLasts(t *testing.T) {
	var rate workRate
	now := time.Second
	for _, missesPerSecond := range []time.Duration{5_000, 20_000, 5_000} {
		for start := now; now < start+time.Second; now += time.Second / missesPerSecond {
			rate.addWork(now, 1)
			require.True(t, now < start+2*parallelWindow || rate.isHigh(now) == (missesPerSecond > 10_000), "at %v", now)
		}
	}
}
