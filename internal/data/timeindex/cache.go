package timeindex

import (
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	cacheShardCount = 16
	// cacheEntryOverhead approximates the bytes of a cacheEntry and its map slot.
	cacheEntryOverhead = 160
)

// pageCache holds run pages within a byte limit. It evicts by the CLOCK
// algorithm, so a hit only sets a flag. Presence in the cache says nothing
// about presence in the pool.
type pageCache struct {
	shardCapacity int
	shards        [cacheShardCount]cacheShard
}

type cacheShard struct {
	mutex          sync.Mutex
	entries        map[block.Hash]*cacheEntry
	oldest, newest *cacheEntry
	sizeBytes      int
	_              [24]byte // Pads the shard to a cache line.
}

type cacheEntry struct {
	page         runPage
	isReferenced bool
	next         *cacheEntry
	hash         block.Hash
}

func newPageCache(capacityBytes int) *pageCache {
	return &pageCache{shardCapacity: capacityBytes / cacheShardCount}
}

// getPage returns nil if the page is absent.
func (c *pageCache) getPage(hash *block.Hash) (page runPage) {
	shard := &c.shards[hash[0]%cacheShardCount]
	shard.mutex.Lock()
	if entry := shard.entries[*hash]; entry != nil {
		page, entry.isReferenced = entry.page, true
	}
	shard.mutex.Unlock()
	return page
}

func (c *pageCache) addPage(hash block.Hash, page runPage) {
	shard := &c.shards[hash[0]%cacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.entries == nil {
		shard.entries = map[block.Hash]*cacheEntry{}
	} else if shard.entries[hash] != nil {
		return
	}
	entry := &cacheEntry{hash: hash, page: page}
	shard.entries[hash] = entry
	shard.sizeBytes += cap(page) + cacheEntryOverhead
	shard.enqueueEntry(entry)
	for shard.sizeBytes > c.shardCapacity {
		oldest := shard.oldest
		shard.oldest = oldest.next
		if oldest.isReferenced {
			shard.enqueueEntry(oldest)
			continue
		}
		delete(shard.entries, oldest.hash)
		shard.sizeBytes -= cap(oldest.page) + cacheEntryOverhead
	}
}

func (c *pageCache) getSizeBytes() (total int) {
	for i := range c.shards {
		c.shards[i].mutex.Lock()
		total += c.shards[i].sizeBytes
		c.shards[i].mutex.Unlock()
	}
	return total
}

func (s *cacheShard) enqueueEntry(entry *cacheEntry) {
	entry.isReferenced, entry.next = false, nil
	if s.oldest == nil {
		s.oldest = entry
	} else {
		s.newest.next = entry
	}
	s.newest = entry
}
