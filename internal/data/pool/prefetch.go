package pool

import (
	"time"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	// maxPrefetches bounds the blocks that Prefetch has in flight.
	maxPrefetches = 8192
	// prefetchBlocksPerNode amortizes the cost of a request, because a batch spreads over all nodes.
	prefetchBlocksPerNode = 16
	// A batch has from basePrefetchBatch to maxPrefetchBatch blocks, and down to
	// minPrefetchBatch while other readers also fill the cache.
	minPrefetchBatch, basePrefetchBatch, maxPrefetchBatch = 64, 512, 3072
)

// PrefetchBatch is the size of the Prefetch calls of one sequential reader.
type PrefetchBatch struct {
	BlockCount     int
	cacheFillCount int64
}

// SizePrefetchBatch returns the size of a reader's next batch. previous is the result
// that the reader got one batch ago, or the zero value.
func (c *Client) SizePrefetchBatch(previous PrefetchBatch) PrefetchBatch {
	next := PrefetchBatch{BlockCount: basePrefetchBatch, cacheFillCount: c.cacheFillCount.Load()}
	if routing := c.router.getRouting(); routing != nil {
		next.BlockCount = min(max(len(routing.routes)*prefetchBlocksPerNode, basePrefetchBatch), maxPrefetchBatch)
	}
	// A block is read up to four batches after its prefetch, and the cache must not evict it before.
	if filledCount := next.cacheFillCount - previous.cacheFillCount; previous.BlockCount > 0 && filledCount > 0 {
		maxFilledCount := int64(c.cache.getCapacityBytes() / block.Size / 5)
		limit := int(int64(previous.BlockCount) * maxFilledCount / filledCount)
		next.BlockCount = min(next.BlockCount, max(limit, minPrefetchBatch))
	}
	return next
}

// Prefetch starts to load blocks into the cache. It does not block, and ignores
// the blocks that exceed its limit of blocks in flight. Its requests may take up to spread to start, until a get needs one of the blocks.
func (c *Client) Prefetch(hashes []block.Hash, spread time.Duration) {
	routing := c.router.getRouting()
	if routing == nil {
		return
	}
	var started []*fetch
	pacer := new(requestPacer)
	for _, hash := range hashes {
		if c.cache.hasContent(hash) {
			continue
		}
		if c.prefetchCount.Add(1) > maxPrefetches {
			c.prefetchCount.Add(-1)
			break
		}
		if created := c.joinFetch(routing, hash, true, waiter{}, pacer); created != nil {
			created.isScan = true
			started = append(started, created)
		}
	}
	c.cacheFillCount.Add(int64(len(started)))
	pacer.startRequests(c.planRequests(started, selectGetKind(len(started), GetOptions{})), spread)
}
