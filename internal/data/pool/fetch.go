package pool

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/peerlatency"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// fetch is the attempt to get one block by asking its holders one at a time. It
// has no goroutine: replies and timers advance it. It ends with the block, or
// without it and without any claim that the block does not exist.
type fetch struct {
	hash    block.Hash
	routing *routing
	// isShared means that concurrent misses join the fetch and that it uses the disk cache and fills both caches.
	isShared bool
	// isProbe ends the fetch at the first owner that lacks the block.
	isProbe bool
	// isScan marks a part of a prefetch or of a large read.
	isScan bool

	// The mutex of the hash's fetchShard guards the remaining fields.
	isFinished, hasTriedDiskCache bool
	triedSlots                    uint64 // Bit mask of positions in the partition's holders.
	outstandingCount              int8
	absentCount                   int8
	// pacer has the first request of a spread prefetch.
	pacer       *requestPacer
	waiters     []waiter
	firstWaiter [1]waiter
}

// waiter is one index of a call. A prefetch has no call.
type waiter struct {
	call  *getCall
	index int
}

type fetchShard struct {
	mutex  sync.Mutex
	byHash map[block.Hash]*fetch // The unfinished shared fetches.
}

func (c *Client) lockShard(hash block.Hash) *fetchShard {
	shard := &c.fetches[getShardIndex(hash)]
	shard.mutex.Lock()
	return shard
}

// joinFetch adds a waiter to a running fetch and returns nil, or returns a new
// fetch that the caller must advance.
func (c *Client) joinFetch(routing *routing, hash block.Hash, isShared bool, added waiter, pacer *requestPacer) *fetch {
	shard := c.lockShard(hash)
	defer shard.mutex.Unlock()
	if running := shard.byHash[hash]; running != nil && isShared {
		running.waiters = append(running.waiters, added)
		if added.call != nil && running.pacer != nil {
			running.pacer.expediteRequests()
		}
		return nil
	}
	created := &fetch{hash: hash, routing: routing, isShared: isShared, pacer: pacer, firstWaiter: [1]waiter{added}}
	created.waiters = created.firstWaiter[:]
	if isShared {
		shard.byHash[hash] = created
	}
	return created
}

// advanceFetches asks one more source for each unfinished fetch.
func (c *Client) advanceFetches(fetches []*fetch, kind getKind, mayBlock bool) {
	sendRequests(c.planRequests(fetches, kind), mayBlock)
}

// planRequests claims one more source for each unfinished fetch, in as few requests as possible. All fetches
// rank equal holders in the same order, so blocks that were put together are mostly read from adjacent records.
func (c *Client) planRequests(fetches []*fetch, kind getKind) (requests []*getRequest) {
	if len(fetches) == 0 {
		return nil
	}
	order := holderOrder{kind: kind, now: time.Now(), seed: binary.LittleEndian.Uint64(fetches[0].hash[8:])}
	if kind == smallGet {
		order.endpoint = c.config.Endpoint
	}
	var fanOuts [2]*fanOut
	if kind == largeGet {
		current := new(fanOut)
		fanOuts = [2]*fanOut{current, c.newestFanOut.Swap(current)}
	}
	openRequests := map[getSource]*getRequest{}
	for _, pending := range fetches {
		source, exists := c.claimNextSource(pending, order)
		if !exists {
			continue
		}
		request := openRequests[source]
		if request == nil || request.isFull() {
			request = &getRequest{client: c, source: source, kind: kind, fanOuts: fanOuts}
			openRequests[source], requests = request, append(requests, request)
		}
		request.fetches = append(request.fetches, pending)
	}
	return requests
}

// With mayBlock, sendRequests submits the local disk reads itself, after every hedge timer has started.
func sendRequests(requests []*getRequest, mayBlock bool) {
	for _, request := range requests {
		request.startTimer()
		if request.source.kind == sourceRemoteStore {
			request.send(mayBlock)
		}
	}
	for _, request := range requests {
		if request.source.kind != sourceRemoteStore {
			request.send(mayBlock)
		}
	}
}

