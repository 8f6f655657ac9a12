// Package bufferpool recycles byte buffers in power-of-two size classes.
//
// Invariants: a buffer's initial content is arbitrary, and nothing refers to it
// after Release. Go's collector frees buffers that stay unused.
package bufferpool

import (
	"math/bits"
	"sync"
)

const minCapacity = 512

// Buffer is a pooled byte slice. The holder may reslice Bytes within its capacity,
// keeping its start.
type Buffer struct {
	Bytes []byte
}

var pools [bits.UintSize]sync.Pool

func getSizeClass(length int) int { return bits.Len(uint(max(length, minCapacity) - 1)) }

// Get returns a buffer of the given length.
func Get(length int) *Buffer {
	class := getSizeClass(length)
	if buffer, ok := pools[class].Get().(*Buffer); ok {
		buffer.Bytes = buffer.Bytes[:length]
		return buffer
	}
	return &Buffer{Bytes: make([]byte, length, 1<<class)}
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
		larger := Get(required)
		b.Bytes, larger.Bytes = append(larger.Bytes[:0], b.Bytes...), b.Bytes
		larger.Release()
	}
	for _, part := range parts {
		b.Bytes = append(b.Bytes, part...)
	}
}

// Release returns the buffer to its pool.
func (b *Buffer) Release() { pools[getSizeClass(cap(b.Bytes))].Put(b) }

// SumLengths returns the total length of parts.
func SumLengths(parts [][]byte) int {
	total := 0
	for _, part := range parts {
		total += len(part)
	}
	return total
}
