package pool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/bufferpool"
	"github.com/varve-storage/varve/internal/placement"
)

const (
	maxPutBatchBytes      = 960 << 10
	maxPutMessageBytes    = 2000 << 10
	maxPutMessagesPerPeer = 4
	// putSlotsPerCore limits the messages in flight to all peers. A put in a large cluster is
	// hundreds of messages, and log appends would otherwise wait behind all of them.
	putSlotsPerCore = 4
	// putSlotTimeout is how long a message holds its slot, so that slow peers do not block others.
	putSlotTimeout = 20 * time.Millisecond
	// slowPutPenaltyFactor times the latency of an overdue put is how long its peer is avoided.
	slowPutPenaltyFactor = 2
)

// putBatch is the blocks of one attempt that go to one target together.
type putBatch struct {
	attempt *putAttempt
	target  placement.NodeIndex
	indexes []int
	size    int
	err     error // The target's answer.
	// lastRepairStart is the result of decodeRepairStart for that answer.
	lastRepairStart time.Duration
}

// putQueue holds the batches for one peer. Batches that wait for a free sender
// share a message, whichever volumes they are from.
type putQueue struct {
	mutex       sync.Mutex
	batches     []*putBatch
	senderCount int
	// timer moves deferred to batches at dueAt, which is a value of readMonotonic.
	deferred []*putBatch
	timer    *time.Timer
	dueAt    time.Duration
}

func (c *Client) enqueueBatches(target *peer, batches ...*putBatch) {
	if len(batches) == 0 {
		return
	}
	queue := &target.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.batches)+len(batches) > cap(queue.batches) {
		queue.batches = slices.DeleteFunc(queue.batches, (*putBatch).isObsolete)
	}
	queue.batches = append(queue.batches, batches...)
	if queue.senderCount < maxPutMessagesPerPeer {
		queue.senderCount++
		go func() {
			for c.sendNextMessage(target) {
			}
		}()
	}
}

// sendNextMessage waits for a slot in putSlots, and reports whether target had a batch.
func (c *Client) sendNextMessage(target *peer) (hadBatch bool) {
	// Neither the context nor the operation can fail.
	_ = c.putSlots.RunOperation(context.Background(), putSlotTimeout, func() error {
		batches := target.queue.takeBatches()
		if hadBatch = len(batches) > 0; hadBatch {
			c.sendBatches(target, batches)
		}
		return nil
	})
	return hadBatch
}

// takeBatches removes the batches of the next message. If there are none, the
// calling sender must end.
func (q *putQueue) takeBatches() []*putBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, size := 0, 0
	for _, batch := range q.batches {
		size += batch.size
		if count > 0 && (size > maxPutMessageBytes || batch.attempt.header != q.batches[0].attempt.header) {
			break
		}
		count++
	}
	if count == 0 {
		q.senderCount--
	}
	taken := slices.Clone(q.batches[:count])
	q.batches = slices.Delete(q.batches, 0, count)
	return taken
}

func (c *Client) sendBatches(target *peer, batches []*putBatch) {
	size, canGroup := putHeaderSize, true
	for _, batch := range batches {
		size, canGroup = size+batch.size, canGroup && batch.attempt.canGroup()
	}
	message := bufferpool.Get(size)
	defer message.Release()
	message.Bytes = appendPutHeader(message.Bytes[:0], batches[0].attempt.header)
	for _, batch := range batches {
		message.Bytes = batch.appendBlocks(message.Bytes)
	}
	if len(message.Bytes) == putHeaderSize {
		return
	}
	reply, err := c.sendPutMessage(target, message.Bytes, canGroup)
	for _, batch := range batches {
		batch.err, batch.lastRepairStart = err, decodeRepairStart(reply)
		batch.attempt.addAnswer(batch)
	}
}

// sendPutMessage waits until the peer answers or the transport gives up on it.
func (c *Client) sendPutMessage(target *peer, message []byte, canGroup bool) ([]byte, error) {
	c.metrics.putMessages.Inc()
	start, method, serverDelay := time.Now(), putMethod, time.Duration(0)
	if canGroup {
		method, serverDelay = pacedPutMethod, putGroupDelay
	}
	overdueTimer := time.AfterFunc(serverDelay+c.putHedging.getDelay(), func() { target.puts.overdueCount.Add(1) })
	reply, err := c.config.Endpoint.Call(context.Background(), target.name, method, message)
	latency := max(time.Since(start)-serverDelay, 0)
	if err == nil {
		target.recordConfirmation()
		c.putHedging.recordLatency(latency)
	} else if !errors.Is(err, ErrStaleTable) {
		target.puts.recordFailure()
	}
	if !overdueTimer.Stop() {
		target.puts.finishOverdue(slowPutPenaltyFactor * latency)
	}
	return reply, err
}

func (b *putBatch) getPeer() *peer { return b.attempt.routing.routes[b.target].peer }

func (b *putBatch) isObsolete() bool {
	b.attempt.blocksMutex.RLock()
	defer b.attempt.blocksMutex.RUnlock()
	return b.attempt.blocks == nil
}

// appendBlocks appends nothing if the attempt has ended.
func (b *putBatch) appendBlocks(message []byte) []byte {
	b.attempt.blocksMutex.RLock()
	defer b.attempt.blocksMutex.RUnlock()
	if b.attempt.blocks != nil {
		for _, index := range b.indexes {
			message = appendPutBlock(message, b.attempt.blocks[index])
		}
	}
	return message
}
