package blockstore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

const (
	// A checkpoint is due after checkpointBytes of records or Config.CheckpointChangeCount
	// index changes. That bounds the replay after a crash.
	checkpointBytes              = 512 << 20
	defaultCheckpointChangeCount = 1 << 17
	// Updates wait while the changes of maxUnflushedCheckpoints are unflushed. That bounds memory when checkpoints fail.
	maxUnflushedCheckpoints = 4
	// maxPacedRunCount is the number of index runs above which merges no longer yield to gets and puts.
	maxPacedRunCount = 24
)

// checkpointer makes the index durable and merges its runs.
type checkpointer struct {
	*lifecycle
	disks *diskSet
	packs *packSet
	space *spaceMeter
	index *blockIndex

	// barrier is held shared from the append of records until the index has them.
	barrier notify.RWMutex
	// number is that of the last checkpoint. It is guarded by blockIndex.stateMutex.
	number uint64
	// isReplayed is set when the index has all records and its minimumStamp is final.
	isReplayed, recoveredWithLoss bool
	recoveryLossOnce              sync.Once
	mergeSignal                   chan struct{}
}

// checkpointMetadata is stored atomically with the entries of the index.
type checkpointMetadata struct {
	_ struct{} `cbor:",toarray"`
	// Number is zero in a new index, and in a checkpoint of an unfinished recovery.
	Number                     uint64
	MinimumStamp, HighestStamp id.Generation
	DiskCount                  int
	Packs                      []indexedPack

	// summaries follows the CBOR item. See appendSummaries.
	summaries []byte
}

// indexedPack is the stored form of a pack's identity and packState.
type indexedPack struct {
	_                                     struct{} `cbor:",toarray"`
	ID                                    packID
	Salt, IndexedSize, ReferencedSize     uint32
	BlockCount, ContentBytes, StoredBytes uint64
}

func parseCheckpointMetadata(data []byte) (metadata checkpointMetadata, err error) {
	if len(data) == 0 {
		return metadata, nil
	}
	decoder, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		return metadata, err
	}
	rest, err := decoder.UnmarshalFirst(data, &metadata)
	if metadata.summaries = rest; err != nil {
		return metadata, fmt.Errorf("%w: checkpoint metadata: %w", hashindex.ErrCorrupt, err)
	}
	return metadata, nil
}

func (c *checkpointer) writeCheckpointIfDue(task *backgroundTask) error {
	if !c.index.isCheckpointDue() {
		return nil
	}
	return c.writeThrottledCheckpoint(func() error {
		if c.index.table.CountUnflushed() >= maxUnflushedCheckpoints/2*c.config.CheckpointChangeCount {
			return c.lifetime.Err()
		}
		return task.yield()
	})
}

// limitUnflushedChanges must not be called with barrier held.
func (c *checkpointer) limitUnflushedChanges() error {
	if c.index.table.CountUnflushed() < maxUnflushedCheckpoints*c.config.CheckpointChangeCount {
		return nil
	}
	return c.writeThrottledCheckpoint(c.lifetime.Err)
}

// writeThrottledCheckpoint takes longer when merges are behind, or do not run yet, as in a rebuild.
func (c *checkpointer) writeThrottledCheckpoint(yield func() error) error {
	if err := c.writeCheckpoint(yield); err != nil {
		return err
	}
	return c.writeIndex(c.index.table.MergeExcessRuns, c.lifetime.Err)
}

// writeCheckpoint makes the index durable, and moves the start of replay to the
// end of every pack. It calls yield between writes.
func (c *checkpointer) writeCheckpoint(yield func() error) error {
	if c.recoveredWithLoss { // The next recovery will not see the cause.
		c.recoveryLossOnce.Do(c.recordLoss)
	}
	if err := c.freezeIndex(); err != nil {
		return err
	}
	if err := c.writeIndex(c.index.table.Flush, yield); err != nil {
		return err
	}
	notify.Send(c.mergeSignal)
	return nil
}

func (c *checkpointer) mergeIndex(task *backgroundTask) error {
	return c.writeIndex(c.index.table.Merge, func() error {
		if c.index.table.GetStatistics().RunCount > maxPacedRunCount {
			return context.Cause(task.ctx)
		}
		return task.yield()
	})
}

// writeIndex runs a flush or a merge. An error from yield is not a failure of the index.
func (c *checkpointer) writeIndex(write func(yield func() error) error, yield func() error) error {
	var yieldError error
	err := write(func() error {
		yieldError = yield()
		return yieldError
	})
	c.space.indexBytes.Store(int64(c.index.table.GetStatistics().FileBytes))
	if yieldError != nil {
		return cmp.Or(context.Cause(c.lifetime), yieldError)
	}
	return c.index.checkIndexError(err)
}

// writeFinalCheckpoint runs after the end of the engine's lifetime.
func (c *checkpointer) writeFinalCheckpoint() error {
	if err := c.freezeIndex(); err != nil {
		return err
	}
	return c.index.table.Flush(func() error { return nil })
}

func (c *checkpointer) freezeIndex() error {
	mayHaveSummaries := c.config.GetClusterVersion() >= version.Cluster3 // It may wait for a disk, so it precedes the locks.
	c.barrier.Lock()
	defer c.barrier.Unlock()
	c.index.stateMutex.Lock()
	defer c.index.stateMutex.Unlock()
	c.index.replayBytes.Store(0)
	metadata := checkpointMetadata{MinimumStamp: c.index.minimumStamp, HighestStamp: c.disks.label.Load().highestStamp, DiskCount: c.disks.countUndrained()}
	if c.isReplayed {
		c.number++
		metadata.Number = c.number
	}
	c.packs.mutex.RLock()
	defer c.packs.mutex.RUnlock()
	for _, p := range c.packs.byID {
		if c.isReplayed && c.packs.skippedSectors[p] == 0 {
			p.state.indexedSize = max(p.state.indexedSize, p.size.Load())
		}
		metadata.Packs = append(metadata.Packs, indexedPack{
			ID: p.id, Salt: p.salt, IndexedSize: p.state.indexedSize, ReferencedSize: p.state.referencedSize,
			BlockCount: p.state.live.BlockCount, ContentBytes: p.state.live.ContentBytes, StoredBytes: p.state.live.StoredBytes,
		})
	}
	data, err := cbor.Marshal(metadata)
	if err != nil {
		return err
	}
	if mayHaveSummaries && c.isReplayed {
		data = c.index.appendSummaries(data)
	}
	c.index.table.Freeze(data)
	return nil
}

// writeLabeledCheckpoint also records the checkpoint in the disk labels, so that
// recovery detects an index that has silently returned to an earlier state.
func (c *checkpointer) writeLabeledCheckpoint(task *backgroundTask) error {
	c.index.stateMutex.Lock()
	nextNumber := c.number + 1
	c.index.stateMutex.Unlock()
	if err := c.writeCheckpoint(task.yield); err != nil {
		return err
	}
	return c.disks.raiseLabels(fileHeader{checkpointNumber: nextNumber})
}
