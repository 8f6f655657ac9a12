package pool

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
)

// maxFetchesPerCall bounds the blocks that one call has in flight.
const maxFetchesPerCall = 2048

// deliverFunc receives a verified block. encoded is nil for a cache hit.
type deliverFunc func(index int, encoded block.Encoded, content []byte)

// Get implements Reader.
func (c *Client) Get(ctx context.Context, hash block.Hash) (result []byte, err error) {
	err = c.GetMany(ctx, []block.Hash{hash}, func(_ int, content []byte) { result = slices.Clone(content) })
	return result, err
}

// GetMany implements Reader.
func (c *Client) GetMany(ctx context.Context, hashes []block.Hash, deliver func(index int, content []byte)) error {
	return c.getBlocks(ctx, hashes, true, func(index int, _ block.Encoded, content []byte) { deliver(index, content) })
}

// GetManyEncoded is GetMany for the stored form. It does not use the cache.
func (c *Client) GetManyEncoded(ctx context.Context, hashes []block.Hash, deliver func(index int, encoded block.Encoded)) error {
	return c.getBlocks(ctx, hashes, false, func(index int, encoded block.Encoded, _ []byte) { deliver(index, encoded) })
}

// ProbeMany is TryGetMany in one round trip: a block is missing as soon as one owner lacks it.
func (c *Client) ProbeMany(ctx context.Context, hashes []block.Hash, deliver func(index int, content []byte)) (missing []int, err error) {
	return c.fetchBlocks(ctx, hashes, true, true, func(index int, _ block.Encoded, content []byte) { deliver(index, content) })
}

// TryGetMany is GetMany for a caller that has another source. It returns, in
// ascending order, the indexes of the blocks that the responsive holders lack,
// without waiting for the others. That is no proof of absence.
func (c *Client) TryGetMany(
	ctx context.Context, hashes []block.Hash, deliver func(index int, content []byte),
) (missing []int, err error) {
	return c.fetchBlocks(ctx, hashes, true, false, func(index int, _ block.Encoded, content []byte) { deliver(index, content) })
}

// StartGetMany is TryGetMany for a few blocks, with a callback in place of the wait. done runs once, after the
// last deliver, and must not block. The call itself can block on the local disk, which does not delay done.
func (c *Client) StartGetMany(hashes []block.Hash, deliver func(index int, content []byte), done func(isComplete bool)) {
	routing := c.router.getRouting()
	if routing == nil || len(hashes) == 0 {
		done(len(hashes) == 0)
		return
	}
	call := &getCall{deliver: func(index int, _ block.Encoded, content []byte) { deliver(index, content) }, mayReadInline: true}
	call.done = func() { done(len(call.missing) == 0) }
	c.startFetches(routing, call, hashes, 0, true, false)
}

// AddToCache caches content, which the caller has verified against hash.
func (c *Client) AddToCache(hash block.Hash, content []byte) { c.cache.addContent(hash, content) }

func (c *Client) getBlocks(ctx context.Context, hashes []block.Hash, useCache bool, deliver deliverFunc) error {
	missing, err := c.fetchBlocks(ctx, hashes, useCache, false, deliver)
	if err != nil {
		return err
	}
	for indexes := range slices.Chunk(missing, MaxHashesPerGet) {
		if err := c.searchBlocks(ctx, hashes, indexes, deliver); err != nil {
			return err
		}
	}
	return nil
}

// fetchBlocks is the fast path. It returns the indexes that it did not deliver.
func (c *Client) fetchBlocks(ctx context.Context, hashes []block.Hash, useCache, isProbe bool, deliver deliverFunc) ([]int, error) {
	finished := make(chan struct{}, 1)
	call := &getCall{deliver: deliver, isProbe: isProbe, done: func() { finished <- struct{}{} }}
	for first := 0; first < len(hashes); first += maxFetchesPerCall {
		routing, err := c.waitForRouting(ctx)
		if err != nil {
			return nil, err
		}
		c.startFetches(routing, call, hashes[:min(first+maxFetchesPerCall, len(hashes))], first, useCache && mayUseCache(ctx), IsBackground(ctx))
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

// startFetches completes call for hashes[first:], from the cache or later.
func (c *Client) startFetches(routing *routing, call *getCall, hashes []block.Hash, first int, useCache, isBackground bool) {
	call.remainingCount.Store(int32(len(hashes) - first))
	buffer := bufferpool.Get(block.MaxPageSize)
	var started []*fetch
	for index := first; index < len(hashes); index++ {
		if useCache {
			if content, isCached := c.cache.appendContent(buffer.Bytes[:0], hashes[index]); isCached {
				c.metrics.cacheHits.Inc()
				call.deliverBlock(index, nil, content)
				continue
			}
		}
		if created := c.joinFetch(routing, hashes[index], useCache && !isBackground, waiter{call, index}); created != nil {
			created.isProbe, created.mayReadInline = call.isProbe, call.mayReadInline && len(hashes) == 1
			started = append(started, created)
		}
	}
	buffer.Release()
	if len(started) > 0 && started[0].isShared {
		c.cacheFillCount.Add(int64(len(started)))
	}
	c.advanceFetches(started, isBackground)
}

// getCall collects the outcomes of one caller's fetches.
type getCall struct {
	remainingCount atomic.Int32
	done           func()
	// These are copied to the fetches that the call starts.
	isProbe, mayReadInline bool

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
