// Package bufferpool recycles byte buffers in size classes.
//
// Invariants: a buffer's initial content is arbitrary, and nothing refers to it
// after Release. Go's collector frees buffers that stay unused.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	minCapacity = 512
	// Capacities are powers of two up to maxCoarseCapacity. Above it, where the excess
	// matters for the memory budget, each doubling has 1<<fineClassBits classes.
	maxCoarseCapacity = 256 << 10
	fineClassBits     = 2
)

// Buffer is a pooled byte slice. The holder may reslice Bytes within its capacity,
// keeping its start.
type Buffer struct {
	Bytes []byte
}

var (
	coarsePools [bits.UintSize]sync.Pool
	finePools   [bits.UintSize][1 << fineClassBits]sharedPool
)

// ComputeCapacity returns the bytes that Get allocates for length.
func ComputeCapacity(length int) int {
	capacity := 1 << bits.Len(uint(max(length, minCapacity)-1))
	if capacity <= maxCoarseCapacity {
		return capacity
	}
	step := capacity >> (fineClassBits + 1)
	return (length + step - 1) / step * step
}

// getCoarsePool takes a result of ComputeCapacity up to maxCoarseCapacity.
func getCoarsePool(capacity int) *sync.Pool { return &coarsePools[bits.Len(uint(capacity))-1] }

// getFinePool takes a result of ComputeCapacity above maxCoarseCapacity.
func getFinePool(capacity int) *sharedPool {
	exponent := bits.Len(uint(capacity)) - 1
	return &finePools[exponent][capacity>>(exponent-fineClassBits)-1<<fineClassBits]
}

// Get returns a buffer of the given length.
func Get(length int) *Buffer {
	capacity := ComputeCapacity(length)
	var buffer *Buffer
	if capacity <= maxCoarseCapacity {
		buffer, _ = getCoarsePool(capacity).Get().(*Buffer)
	} else {
		buffer = getFinePool(capacity).takeBuffer()
	}
	if buffer == nil {
		return &Buffer{Bytes: make([]byte, length, capacity)}
	}
	buffer.Bytes = buffer.Bytes[:length]
	return buffer
}

// Join returns a buffer with the concatenation of parts.
func Join(parts [][]byte) *Buffer {
	joined := Get(0)
	joined.Append(parts...)
	return joined
}

// Append appends parts, moving the content to a larger pooled array if necessary.
func (b *Buffer) Append(parts ...[]byte) {
	if required := len(b.Bytes) + SumLengths(parts); required > cap(b.Bytes) {
		larger := Get(max(required, 2*cap(b.Bytes)))
		b.Bytes, larger.Bytes = append(larger.Bytes[:0], b.Bytes...), b.Bytes
		larger.Release()
	}
	for _, part := range parts {
		b.Bytes = append(b.Bytes, part...)
	}
}

// Release returns the buffer to its pool.
func (b *Buffer) Release() {
	if capacity := cap(b.Bytes); capacity <= maxCoarseCapacity {
		getCoarsePool(capacity).Put(b)
	} else {
		getFinePool(capacity).addBuffer(b)
	}
}

// SumLengths returns the total length of parts.
func SumLengths(parts [][]byte) int {
	total := 0
	for _, part := range parts {
		total += len(part)
	}
	return total
}
