package logoutput

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledOutputDelaysOneLineAndKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		var droppedCount atomic.Int64
		writer := NewWriter(output, func(lineCount int64) { droppedCount.Add(lineCount) })
		start := time.Now()
		for index := range maxDeferredLineCount + 7 {
			fmt.Fprintln(writer, index)
		}
		require.Equal(t, writerStallTimeout, time.Since(start))
		require.True(t, writer.IsBlocked())

		lines := bufio.NewScanner(reader)
		for index := range maxDeferredLineCount {
			require.True(t, lines.Scan())
			require.Equal(t, strconv.Itoa(index), lines.Text())
		}
		synctest.Wait()
		require.False(t, writer.IsBlocked())
		require.EqualValues(t, 7, droppedCount.Load())

		require.NoError(t, reader.Close())
		_, err := fmt.Fprintln(writer, "last")
		require.ErrorIs(t, err, io.ErrClosedPipe, "a write is synchronous again")
	})
}

func TestSlowReaderDelaysNoLineBehindItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer := NewWriter(output, func(int64) {})
		for index := range 100 {
			fmt.Fprintln(writer, index)
		}
		done := make(chan struct{})
		go func() {
			defer close(done)
			for lines := bufio.NewScanner(reader); lines.Scan() && lines.Text() != "last"; {
				time.Sleep(writerStallTimeout / 2)
			}
		}()
		time.Sleep(time.Second)
		start := time.Now()
		fmt.Fprintln(writer, "last")
		require.Zero(t, time.Since(start))
		<-done
	})
}
