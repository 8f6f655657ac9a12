package transport

import (
	"slices"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// maxSharedBufferSize bounds a buffer of several frames, so that it is sent with one system call.
const maxSharedBufferSize = writeChunkSize

// sendQueue holds encoded frames in a list of buffers, so that its memory follows its length.
type sendQueue struct {
	buffers []*bufferpool.Buffer
	length  int
}

func (q *sendQueue) addFrame(header frameHeader, parts [][]byte) {
	frameLength := frameHeaderSize + bufferpool.SumLengths(parts)
	if count := len(q.buffers); count == 0 || len(q.buffers[count-1].Bytes)+frameLength > maxSharedBufferSize {
		added := bufferpool.Get(frameLength)
		added.Bytes = added.Bytes[:0]
		q.buffers = append(q.buffers, added)
	}
	appendFrame(q.buffers[len(q.buffers)-1], header, parts)
	q.length += frameLength
}

// takeBuffer removes the oldest frames of a queue that is not empty. The caller releases them.
func (q *sendQueue) takeBuffer() *bufferpool.Buffer {
	taken := q.buffers[0]
	q.buffers = slices.Delete(q.buffers, 0, 1)
	q.length -= len(taken.Bytes)
	return taken
}
