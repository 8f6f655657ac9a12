package pool

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
	"github.com/varve-storage/varve/internal/id"
)

const (
	hedgeDelayPerBlock = 100 * time.Microsecond
	// overdueTimeout is how long fetches with no holder left wait for an overdue request.
	overdueTimeout = 500 * time.Millisecond
	// slowGetPenaltyFactor times the latency of an overdue get is how long its peer is avoided.
	slowGetPenaltyFactor = 20
	// More than maxFaultyPeerCount overdue peers indicate overload, to which hedges add. Each
	// further one extends the hedge delay by its normal value, up to maxOverloadHedgeDelay.
	maxFaultyPeerCount    = 5
	maxOverloadHedgeDelay = 2 * time.Second
)

type requestState uint8

const (
	requestSent requestState = iota
	requestOverdue
	requestExpired
	requestAnswered
)

// fanOut is a set of requests that were sent together. Their replies queue at the
// client's link and processor, so a late one does not indicate a slow peer.
type fanOut struct {
	lastReplyAt atomic.Int64 // A value of readMonotonic, or zero.
}

// getRequest is one multi-get to one peer.
type getRequest struct {
	client                *Client
	peer                  *peer
	isLocal, isBackground bool
	mayReadInline         bool
	fetches               []*fetch
	sentAt                time.Duration
	// fanOuts are the request's own and the one before it. Either may be nil.
	fanOuts [2]*fanOut

	mutex sync.Mutex
	state requestState
	timer *time.Timer
}

// isFull limits a local request to one read task, so that its reader also
// verifies the blocks and the reply has one part.
func (r *getRequest) isFull() bool {
	return len(r.fetches) == MaxHashesPerGet || (r.isLocal && len(r.fetches) == hashesPerReadTask)
}

func (r *getRequest) getHedgePolicy() *hedgePolicy {
	if r.isBackground {
		return &r.client.backgroundGetHedging
	}
	return &r.client.getHedging
}

// computeHedgeDelay returns the time until the request is overdue, which each reply to one of its fanOuts restarts.
func (r *getRequest) computeHedgeDelay() time.Duration {
	start := r.sentAt
	for _, related := range r.fanOuts {
		if related != nil {
			start = max(start, time.Duration(related.lastReplyAt.Load()))
		}
	}
	factor := 1 + max(r.client.overdueGetPeerCount.Load()-maxFaultyPeerCount, 0)
	return start + min(time.Duration(factor)*r.getHedgePolicy().getDelay(), maxOverloadHedgeDelay) + time.Duration(len(r.fetches))*hedgeDelayPerBlock - readMonotonic()
}

func (r *getRequest) send() {
	hashes := bufferpool.Get(len(r.fetches) * block.HashSize)
	defer hashes.Release()
	for index, requested := range r.fetches {
		copy(hashes.Bytes[index*block.HashSize:], requested.hash[:])
	}
	r.client.metrics.fetchedBlocks.Add(float64(len(r.fetches)))
	r.sentAt = readMonotonic()
	r.mutex.Lock()
	r.timer = time.AfterFunc(r.computeHedgeDelay(), r.handleTimeout)
	r.mutex.Unlock()
	if r.isLocal {
		if readers := r.client.config.Local.selectReaders(r.isBackground); r.mayReadInline {
			readers.startInlineRead(hashes.Bytes, r)
		} else {
			readers.startRead(hashes.Bytes, r)
		}
		return
	}
	method := getMethod
	if r.isBackground {
		method = backgroundGetMethod
	}
	if err := r.client.config.Endpoint.Send(r.peer.name, method, r.handleReply, hashes.Bytes); err != nil {
		r.Fail(err)
	}
}

// Reply implements readResponder for a local request.
func (r *getRequest) Reply(parts ...[]byte) {
	if len(parts) == 1 {
		r.handleReply(parts[0], nil)
		return
	}
	joined := bufferpool.Join(parts)
	defer joined.Release()
	r.handleReply(joined.Bytes, nil)
}

// Fail implements readResponder.
func (r *getRequest) Fail(err error) { r.handleReply(nil, err) }

// handleTimeout hedges the request when it first runs, and expires it the second
// time. A later reply is still used.
func (r *getRequest) handleTimeout() {
	r.mutex.Lock()
	previous := r.state
	switch previous {
	case requestSent:
		if delay := r.computeHedgeDelay(); delay > 0 {
			r.timer.Reset(delay)
			r.mutex.Unlock()
			return
		}
		r.state = requestOverdue
		if r.peer.gets.overdueCount.Add(1) == 1 {
			r.client.overdueGetPeerCount.Add(1)
		}
		r.timer.Reset(overdueTimeout)
		r.client.metrics.hedgedGets.Inc()
	case requestOverdue:
		r.state = requestExpired
		for _, pending := range r.fetches {
			r.client.endAttempt(pending, false)
		}
	}
	r.mutex.Unlock()
	if previous != requestAnswered {
		r.client.advanceFetches(r.fetches, r.isBackground)
	}
}

func (r *getRequest) handleReply(reply []byte, err error) {
	wasExpired := r.recordAnswer(err)
	content := bufferpool.Get(block.MaxPageSize)
	defer content.Release()
	var remaining []*fetch
	for _, pending := range r.fetches {
		var encoded block.Encoded
		if err == nil {
			encoded, reply, err = cutEncoded(reply)
		}
		if r.client.verifyCopy(r.peer.name, block.Block{Hash: pending.hash, Encoded: encoded}, content) {
			r.client.finishFetch(pending, encoded, content.Bytes)
		} else if !wasExpired {
			r.client.endAttempt(pending, err == nil)
			remaining = append(remaining, pending)
		}
	}
	if len(remaining) > 0 {
		r.client.advanceFetches(remaining, r.isBackground)
	}
}

// recordAnswer stops the timer and updates what is known about the peer.
func (r *getRequest) recordAnswer(err error) (wasExpired bool) {
	r.mutex.Lock()
	previous := r.state
	r.state = requestAnswered
	r.timer.Stop()
	r.mutex.Unlock()
	now := readMonotonic()
	if own := r.fanOuts[0]; own != nil {
		own.lastReplyAt.Store(int64(now))
	}
	latency := now - r.sentAt
	if err != nil {
		r.peer.gets.recordFailure()
	} else {
		r.getHedgePolicy().recordLatency(latency)
	}
	if previous != requestSent && r.peer.gets.finishOverdue(slowGetPenaltyFactor*latency) == 0 {
		r.client.overdueGetPeerCount.Add(-1)
	}
	return previous == requestExpired
}

// verifyCopy decodes a copy into content, whose capacity is block.MaxPageSize, and
// reports whether it is present and intact. It asks the holder of a corrupt copy
// to verify it; if that request is lost, the next read or scrub repeats it.
func (c *Client) verifyCopy(holder id.Node, received block.Block, content *bufferpool.Buffer) bool {
	if len(received.Encoded) == 0 {
		return false
	}
	decoded, err := received.AppendVerifiedContent(content.Bytes[:0])
	if err != nil {
		c.metrics.corruptCopies.Inc()
		c.config.Logger.Warn("skipped a corrupt copy", "holder", holder, "hash", received.Hash, "error", err)
		_ = c.config.Endpoint.Send(holder, verifyMethod, func([]byte, error) {}, encodeHashes([]block.Hash{received.Hash}))
		return false
	}
	content.Bytes = decoded
	return true
}
