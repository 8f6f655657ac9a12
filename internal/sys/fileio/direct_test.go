package fileio

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestDirectBuffersAreAlignedAndDisjoint(t *testing.T) {
	var buffers []DirectBuffer
	for index := range 60 { // They exceed the huge pages.
		length := []int{0, Alignment, unitSize, 3*unitSize + Alignment, hugePageSize, hugePageSize + Alignment}[index%6]
		buffer := GetDirectBuffer(length)
		require.Len(t, buffer.Bytes, length)
		require.True(t, length == 0 || uintptr(unsafe.Pointer(&buffer.Bytes[0]))%Alignment == 0)
		copy(buffer.Bytes, bytes.Repeat([]byte{byte(index)}, length))
		buffers = append(buffers, buffer)
	}
	for index, buffer := range buffers {
		require.Equal(t, len(buffer.Bytes), bytes.Count(buffer.Bytes, []byte{byte(index)}))
		buffer.Release()
	}
	require.Zero(t, hugePages.usedUnits)
}
