package pool

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/placement"
)

// fetch is the attempt to get one block by asking its holders one at a time. It
// has no goroutine: replies and timers advance it. It ends with the block, or
// without it and without any claim that the block does not exist.
type fetch struct {
	hash    block.Hash
	routing *routing
	// isShared means that concurrent misses join the fetch and that it fills the cache.
	isShared bool
	// isProbe ends the fetch at the first owner that lacks the block.
	isProbe bool
	// mayReadInline means that nothing waits for the goroutine that starts the fetch, so it may submit a local
	// disk read. Later attempts may run on the reader of a connection.
	mayReadInline bool

	// The mutex of the hash's fetchShard guards the remaining fields.
	isFinished       bool
	triedSlots       uint64 // Bit mask of positions in the partition's holders.
	outstandingCount int8
	absentCount      int8
	waiters          []waiter
	firstWaiter      [1]waiter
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
func (c *Client) joinFetch(routing *routing, hash block.Hash, isShared bool, added waiter) *fetch {
	shard := c.lockShard(hash)
	defer shard.mutex.Unlock()
	if running := shard.byHash[hash]; running != nil && isShared {
		running.waiters = append(running.waiters, added)
		return nil
	}
	created := &fetch{hash: hash, routing: routing, isShared: isShared, firstWaiter: [1]waiter{added}}
	created.waiters = created.firstWaiter[:]
	if isShared {
		shard.byHash[hash] = created
	}
	return created
}

// advanceFetches asks one more holder for each unfinished fetch, in as few
// requests as possible. All fetches rank equal holders in the same order, so
// blocks that were put together are mostly read from adjacent records.
func (c *Client) advanceFetches(fetches []*fetch, isBackground bool) {
	now := readMonotonic()
	requests := map[*peer]*getRequest{}
	var fanOuts [2]*fanOut
	if len(fetches) > 1 && !isBackground {
		current := new(fanOut)
		fanOuts = [2]*fanOut{current, c.newestFanOut.Swap(current)}
	}
	for _, pending := range fetches {
		seed := binary.LittleEndian.Uint64(fetches[0].hash[8:])
		shard := c.lockShard(pending.hash)
		mayReadInline := pending.mayReadInline && pending.triedSlots == 0
		next, isExhausted := pending.claimNextHolder(now, seed)
		shard.mutex.Unlock()
		if isExhausted {
			c.finishFetch(pending, nil, nil)
		}
		if next == nil {
			continue
		}
		request := requests[next.peer]
		if request == nil {
			isLocal := next.distance == distanceLocal && c.config.Local != nil
			request = &getRequest{client: c, peer: next.peer, isLocal: isLocal, isBackground: isBackground, mayReadInline: mayReadInline, fanOuts: fanOuts}
			requests[next.peer] = request
		}
		if request.fetches = append(request.fetches, pending); request.isFull() {
			delete(requests, next.peer)
			request.send()
		}
	}
	for _, request := range requests {
		request.send()
	}
}

// claimNextHolder returns the best holder that was not asked yet, if any, and
// whether the fetch should end without the block.
func (f *fetch) claimNextHolder(now time.Duration, seed uint64) (next *route, isExhausted bool) {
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
		tieBreaker := uint8(rand.NewPCG(seed, uint64(holder)).Uint64())
		if cost := computeCost(slot, &f.routing.routes[holder], now)<<8 | int(tieBreaker); cost < bestCost {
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

// computeCost orders holders: responsive owners, penalized owners, other holders,
// unresponsive nodes. Within each class the nearest is first.
func computeCost(slot int, candidate *route, now time.Duration) int {
	class := 0
	switch condition := candidate.gets.getCondition(candidate.isUp, now); {
	case condition == conditionUnresponsive:
		class = 3
	case slot >= placement.OwnerCount:
		class = 2
	case condition == conditionPenalized:
		class = 1
	}
	return class<<8 | int(candidate.distance)
}

// finishFetch passes a verified block, or its lack if encoded is nil, to the
// waiters. Only the first call for a fetch has an effect.
func (c *Client) finishFetch(finished *fetch, encoded block.Encoded, content []byte) {
	if encoded != nil && finished.isShared {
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
		case encoded == nil:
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
