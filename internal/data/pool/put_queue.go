package pool

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/peerlatency"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// maxPutMessagesInFlight applies to each putQueue. Further batches share the next message.
const maxPutMessagesInFlight = 4

// putBatch is the blocks of one attempt that go to one target together.
type putBatch struct {
	attempt *putAttempt
	target  placement.NodeIndex
	indexes []int
	size    int

	// The attempt owns these fields, and changes class and deadline only while the batch is in no queue.
	queue                 *putQueue
	class                 scheduling.Class
	deadline              time.Time
	isOverdue, isAnswered bool

	// request is set while the batch is in flight. queue.mutex guards it.
	request  *peerlatency.Request
	sendTime time.Time
	// err is the target's answer, and overlapping has the indexes for which it satisfies overlapsRepair.
	err         error
	overlapping []int
}

// putQueue holds the batches of one lane for one peer, whichever volumes they are from. It has no goroutine.
type putQueue struct {
	client  *Client
	lane    *putLane
	target  id.Node
	latency *peerlatency.Peer

	// mutex is held while the transport copies blocks, so no block is read after the removal of its batch.
	mutex        sync.Mutex
	batches      []*putBatch
	queuedBytes  int
	messageCount int
	// isSuspect is set from a hedge or a failure until the next reply.
	isSuspect bool
	// dueTime is when batches are sent even if they do not fill a message.
	dueTime time.Time
	timer   *time.Timer
}

// addBatch sends batch within maxDelay, unless the queue's messages are all in flight.
func (q *putQueue) addBatch(batch *putBatch, maxDelay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now := time.Now(); len(q.batches) == 0 || q.dueTime.Sub(now) > maxDelay {
		// The jitter spreads the messages to different peers.
		q.dueTime = now.Add(maxDelay - rand.N(maxDelay/2+1))
	}
	q.batches, q.queuedBytes = append(q.batches, batch), q.queuedBytes+batch.size
	q.sendMessagesLocked()
}

// removeBatch reports false if batch has been sent.
func (q *putQueue) removeBatch(batch *putBatch) (isRemoved bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.batches, batch)
	if index >= 0 {
		q.batches, q.queuedBytes = slices.Delete(q.batches, index, index+1), q.queuedBytes-batch.size
	}
	return index >= 0
}

// tryHedge reports whether other targets may receive the copies of batch. It may draw on the hedge budget.
func (q *putQueue) tryHedge(batch *putBatch, now time.Time) (isHedged bool) {
	if defect.IsEnabled(defect.SkipPutHedge) {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if batch.request != nil {
		isHedged = batch.request.TryHedge(now) == 0
	} else {
		isHedged = q.latency.GetCondition(now) == peerlatency.Stalled
	}
	q.isSuspect = q.isSuspect || isHedged
	return isHedged
}

// getRank ignores silence alone, because a sudden overload makes all peers silent, at different times.
func (q *putQueue) getRank(now time.Time) targetRank {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch condition := q.latency.GetCondition(now); {
	case condition == peerlatency.Stalled && q.isSuspect:
		return rankStalled
	case condition == peerlatency.Slow && q.lane.avoidsSlowPeers:
		return rankSlow
	default:
		return rankPreferred
	}
}

func (q *putQueue) sendMessages() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sendMessagesLocked()
}

func (q *putQueue) sendMessagesLocked() {
	if q.timer != nil {
		q.timer.Stop()
	}
	for len(q.batches) > 0 && q.messageCount < maxPutMessagesInFlight {
		if delay := time.Until(q.dueTime); delay > 0 && q.queuedBytes < q.lane.batchBytes {
			q.timer = time.AfterFunc(delay, q.sendMessages)
			return
		}
		q.sendMessageLocked(q.takeBatchesLocked())
	}
}

// takeBatchesLocked removes the batches of the next message.
func (q *putQueue) takeBatchesLocked() []*putBatch {
	count, size := 0, 0
	for _, batch := range q.batches {
		if count > 0 && (size+batch.size > 2*q.lane.batchBytes || batch.attempt.header != q.batches[0].attempt.header) {
			break
		}
		count, size = count+1, size+batch.size
	}
	taken := slices.Clone(q.batches[:count])
	q.batches, q.queuedBytes = slices.Delete(q.batches, 0, count), q.queuedBytes-size
	return taken
}

func (q *putQueue) sendMessageLocked(batches []*putBatch) {
	now, endpoint := time.Now(), q.client.config.Endpoint
	method, class := pacedPutMethod, batches[0].class
	var blocks []block.Block
	for _, batch := range batches {
		if batch.deadline.Sub(now) < putGroupDelay {
			method = putMethod
		}
		class, blocks = min(class, batch.class), slices.Grow(blocks, len(batch.indexes))
		for _, index := range batch.indexes {
			blocks = append(blocks, batch.attempt.blocks[index])
		}
	}
	if class.IsDeferrable() { // Otherwise a first scan would start a TLS handshake with every peer at once.
		endpoint.StartConnecting(q.target, getMethod.Lane)
	}
	q.client.metrics.putMessages.Inc()
	q.messageCount++
	request := q.latency.StartRequest(now)
	for _, batch := range batches {
		batch.request, batch.sendTime = &request, now
	}
	err := endpoint.Send(q.target, method.WithClass(class), func(reply []byte, err error) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.finishMessageLocked(batches, reply, err)
		if len(q.batches) > 0 {
			go q.sendMessages() // The transport's goroutine may also serve commits.
		}
	}, encodePut(batches[0].attempt.header, blocks)...)
	if err != nil {
		q.finishMessageLocked(batches, nil, err)
	}
}

func (q *putQueue) finishMessageLocked(batches []*putBatch, reply []byte, err error) {
	now, request := time.Now(), batches[0].request
	switch {
	case err == nil:
		request.RecordReply(now)
	case errors.Is(err, ErrStaleTable):
		request.RecordCancellation()
	default:
		request.RecordFailure(now)
	}
	q.messageCount--
	q.isSuspect = err != nil
	position, replyTime := 0, readMonotonic()
	for _, batch := range batches {
		if err == nil {
			batch.attempt.routing.routes[batch.target].recordConfirmation()
		}
		for _, index := range batch.indexes {
			if overlapsRepair(reply, position, batch.attempt.start, replyTime) {
				batch.overlapping = append(batch.overlapping, index)
			}
			position++
		}
		batch.request, batch.err = nil, err
		batch.attempt.answers.addAnswer(batch, now)
	}
}
