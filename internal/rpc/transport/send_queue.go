package transport

import (
	"slices"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// maxSharedBufferSize bounds a buffer of several frames, so that it is sent with one system call.
const maxSharedBufferSize = writeChunkSize

// queuedFrames is the content of buffer, followed by parts that are not copied yet.
type queuedFrames struct {
	buffer *bufferpool.Buffer
	parts  [][]byte
}

// joinParts returns all of f in f.buffer, which may be nil.
func (f queuedFrames) joinParts() *bufferpool.Buffer {
	if len(f.parts) > 0 {
		f.buffer.Append(f.parts...)
	}
	return f.buffer
}

// keepParts returns the parts that the goroutine that takes the frame will copy, and those that the sender must.
func keepParts(header frameHeader, parts [][]byte) (kept, copied [][]byte) {
	if header.hasImmutableParts && bufferpool.SumLengths(parts) > maxInlineWrite {
		return slices.Clone(parts), nil
	}
	return nil, parts
}

// sendQueue holds encoded frames in a list of buffers, so that its memory follows its length.
type sendQueue struct {
	entries []queuedFrames
	length  int
}

func (q *sendQueue) addFrame(header frameHeader, parts [][]byte) {
	bodyLength := bufferpool.SumLengths(parts)
	kept, copied := keepParts(header, parts)
	copiedLength := frameHeaderSize + bufferpool.SumLengths(copied)
	if count := len(q.entries); count == 0 || q.entries[count-1].parts != nil || len(q.entries[count-1].buffer.Bytes)+copiedLength > maxSharedBufferSize {
		added := bufferpool.Get(copiedLength)
		added.Bytes = added.Bytes[:0]
		q.entries = append(q.entries, queuedFrames{buffer: added})
	}
	last, encoded := &q.entries[len(q.entries)-1], encodeFrameHeader(header, bodyLength)
	last.buffer.Append(encoded[:])
	last.buffer.Append(copied...)
	last.parts, q.length = kept, q.length+frameHeaderSize+bodyLength
}

// takeOldest removes the first entry of a queue that is not empty. The caller releases its buffer.
func (q *sendQueue) takeOldest() queuedFrames {
	taken := q.entries[0]
	q.entries = slices.Delete(q.entries, 0, 1)
	q.length -= len(taken.buffer.Bytes) + bufferpool.SumLengths(taken.parts)
	return taken
}
