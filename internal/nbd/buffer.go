package nbd

import (
	"math/bits"
	"sync"
)

const (
	minBufferShift = 12
	maxBufferShift = 25 // MaxPayloadSize
)

// bufferPools holds payload buffers, indexed by the base-2 logarithm of their capacity.
var bufferPools [maxBufferShift + 1]sync.Pool

func getBufferShift(length int) int { return max(bits.Len(uint(length-1)), minBufferShift) }

// acquireBuffer returns a buffer of 1 to MaxPayloadSize bytes with undefined content.
func acquireBuffer(length int) *[]byte {
	shift := getBufferShift(length)
	buffer, ok := bufferPools[shift].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, 1<<shift))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func releaseBuffer(buffer *[]byte) { bufferPools[getBufferShift(cap(*buffer))].Put(buffer) }
