package diskcache

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// A file has 1/targetFileCount of the size limit, which is the unit of eviction.
	targetFileCount = 128
	maxFileBytes    = pageSize << pageBits / 2
	// The cache takes at most 1/spareDivisor of the spare space, so it shrinks well ahead of a growing pool.
	spareDivisor = 3
	// failureDelay is how long the cache stays empty after an error.
	failureDelay = 10 * time.Second
)

// Run loads the files of an earlier run, and then writes the added blocks until ctx ends. It returns nil:
// after an error, which includes a full disk, the cache removes its files and starts over.
func (c *Cache) Run(ctx context.Context) error {
	flow := c.config.Scheduler.NewFlow(scheduling.ClassMaintenance)
	for err := c.loadFiles(ctx); ctx.Err() == nil; err = c.writeNextChunk(ctx, flow) {
		if err != nil {
			c.handleFailure(err)
			_ = retry.Sleep(ctx, failureDelay) // The only error is the end of ctx.
		}
	}
	for range c.queue.countChunks() {
		if err := c.writeChunk(); err != nil {
			break // The next run loads the chunks before it.
		}
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.closeFiles()
	return nil
}

func (c *Cache) handleFailure(cause error) {
	c.metrics.failures.Inc()
	err := c.Clear()
	c.config.Logger.Warn("emptied the disk cache after an error", "error", errors.Join(cause, err))
}

func (c *Cache) writeNextChunk(ctx context.Context, flow *scheduling.Flow) error {
	if err := c.queue.waitForChunk(ctx); err != nil {
		return err
	}
	if err := flow.Acquire(ctx, maxChunkBytes); err != nil {
		return err
	}
	return c.writeChunk()
}

// writeChunk writes the first queued chunk, or drops it if the cache has no space.
func (c *Cache) writeChunk() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	next := c.queue.takeChunk()
	if next == nil {
		return nil
	}
	defer next.buffer.Release()
	limitBytes, err := c.evictFiles(int64(next.length))
	if err != nil || int64(next.length) > limitBytes {
		c.metrics.droppedBlocks.Add(float64(len(next.entries)))
		return err
	}
	if c.active == nil {
		if err := c.createFile(); err != nil {
			return err
		}
	}
	file := c.files[len(c.files)-1]
	if _, err := c.active.Write(next.encode()); err != nil {
		return err
	}
	c.indexChunk(file, file.sizeBytes, next.entries)
	c.mutex.Lock()
	file.sizeBytes, c.usedBytes = file.sizeBytes+int64(next.length), c.usedBytes+int64(next.length)
	c.mutex.Unlock()
	c.metrics.writtenBytes.Add(float64(next.length))
	if file.sizeBytes >= computeFileBytes(limitBytes) {
		c.sealActiveFile()
	}
	return nil
}

func computeFileBytes(limitBytes int64) int64 {
	return min(max(limitBytes/targetFileCount, maxChunkBytes), maxFileBytes)
}

// createFile requires c.writeMutex.
func (c *Cache) createFile() error {
	if err := c.config.FS.MkdirAll(c.config.Directory, 0o700); err != nil {
		return err
	}
	file, err := c.config.FS.Create(c.getPath(c.nextNumber), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_ = fileio.EnableDirectIO(file) // Without it, the kernel decides when the writes reach the disk.
	c.active = file
	return c.openFile(c.nextNumber)
}

// ReleaseSpace adapts the cache to the present spare space. The owner calls it periodically.
func (c *Cache) ReleaseSpace() {
	c.mutex.Lock()
	isUnused := c.usedBytes == 0 && !c.isFull
	c.mutex.Unlock()
	if isUnused {
		return
	}
	c.writeMutex.Lock()
	_, err := c.evictFiles(0)
	c.writeMutex.Unlock()
	if err != nil {
		c.handleFailure(err)
	}
}

// evictFiles makes room for addedBytes within the size limit, which it returns. It requires c.writeMutex.
func (c *Cache) evictFiles(addedBytes int64) (limitBytes int64, err error) {
	limitBytes = min(c.config.CapacityBytes, (c.config.MeasureSpareBytes()+c.usedBytes)/spareDivisor)
	for len(c.files) > 0 && c.usedBytes+addedBytes > limitBytes && err == nil {
		err = c.config.FS.Remove(c.getPath(c.closeOldestFile()))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFull = c.usedBytes+addedBytes+computeFileBytes(limitBytes)+maxChunkBytes > limitBytes
	return limitBytes, err
}
