package pool

import (
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	shardCount        = 32
	cacheSegmentBytes = 128 << 10
	// minCachedBytes is the space that short content occupies, which bounds the index.
	minCachedBytes = 512
)

// ClearCache overwrites all cached content.
func (c *Client) ClearCache() {
	for shardIndex := range c.cache.shards {
		shard := &c.cache.shards[shardIndex]
		for index := range shard.segments {
			shard.mutex.Lock()
			content := shard.segments[index].content
			clear(content[:cap(content)])
			shard.clearSegment(index)
			shard.mutex.Unlock()
		}
	}
}

// getShardIndex uses a hash byte that does not select the partition.
func getShardIndex(hash block.Hash) int { return int(hash[block.HashSize-1] % shardCount) }

// contentCache holds verified content in rings of large segments. Neither the
// segments nor the index contain pointers, so Go's collector does not scan them,
// and a full cache allocates nothing.
type contentCache struct {
	shards [shardCount]cacheShard
}

type cacheShard struct {
	mutex     sync.Mutex
	locations map[block.Hash]cacheLocation
	segments  []cacheSegment // Allocated on first use; the oldest is overwritten.
	newest    int
}

type cacheSegment struct {
	content []byte
	hashes  []block.Hash
}

type cacheLocation struct {
	segment, offset, length int32
}

func newContentCache(capacityBytes int) *contentCache {
	cache := new(contentCache)
	for index := range cache.shards {
		cache.shards[index].locations = map[block.Hash]cacheLocation{}
		cache.shards[index].segments = make([]cacheSegment, max(capacityBytes, 0)/shardCount/cacheSegmentBytes)
	}
	return cache
}

func (c *contentCache) getCapacityBytes() int {
	return shardCount * len(c.shards[0].segments) * cacheSegmentBytes
}

// appendContent appends the content of hash to destination, if it is cached.
func (c *contentCache) appendContent(destination []byte, hash block.Hash) (extended []byte, isCached bool) {
	shard := &c.shards[getShardIndex(hash)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	location, isCached := shard.locations[hash]
	if !isCached {
		return destination, false
	}
	start := len(destination)
	destination = append(destination, shard.segments[location.segment].content[location.offset:][:location.length]...)
	// A hit in the older half moves to the front, which approximates LRU.
	if age := (shard.newest - int(location.segment) + len(shard.segments)) % len(shard.segments); 2*age >= len(shard.segments) {
		shard.storeContent(hash, destination[start:])
	}
	return destination, true
}

func (c *contentCache) hasContent(hash block.Hash) bool {
	shard := &c.shards[getShardIndex(hash)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	_, isCached := shard.locations[hash]
	return isCached
}

func (c *contentCache) addContent(hash block.Hash, content []byte) {
	shard := &c.shards[getShardIndex(hash)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if _, isCached := shard.locations[hash]; !isCached && len(shard.segments) > 0 {
		shard.storeContent(hash, content)
	}
}

func (s *cacheShard) storeContent(hash block.Hash, content []byte) {
	size := max(len(content), minCachedBytes)
	if len(s.segments[s.newest].content)+size > cacheSegmentBytes {
		s.newest = (s.newest + 1) % len(s.segments)
		s.clearSegment(s.newest)
	}
	segment := &s.segments[s.newest]
	if segment.content == nil {
		segment.content = make([]byte, 0, cacheSegmentBytes)
	}
	offset := len(segment.content)
	segment.content = append(segment.content, content...)[:offset+size]
	segment.hashes = append(segment.hashes, hash)
	s.locations[hash] = cacheLocation{segment: int32(s.newest), offset: int32(offset), length: int32(len(content))}
}

func (s *cacheShard) clearSegment(index int) {
	segment := &s.segments[index]
	for _, hash := range segment.hashes {
		if int(s.locations[hash].segment) == index {
			delete(s.locations, hash)
		}
	}
	segment.content, segment.hashes = segment.content[:0], segment.hashes[:0]
}
