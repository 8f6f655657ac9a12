package pool

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/diskcache"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// distantHolderLatency is about ten reads of a local disk.
const distantHolderLatency = 1500 * time.Microsecond

// DiskCacheFiller is a Reader with a cache on the node's disk. Client documents the methods.
type DiskCacheFiller interface {
	GetDiskCacheCapacity() (byteCount int64)
	FillDiskCache(context.Context, []block.Hash) error
}

// GetDiskCacheCapacity returns zero if the client has no disk cache.
func (c *Client) GetDiskCacheCapacity() (byteCount int64) {
	if c.config.DiskCache == nil {
		return 0
	}
	return c.config.DiskCache.GetCapacityBytes()
}

// FillDiskCache copies blocks from other nodes, as fast as the cache writes them. It skips
// those that no responsive holder has, and returns diskcache.ErrFull instead of evicting any.
func (c *Client) FillDiskCache(ctx context.Context, hashes []block.Hash) error {
	if c.config.DiskCache == nil {
		return diskcache.ErrFull
	}
	routing, err := c.waitForRouting(ctx)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(hashes, diskcache.MaxBatchBytes/block.Size) {
		err := c.fillSlots.RunOperation(ctx, scheduling.BlockedOperationTimeout, func() error { return c.fillBatch(ctx, routing, batch) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) fillBatch(ctx context.Context, routing *routing, hashes []block.Hash) error {
	cache := c.config.DiskCache
	if err := cache.WaitForRoom(ctx); err != nil {
		return err
	}
	hashes = slices.DeleteFunc(slices.Clone(hashes), func(hash block.Hash) bool { return routing.isOwnedLocally(hash) || cache.HasBlock(hash) })
	_, err := c.TryGetMany(ctx, hashes, GetOptions{IsBackground: true}, func(index int, content []byte) { cache.AddBlock(hashes[index], content) })
	return err
}

func (r *routing) isOwnedLocally(hash block.Hash) bool {
	return slices.ContainsFunc(r.table.GetOwners(r.table.GetPartition(hash)), func(owner placement.NodeIndex) bool {
		return r.routes[owner].distance == distanceLocal
	})
}

// offerToDiskCache follows the delivery of a block from a holder. The more a hit would save, the fewer misses admit it.
func (c *Client) offerToDiskCache(finished *fetch, content []byte) {
	if c.config.DiskCache == nil || !finished.isShared || finished.routing.isOwnedLocally(finished.hash) {
		return
	}
	minMissCount := 2
	if finished.isScan {
		minMissCount = 3
	} else if c.router.getTrackers[smallGet].GetTypicalLatency() >= distantHolderLatency {
		minMissCount = 1
	}
	c.config.DiskCache.OfferBlock(finished.hash, content, minMissCount)
}

// handleCachedContents is the reply to a request to the disk cache. A miss says nothing about any holder.
func (r *getRequest) handleCachedContents(contents [][]byte) {
	wasExpired := r.recordAnswer(nil)
	var remaining []*fetch
	for index, pending := range r.fetches {
		if contents[index] != nil {
			r.client.finishFetch(pending, nil, contents[index])
		} else if !wasExpired {
			r.client.endAttempt(pending, false)
			remaining = append(remaining, pending)
		}
	}
	r.client.advanceFetches(remaining, r.kind, false)
}