// claimNextSource ends a fetch that has no source left. A slow local disk is not worth its cache.
func (c *Client) claimNextSource(pending *fetch, order holderOrder) (source getSource, exists bool) {
	kind := order.kind
	isCached := pending.isShared && c.config.DiskCache != nil && c.config.DiskCache.HasBlock(pending.hash) &&
		c.localGets.getCondition(kind, distanceLocal, order.now) == peerlatency.Responsive
	shard := c.lockShard(pending.hash)
	if isCached && !pending.hasTriedDiskCache && !pending.isFinished {
		pending.hasTriedDiskCache = true
		pending.outstandingCount++
		shard.mutex.Unlock()
		return getSource{kind: sourceDiskCache, name: c.router.self, latency: c.localGets[kind]}, true
	}
	next, isExhausted := pending.claimNextHolder(order)
	shard.mutex.Unlock()
	if isExhausted {
		c.finishFetch(pending, nil, nil)
	}
	if next == nil {
		return getSource{}, false
	}
	source = getSource{kind: sourceRemoteStore, name: next.name, latency: next.gets[kind]}
	if next.distance == distanceLocal && c.config.Local != nil {
		source.kind = sourceLocalStore
	}
	return source, true
}

// claimNextHolder returns the best holder that was not asked yet, if any, and
// whether the fetch should end without the block.
func (f *fetch) claimNextHolder(order holderOrder) (next *route, isExhausted bool) {
	if f.isFinished {
		return nil, false
	}
	if f.isProbe && f.absentCount > 0 {
		return nil, true
	}
	holders := f.routing.table.GetHolders(f.routing.table.GetPartition(f.hash))
	if f.absentCount > 1 && len(holders)-int(f.absentCount) < placement.OwnerCount {
		return nil, true // Too few holders are left to have all three copies.
	}
	if f.isProbe {
		holders = holders[:placement.OwnerCount] // A spare normally lacks the block.
	}
	bestSlot, bestCost := -1, math.MaxInt
	for slot, holder := range holders[:min(len(holders), 64)] {
		if f.triedSlots&(1<<slot) != 0 {
			continue
		}
		tieBreaker := uint8(rand.NewPCG(order.seed, uint64(holder)).Uint64())
		if cost := order.computeCost(slot, &f.routing.routes[holder])<<8 | int(tieBreaker); cost < bestCost {
			bestSlot, bestCost = slot, cost
		}
	}
	if bestSlot < 0 {
		return nil, f.outstandingCount == 0
	}
	f.triedSlots |= 1 << bestSlot
	f.outstandingCount++
	return &f.routing.routes[holders[bestSlot]], false
}

// awakeDuration is about how long the event loop of a peer polls after a reply.
const awakeDuration = time.Millisecond

// holderOrder ranks the holders for fetches that advance together.
type holderOrder struct {
	kind getKind
	now  time.Time
	seed uint64
	// endpoint is set for a small get, whose latency and CPU time are mostly the wake-ups or the polling of its holders.
	endpoint *transport.Endpoint
}

// computeCost orders holders: responsive owners, slow owners, other holders,
// unresponsive nodes. Within each class the nearest is first, and then one that the log keeps awake.
func (o holderOrder) computeCost(slot int, candidate *route) int {
	class := 0
	switch condition := candidate.gets.getCondition(o.kind, candidate.distance, o.now); {
	case !candidate.isUp || condition == peerlatency.Stalled:
		class = 3
	case slot >= placement.OwnerCount:
		class = 2
	case condition == peerlatency.Slow:
		class = 1
	}
	cost := class<<8 | int(candidate.distance)<<1
	if class == 0 && o.endpoint != nil && !o.endpoint.HasRepliedSince(candidate.name, transport.LaneLog, o.now.Add(-awakeDuration)) {
		cost++
	}
	return cost
}

// finishFetch passes a verified block, or its lack if content is nil, to the
// waiters. Only the first call for a fetch has an effect.
func (c *Client) finishFetch(finished *fetch, encoded block.Encoded, content []byte) {
	if content != nil && finished.isShared {
		c.cache.addContent(finished.hash, content)
	}
	shard := c.lockShard(finished.hash)
	if finished.isShared && !finished.isFinished {
		delete(shard.byHash, finished.hash)
	}
	waiters := finished.waiters
	finished.isFinished, finished.waiters = true, nil
	shard.mutex.Unlock()
	for _, waiting := range waiters {
		switch {
		case waiting.call == nil:
			c.prefetchCount.Add(-1)
		case content == nil:
			waiting.call.reportMissing(waiting.index)
		default:
			waiting.call.deliverBlock(waiting.index, encoded, content)
		}
	}
}

// endAttempt records that a holder has not supplied the block.
func (c *Client) endAttempt(pending *fetch, isAbsent bool) {
	shard := c.lockShard(pending.hash)
	defer shard.mutex.Unlock()
	pending.outstandingCount--
	if isAbsent {
		pending.absentCount++
	}
}
