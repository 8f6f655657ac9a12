package catalog

import (
	"context"
	"sync"

	"github.com/varve-storage/varve/internal/base/notify"
)

// Beyond maxReadCallCount calls in flight, up to maxKeysPerRead gets share one, which costs both ends far more than a key does.
const (
	maxReadCallCount = 2
	maxKeysPerRead   = 64
)

// readQueue holds the gets that wait for a call. That call starts after them, so they stay linearizable.
type readQueue struct {
	mutex     sync.Mutex
	callCount int
	batches   []*readBatch
}

type readBatch struct {
	keys []string
	// done is closed once entries and err are final.
	done    chan struct{}
	entries map[string]Entry
	err     error
}

// addKey returns nil if the caller may read by itself. It must then call takeBatch.
func (q *readQueue) addKey(key string) *readBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.callCount < maxReadCallCount {
		q.callCount++
		return nil
	}
	if count := len(q.batches); count == 0 || len(q.batches[count-1].keys) == maxKeysPerRead {
		q.batches = append(q.batches, &readBatch{done: make(chan struct{})})
	}
	last := q.batches[len(q.batches)-1]
	last.keys = append(last.keys, key)
	return last
}

// takeBatch ends a call, and returns the batch that takes its place, or nil.
func (q *readQueue) takeBatch() (next *readBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.batches) == 0 {
		q.callCount--
		return nil
	}
	next, q.batches[0], q.batches = q.batches[0], nil, q.batches[1:]
	return next
}

// Get implements Store.
func (c *Client) Get(ctx context.Context, key string) (Entry, error) {
	batch := c.reads.addKey(key)
	if batch == nil {
		defer c.startNextRead()
		return c.readKey(ctx, key)
	}
	if err := notify.Wait(ctx, batch.done); err != nil {
		return Entry{}, convertError(err)
	}
	if batch.err != nil { // The cause may be the record of another key.
		return c.readKey(ctx, key)
	}
	entry := batch.entries[key]
	entry.Key = key
	return entry, nil
}

// startNextRead reads a batch with a transaction whose conditions all fail, which needs no log entry.
func (c *Client) startNextRead() {
	batch := c.reads.takeBatch()
	if batch == nil {
		return
	}
	go func() {
		defer c.startNextRead()
		conditions := make([]Condition, len(batch.keys))
		for index, key := range batch.keys {
			conditions[index] = Condition{Key: key, Revision: -1}
		}
		outcome, err := c.runTransaction(context.Background(), "get", conditions, nil)
		batch.entries, batch.err = outcome.Current, err
		close(batch.done)
	}()
}
