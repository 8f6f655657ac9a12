package diskcache

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
)

const (
	maxQueuedChunkCount = 16
	// MaxBatchBytes fits in half of the queue.
	MaxBatchBytes = 1 << 20
	// chunkDelay is how long a chunk waits for further blocks.
	chunkDelay = time.Second
)

// chunkQueue holds the blocks that are not yet written. Its last chunk receives further blocks.
type chunkQueue struct {
	chunkAdded, chunkRemoved chan struct{}

	mutex  sync.Mutex
	chunks []*chunk
}

func newChunkQueue() *chunkQueue {
	return &chunkQueue{chunkAdded: make(chan struct{}, 1), chunkRemoved: make(chan struct{}, 1)}
}

func (q *chunkQueue) addBlock(k key, content []byte) (isQueued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.chunks) == 0 || !q.chunks[len(q.chunks)-1].hasRoom(content) {
		if len(q.chunks) == maxQueuedChunkCount {
			return false
		}
		q.chunks = append(q.chunks, newChunk())
		notify.Send(q.chunkAdded)
	}
	q.chunks[len(q.chunks)-1].appendBlock(k, content)
	return true
}

func (q *chunkQueue) countChunks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.chunks)
}

// waitForChunk waits until the first chunk is full or has waited for chunkDelay.
func (q *chunkQueue) waitForChunk(ctx context.Context) error {
	var timeout <-chan time.Time
	for count := q.countChunks(); count < 2; count = q.countChunks() {
		if count == 1 && timeout == nil {
			timeout = time.After(chunkDelay)
		}
		select {
		case <-q.chunkAdded:
		case <-timeout:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return ctx.Err()
}

func (q *chunkQueue) waitForRoom(ctx context.Context) error {
	for q.countChunks() > maxQueuedChunkCount/2 {
		if err := notify.Wait(ctx, q.chunkRemoved); err != nil {
			return err
		}
	}
	notify.Send(q.chunkRemoved) // For the next waiter.
	return nil
}

// takeChunk returns nil if the queue is empty. The caller releases the chunk's buffer.
func (q *chunkQueue) takeChunk() (first *chunk) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.chunks) > 0 {
		first = q.chunks[0]
		q.chunks = slices.Delete(q.chunks, 0, 1)
		notify.Send(q.chunkRemoved)
	}
	return first
}

func (q *chunkQueue) discardChunks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, discarded := range q.chunks {
		discarded.buffer.Release()
	}
	q.chunks = nil
	notify.Send(q.chunkRemoved)
}
