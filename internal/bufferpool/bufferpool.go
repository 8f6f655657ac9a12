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

var pools [bits.UintSize][1 << fineClassBits]sync.Pool

// ComputeCapacity returns the bytes that Get allocates for length.
func ComputeCapacity(length int) int {
	capacity := 1 << bits.Len(uint(max(length, minCapacity)-1))
	if capacity <= maxCoarseCapacity {
		return capacity
	}
	step := capacity >> (fineClassBits + 1)
	return (length + step - 1) / step * step
}

// getPool takes a result of ComputeCapacity.
func getPool(capacity int) *sync.Pool {
	exponent := bits.Len(uint(capacity)) - 1
	return &pools[exponent][capacity>>(exponent-fineClassBits)-1<<fineClassBits]
}

// Get returns a buffer of the given length.
func Get(length int) *Buffer {
	capacity := ComputeCapacity(length)
	if buffer, ok := getPool(capacity).Get().(*Buffer); ok {
		buffer.Bytes = buffer.Bytes[:length]
		return buffer
	}
	return &Buffer{Bytes: make([]byte, length, capacity)}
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
func (b *Buffer) Release() { getPool(cap(b.Bytes)).Put(b) }

// SumLengths returns the total length of parts.
func SumLengths(parts [][]byte) int {
	total := 0
	for _, part := range parts {
		total += len(part)
	}
	return total
}
