package pool

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/peerlatency"
	"github.com/varve-storage/varve/internal/sys/poller"
)

const (
	hedgeDelayPerBlock = 100 * time.Microsecond
	// overdueTimeout is how long fetches with no holder left wait for an overdue request.
	overdueTimeout = 500 * time.Millisecond
	// More than maxFaultyPeerCount overdue requests of a fanOut indicate overload, to which hedges add. Each
	// further one extends the hedge delay by its normal value, up to maxHedgeDelay.
	maxFaultyPeerCount = 5
	maxHedgeDelay      = 2 * time.Second
	// maxHashesPerLocalGet spreads the verification of a large read over several cores.
	maxHashesPerLocalGet = 48
)

type sourceKind uint8

const (
	sourceRemoteStore sourceKind = iota
	sourceLocalStore
	sourceDiskCache
)

// getSource is the target of a request. The disk cache and the local store share the latencies of this node.
type getSource struct {
	kind    sourceKind
	name    id.Node
	latency *peerlatency.Peer
}

// fanOut is a set of requests that were sent together. Their replies queue at the
// client's link and processor, so a late one does not indicate a slow peer.
type fanOut struct {
	lastReplyAt  atomic.Int64 // A value of readMonotonic, or zero.
	overdueCount atomic.Int64
}

// getRequest is one multi-get to one source.
type getRequest struct {
	client  *Client
	source  getSource
	kind    getKind
	fetches []*fetch
	sentAt  time.Duration
	tracked peerlatency.Request
	// fanOuts are the request's own and the one before it. Either may be nil.
	fanOuts [2]*fanOut

	mutex sync.Mutex
	state requestState
	timer poller.Timer
}

type requestState uint8

const (
	requestSent requestState = iota
	requestOverdue
	requestExpired
	requestAnswered
)

func (r *getRequest) isFull() bool {
	return len(r.fetches) == MaxHashesPerGet || r.source.kind != sourceRemoteStore && len(r.fetches) == maxHashesPerLocalGet
}

// computeHedgeDelay returns the least time until the request is overdue, which each reply to one of its fanOuts restarts.
func (r *getRequest) computeHedgeDelay() time.Duration {
	start, factor := r.sentAt, int64(1)
	for _, related := range r.fanOuts {
		if related != nil {
			start = max(start, time.Duration(related.lastReplyAt.Load()))
			factor = max(factor, 1+related.overdueCount.Load()-maxFaultyPeerCount)
		}
	}
	delay := min(time.Duration(factor)*r.client.router.getTrackers[r.kind].GetHedgeDelay(), maxHedgeDelay)
	return start + delay + time.Duration(len(r.fetches))*hedgeDelayPerBlock - readMonotonic()
}

// startTimer must precede send.
func (r *getRequest) startTimer() {
	r.sentAt, r.tracked = readMonotonic(), r.source.latency.StartRequest(time.Now())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = poller.AfterFunc(r.computeHedgeDelay(), r.handleTimeout)
}

// send uses the local disk on the calling goroutine only with mayBlock.
func (r *getRequest) send(mayBlock bool) {
	config, hashes := &r.client.config, make([]block.Hash, len(r.fetches))
	for index, requested := range r.fetches {
		hashes[index] = requested.hash
	}
	if r.source.kind == sourceDiskCache {
		if mayBlock && r.kind == smallGet {
			config.DiskCache.StartRead(hashes, r.handleCachedContents)
		} else {
			go config.DiskCache.StartRead(hashes, r.handleCachedContents)
		}
		return
	}
	r.client.metrics.fetchedBlocks.Add(float64(len(hashes)))
	if r.source.kind == sourceLocalStore {
		config.Local.selectReader(r.kind).startRead(hashes, mayBlock, r.handleCopies)
		return
	}
	if err := config.Endpoint.Send(r.source.name, r.kind.getMethod(), r.handleReply, encodeHashes(hashes)); err != nil {
		r.handleCopies(nil, err)
	}
}

// handleTimeout hedges the request once that is due, and expires it overdueTimeout later. A later reply is still used.
func (r *getRequest) handleTimeout() {
	r.mutex.Lock()
	previous := r.state
	switch previous {
	case requestSent:
		delay := r.computeHedgeDelay()
		if delay <= 0 {
			delay = r.tracked.TryHedge(time.Now())
		}
		if delay > 0 {
			r.timer.Reset(delay)
			r.mutex.Unlock()
			return
		}
		r.state = requestOverdue
		if own := r.fanOuts[0]; own != nil {
			own.overdueCount.Add(1)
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
		r.client.advanceFetches(r.fetches, r.kind, false)
	}
}

func (r *getRequest) handleReply(reply []byte, err error) {
	if err != nil {
		r.handleCopies(nil, err)
		return
	}
	r.handleCopies(decodeCopies(reply, len(r.fetches)))
}

func (r *getRequest) handleCopies(copies []block.Encoded, err error) {
	wasExpired := r.recordAnswer(err)
	scratch := bufferpool.Get(block.MaxPageSize)
	defer scratch.Release()
	var remaining []*fetch
	for index, pending := range r.fetches {
		var content []byte
		if err == nil {
			content = r.client.verifyCopy(r.source.name, block.Block{Hash: pending.hash, Encoded: copies[index]}, scratch.Bytes)
		}
		if content != nil {
			r.client.finishFetch(pending, copies[index], content)
			r.client.offerToDiskCache(pending, content)
		} else if !wasExpired {
			r.client.endAttempt(pending, err == nil)
			remaining = append(remaining, pending)
		}
	}
	r.client.advanceFetches(remaining, r.kind, false)
}

// recordAnswer stops the timer and updates what is known about the source.
func (r *getRequest) recordAnswer(err error) (wasExpired bool) {
	r.mutex.Lock()
	previous := r.state
	r.state = requestAnswered
	r.timer.Stop()
	r.mutex.Unlock()
	if own := r.fanOuts[0]; own != nil {
		own.lastReplyAt.Store(int64(readMonotonic()))
	}
	if err != nil {
		r.tracked.RecordFailure(time.Now())
	} else {
		r.tracked.RecordReply(time.Now())
	}
	return previous == requestExpired
}

// verifyCopy returns the content of a copy, or nil unless it is present and intact. scratch has the capacity block.MaxPageSize.
// It asks the holder of a corrupt copy to verify it; if that request is lost, the next read or scrub repeats it.
func (c *Client) verifyCopy(holder id.Node, received block.Block, scratch []byte) []byte {
	if len(received.Encoded) == 0 {
		return nil
	}
	content, err := received.GetVerifiedContent(scratch)
	if err != nil {
		c.metrics.corruptCopies.Inc()
		c.config.Logger.Warn("skipped a corrupt copy", "holder", holder, "hash", received.Hash, "error", err)
		_ = c.config.Endpoint.Send(holder, verifyMethod, func([]byte, error) {}, encodeHashes([]block.Hash{received.Hash}))
	}
	return content
}
