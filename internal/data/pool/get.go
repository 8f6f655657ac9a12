package pool

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// maxFetchesPerCall bounds the blocks that one call has in flight.
const maxFetchesPerCall = 2048

// deliverFunc receives a verified block. encoded is nil for a cache hit.
type deliverFunc func(index int, encoded block.Encoded, content []byte)

// Get implements Reader.
func (c *Client) Get(ctx context.Context, hash block.Hash, options GetOptions) (result []byte, err error) {
	err = c.GetMany(ctx, []block.Hash{hash}, options, func(_ int, content []byte) { result = slices.Clone(content) })
	return result, err
}

// GetMany implements Reader.
func (c *Client) GetMany(ctx context.Context, hashes []block.Hash, options GetOptions, deliver func(index int, content []byte)) error {
	return c.getBlocks(ctx, hashes, options, true, func(index int, _ block.Encoded, content []byte) { deliver(index, content) })
}

// GetManyEncoded is GetMany for the stored form. It does not use the cache.
func (c *Client) GetManyEncoded(ctx context.Context, hashes []block.Hash, options GetOptions, deliver func(index int, encoded block.Encoded)) error {
	return c.getBlocks(ctx, hashes, options, false, func(index int, encoded block.Encoded, _ []byte) { deliver(index, encoded) })
}

// ProbeMany is TryGetMany in one round trip: a block is missing as soon as one owner lacks it.
func (c *Client) ProbeMany(ctx context.Context, hashes []block.Hash, options GetOptions, deliver func(index int, content []byte)) (missing []int, err error) {
	return c.fetchBlocks(ctx, hashes, options, true, true, func(index int, _ block.Encoded, content []byte) { deliver(index, content) })
}

// TryGetMany is GetMany for a caller that has another source. It returns, in
// ascending order, the indexes of the blocks that the responsive holders lack,
// without waiting for the others. That is no proof of absence.
func (c *Client) TryGetMany(
	ctx context.Context, hashes []block.Hash, options GetOptions, deliver func(index int, content []byte),
) (missing []int, err error) {
	return c.fetchBlocks(ctx, hashes, options, true, false, func(index int, _ block.Encoded, content []byte) { deliver(index, content) })
}

// AddToCache caches content, which the caller has verified against hash.
func (c *Client) AddToCache(hash block.Hash, content []byte) { c.cache.addContent(hash, content) }

func (c *Client) getBlocks(ctx context.Context, hashes []block.Hash, options GetOptions, useCache bool, deliver deliverFunc) error {
	missing, err := c.fetchBlocks(ctx, hashes, options, useCache, false, deliver)
	if err != nil {
		return err
	}
	return c.searchMissing(ctx, hashes, missing, options, deliver)
}

func (c *Client) searchMissing(ctx context.Context, hashes []block.Hash, missing []int, options GetOptions, deliver deliverFunc) error {
	for indexes := range slices.Chunk(missing, MaxHashesPerGet) {
		if err := c.searchBlocks(ctx, hashes, indexes, options, deliver); err != nil {
			return err
		}
	}
	return nil
}

// fetchBlocks asks one holder after the other. It returns the indexes that it did not deliver.
func (c *Client) fetchBlocks(ctx context.Context, hashes []block.Hash, options GetOptions, useCache, isProbe bool, deliver deliverFunc) ([]int, error) {
	finished := make(chan struct{}, 1)
	call := &getCall{deliver: deliver, isProbe: isProbe, done: func() { finished <- struct{}{} }}
	for first := 0; first < len(hashes); first += maxFetchesPerCall {
		routing, err := c.waitForRouting(ctx)
		if err != nil {
			return nil, err
		}
		started := c.startFetches(routing, call, hashes[:min(first+maxFetchesPerCall, len(hashes))], first, options, useCache)
		c.advanceFetches(started, selectGetKind(len(started), options), false)
		select {
		case <-finished:
		case <-ctx.Done():
			call.cancelDelivery()
			return nil, fmt.Errorf("get %d blocks: %w", len(hashes), context.Cause(ctx))
		}
	}
	slices.Sort(call.missing)
	return call.missing, nil
}

// startFetches completes call for hashes[first:], from the cache or later. The caller must advance the result.
func (c *Client) startFetches(routing *routing, call *getCall, hashes []block.Hash, first int, options GetOptions, useCache bool) (started []*fetch) {
	useCache = useCache && !options.BypassesCache
	isShared := useCache && !options.IsBackground
	call.remainingCount.Store(int32(len(hashes) - first))
	buffer := bufferpool.Get(block.MaxPageSize)
	for index := first; index < len(hashes); index++ {
		if useCache {
			if content, isCached := c.cache.appendContent(buffer.Bytes[:0], hashes[index]); isCached {
				c.metrics.cacheHits.Inc()
				call.deliverBlock(index, nil, content)
				continue
			}
		}
		created := c.joinFetch(routing, hashes[index], isShared, waiter{call, index}, nil)
		if created == nil {
			continue
		}
		if isShared { // An earlier fetch may have finished between the cache miss and joinFetch.
			if content, isCached := c.cache.appendContent(buffer.Bytes[:0], hashes[index]); isCached {
				c.finishFetch(created, nil, content)
				continue
			}
		}
		created.isProbe, created.isScan = call.isProbe, selectGetKind(len(hashes), GetOptions{}) == largeGet
		started = append(started, created)
	}
	buffer.Release()
	if isShared {
		c.cacheFillCount.Add(int64(len(started)))
	}
	return started
}

// getCall collects the outcomes of one caller's fetches.
type getCall struct {
	remainingCount atomic.Int32
	done           func()
	// isProbe is copied to the fetches that the call starts.
	isProbe bool

	mutex   sync.RWMutex // Held for reading during deliver.
	deliver deliverFunc  // Nil after the caller has returned.
	missing []int
}

func (g *getCall) deliverBlock(index int, encoded block.Encoded, content []byte) {
	g.mutex.RLock()
	if g.deliver != nil {
		g.deliver(index, encoded, content)
	}
	g.mutex.RUnlock()
	g.finishBlock()
}

func (g *getCall) reportMissing(index int) {
	g.mutex.Lock()
	g.missing = append(g.missing, index)
	g.mutex.Unlock()
	g.finishBlock()
}

func (g *getCall) finishBlock() {
	if g.remainingCount.Add(-1) == 0 {
		g.done()
	}
}

func (g *getCall) cancelDelivery() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.deliver = nil
}
