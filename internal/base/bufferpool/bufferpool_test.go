package bufferpool_test

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

func TestBuffersNeverShareMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		buffers := []*bufferpool.Buffer{bufferpool.Get(0), bufferpool.Get(0)}
		expected := [][]byte{{}, {}}
		for step, length := range rapid.SliceOf(rapid.IntRange(0, 5000)).Draw(t, "lengths") {
			part, index := bytes.Repeat([]byte{byte(step)}, length), step%len(buffers)
			buffers[index].Append(part)
			expected[index] = append(expected[index], part...)
		}
		for index, buffer := range buffers {
			require.Equal(t, expected[index], buffer.Bytes)
			buffer.Release()
		}
	})
}

func TestCapacityIsPredictedAndCloseToLargeLengths(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.IntRange(0, 64).Draw(t, "steps")<<17 + rapid.IntRange(0, 1).Draw(t, "excess")
		buffer := bufferpool.Get(length)
		defer buffer.Release()
		require.Equal(t, bufferpool.ComputeCapacity(length), cap(buffer.Bytes))
		require.LessOrEqual(t, cap(buffer.Bytes), max(256<<10, length+length/4))
	})
}

func TestLargeBufferIsReusedUntilACollectionFreesIt(t *testing.T) {
	const length = 9 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	buffer := bufferpool.Get(length)
	buffer.Release()
	require.Same(t, buffer, bufferpool.Get(length))
	require.NotSame(t, buffer, bufferpool.Get(length))

	pointer := weak.Make(buffer)
	buffer.Release()
	runtime.GC()
	require.Nil(t, pointer.Value())
	require.Len(t, bufferpool.Get(length).Bytes, length)
}
