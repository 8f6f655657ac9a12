// Package diskcache keeps blocks that a node has fetched from other nodes on its own disk.
// It appends them to a sequence of files, and evicts the oldest file. journal/disk-cache.md has the alternatives.
//
// Invariants:
//   - A read returns only content that matches its hash. No file is ever synced, and any may be lost or damaged.
//   - A cached block is not a copy: it says nothing about the pool.
//   - Adding a block never waits. Every write waits for the scheduler.
//   - The index has at most 1/300 of the capacity, and a cache that was never offered a block allocates none.
//   - After Clear, no file has a block that was added before the call.
package diskcache

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// MaxCapacityBytes is the largest Config.CapacityBytes.
const MaxCapacityBytes = 1 << 40

// ErrFull reports that the cache has no unused space.
var ErrFull = errors.New("disk cache is full")

// Config configures a Cache. Logger, Registerer and Scheduler are optional.
type Config struct {
	FS vfs.FS
	// Directory may be a symbolic link or a mount point, and may have other files, which are never changed.
	Directory string
	// CapacityBytes bounds the files. With zero, the cache only removes those of an earlier run.
	CapacityBytes int64
	// MeasureSpareBytes returns the free space that nothing else needs. It is negative if the cache must return space.
	MeasureSpareBytes func() int64
	Scheduler         *scheduling.Scheduler
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// Cache is safe for concurrent use.
type Cache struct {
	config  Config
	metrics metrics
	queue   *chunkQueue

	// writeMutex serializes the changes of the directory. It precedes mutex.
	writeMutex sync.Mutex
	// active receives the writes to the newest file, unless it is nil.
	active     vfs.File
	nextNumber fileNumber

	// mutex is never held during I/O. A change of files or usedBytes also holds writeMutex.
	mutex     sync.Mutex
	index     index
	history   missHistory
	files     []*cacheFile // Oldest first.
	usedBytes int64
	// isFull means that another file would evict one.
	isFull bool
}

// New returns a cache that is empty until Run has loaded its files.
func New(config Config) *Cache {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	blockCount := config.CapacityBytes / block.Size
	c := &Cache{config: config, queue: newChunkQueue(), index: newIndex(blockCount), history: missHistory{slotCount: uint64(blockCount) + 1}}
	c.metrics = newMetrics(config.Registerer, c.GetUsedBytes)
	return c
}

// GetCapacityBytes returns Config.CapacityBytes.
func (c *Cache) GetCapacityBytes() int64 { return c.config.CapacityBytes }

// GetUsedBytes returns the size of the files.
func (c *Cache) GetUsedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

// HasBlock reports whether a read is likely to find hash. It does no I/O.
func (c *Cache) HasBlock(hash block.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, file := c.findBlock(computeKey(hash))
	return file != nil
}

// findBlock returns a nil file for an absent block. It requires c.mutex.
func (c *Cache) findBlock(k key) (location, *cacheFile) {
	found, exists := c.index.findLocation(k)
	if !exists {
		return found, nil
	}
	return found, c.findFile(found.file)
}

// StartRead calls done with the verified content of each block, or with nil, under the rules
// of fileio.StartReads. The contents are valid only during done. hashes is retained until then.
func (c *Cache) StartRead(hashes []block.Hash, done func(contents [][]byte)) {
	reads, sizes := make([]fileio.Read, len(hashes)), make([]sizeCode, len(hashes))
	c.mutex.Lock()
	for i, hash := range hashes {
		if found, file := c.findBlock(computeKey(hash)); file != nil {
			reads[i], sizes[i] = fileio.Read{Reader: file.reader, Offset: int64(found.page) * pageSize, Length: found.size.countPages() * pageSize}, found.size
		}
	}
	c.mutex.Unlock()
	fileio.StartReads(reads, fileio.CacheRepeated, func(buffer fileio.DirectBuffer) {
		defer buffer.Release()
		contents := make([][]byte, len(hashes))
		for i, hash := range hashes {
			if content := sizes[i].extractContent(reads[i].Bytes); content != nil && block.ComputeHash(content) == hash {
				contents[i] = content
			}
		}
		c.recordResults(hashes, reads, contents)
		done(contents)
	})
}

func (c *Cache) recordResults(hashes []block.Hash, reads []fileio.Read, contents [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, hash := range hashes {
		if k := computeKey(hash); contents[i] != nil {
			c.history.recordKey(k) // After its eviction, the block returns at its first miss.
			c.metrics.hits.Inc()
		} else if reads[i].Length > 0 {
			c.index.removeKey(k)
			c.metrics.failedReads.Inc()
		}
	}
}

// OfferBlock reports a block that a read had to fetch from another node, and adds it from its miss number minMissCount on,
// which is 1 to 3. A first miss adds nothing beside commits or to a full cache: a block that is read once costs them nothing.
func (c *Cache) OfferBlock(hash block.Hash, content []byte, minMissCount int) {
	c.metrics.misses.Inc()
	k := computeKey(hash)
	c.mutex.Lock()
	_, file := c.findBlock(k)
	missCount, isFull := c.history.recordKey(k), c.isFull
	c.mutex.Unlock()
	if file == nil && missCount >= minMissCount && (missCount > 1 || !isFull && !c.config.Scheduler.HasCommits()) {
		c.AddBlock(hash, content)
	}
}

// AddBlock queues a block whatever its history, unless the queue is full. The caller has verified content against hash.
func (c *Cache) AddBlock(hash block.Hash, content []byte) {
	isQueued := c.queue.addBlock(computeKey(hash), content)
	if !isQueued {
		c.metrics.droppedBlocks.Inc()
	}
}

// WaitForRoom waits until AddBlock will accept a batch of MaxBatchBytes, unless others add too.
// It returns ErrFull if that batch could evict blocks.
func (c *Cache) WaitForRoom(ctx context.Context) error {
	if err := c.queue.waitForRoom(ctx); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFull {
		return ErrFull
	}
	return nil
}
