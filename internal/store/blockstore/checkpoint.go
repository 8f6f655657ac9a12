package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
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

// checkpointMetadata is stored atomically with the entries of the index.
type checkpointMetadata struct {
	_ struct{} `cbor:",toarray"`
	// Number is zero in a new index, and in a checkpoint of an unfinished recovery.
	Number                     uint64
	MinimumStamp, HighestStamp id.Generation
	DiskCount                  int
	Packs                      []indexedPack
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
	if err := decoder.Unmarshal(data, &metadata); err != nil {
		return metadata, fmt.Errorf("%w: checkpoint metadata: %w", hashindex.ErrCorrupt, err)
	}
	return metadata, nil
}

// runOnSignal runs a background task after each signal, until the engine stops.
func (e *engine) runOnSignal(signal <-chan struct{}, name string, run func(*backgroundTask) error) {
	for {
		select {
		case <-e.lifetime.Done():
			return
		case <-signal:
		}
		if err := run(e.newBackgroundTask(e.lifetime, getRequiredWorkFloor)); err != nil && e.lifetime.Err() == nil {
			e.config.Logger.Warn("background task failed", "task", name, "error", err)
		}
	}
}

func (e *engine) isCheckpointDue() bool {
	return e.replayBytes.Load() >= checkpointBytes || e.index.CountUnflushed() >= e.config.CheckpointChangeCount
}

func (e *engine) writeCheckpointIfDue(task *backgroundTask) error {
	if !e.isCheckpointDue() {
		return nil
	}
	return e.writeThrottledCheckpoint(func() error {
		if e.index.CountUnflushed() >= maxUnflushedCheckpoints/2*e.config.CheckpointChangeCount {
			return e.lifetime.Err()
		}
		return task.yield()
	})
}

// limitUnflushedChanges must not be called with checkpointBarrier held.
func (e *engine) limitUnflushedChanges() error {
	if e.index.CountUnflushed() < maxUnflushedCheckpoints*e.config.CheckpointChangeCount {
		return nil
	}
	return e.writeThrottledCheckpoint(e.lifetime.Err)
}

// writeThrottledCheckpoint takes longer when merges are behind, or do not run yet, as in a rebuild.
func (e *engine) writeThrottledCheckpoint(yield func() error) error {
	if err := e.writeCheckpoint(yield); err != nil {
		return err
	}
	return e.writeIndex(e.index.MergeExcessRuns, e.lifetime.Err)
}

// writeCheckpoint makes the index durable, and moves the start of replay to the
// end of every pack. It calls yield between writes.
func (e *engine) writeCheckpoint(yield func() error) error {
	if e.recoveredWithLoss { // The next recovery will not see the cause.
		e.recoveryLossOnce.Do(e.recordLoss)
	}
	if err := e.freezeIndex(); err != nil {
		return err
	}
	if err := e.writeIndex(e.index.Flush, yield); err != nil {
		return err
	}
	notify.Send(e.mergeSignal)
	return nil
}

func (e *engine) mergeIndex(task *backgroundTask) error {
	return e.writeIndex(e.index.Merge, func() error {
		if e.index.GetStatistics().RunCount > maxPacedRunCount {
			return context.Cause(task.ctx)
		}
		return task.yield()
	})
}

// writeIndex runs a flush or a merge. An error from yield is not a failure of the index.
func (e *engine) writeIndex(write func(yield func() error) error, yield func() error) error {
	var yieldError error
	err := write(func() error {
		yieldError = yield()
		return yieldError
	})
	e.indexBytes.Store(int64(e.index.GetStatistics().FileBytes))
	if yieldError != nil {
		return cmp.Or(context.Cause(e.lifetime), yieldError)
	}
	return e.checkIndexError(err)
}

// writeFinalCheckpoint runs after the end of the engine's lifetime.
func (e *engine) writeFinalCheckpoint() error {
	if err := e.freezeIndex(); err != nil {
		return err
	}
	return e.index.Flush(func() error { return nil })
}

func (e *engine) freezeIndex() error {
	e.checkpointBarrier.Lock()
	defer e.checkpointBarrier.Unlock()
	e.stateMutex.Lock()
	defer e.stateMutex.Unlock()
	e.replayBytes.Store(0)
	metadata := checkpointMetadata{MinimumStamp: e.minimumStamp, HighestStamp: e.label.Load().highestStamp, DiskCount: len(e.disks)}
	if e.isReplayed {
		e.checkpointNumber++
		metadata.Number = e.checkpointNumber
	}
	e.packsMutex.RLock()
	for _, p := range e.packs {
		if e.isReplayed && e.skippedSectors[p] == 0 {
			p.state.indexedSize = max(p.state.indexedSize, p.size.Load())
		}
		metadata.Packs = append(metadata.Packs, indexedPack{
			ID: p.id, Salt: p.salt, IndexedSize: p.state.indexedSize, ReferencedSize: p.state.referencedSize,
			BlockCount: p.state.live.BlockCount, ContentBytes: p.state.live.ContentBytes, StoredBytes: p.state.live.StoredBytes,
		})
	}
	e.packsMutex.RUnlock()
	data, err := cbor.Marshal(metadata)
	if err == nil {
		e.index.Freeze(data)
	}
	return err
}

// writeLabeledCheckpoint also records the checkpoint in the disk labels, so that
// recovery detects an index that has silently returned to an earlier state.
func (e *engine) writeLabeledCheckpoint(task *backgroundTask) error {
	e.stateMutex.Lock()
	nextNumber := e.checkpointNumber + 1
	e.stateMutex.Unlock()
	if err := e.writeCheckpoint(task.yield); err != nil {
		return err
	}
	return e.raiseLabels(fileHeader{checkpointNumber: nextNumber})
}

// raiseLabels raises every disk's label to at least required. Puts need a write once per GC generation.
func (e *engine) raiseLabels(required fileHeader) error {
	isRaised := func() bool {
		current := *e.label.Load()
		required.merge(current)
		return required == current
	}
	if isRaised() {
		return nil
	}
	e.labelMutex.Lock()
	defer e.labelMutex.Unlock()
	if isRaised() {
		return nil
	}
	var failures []error
	for _, d := range e.disks {
		if err := d.writeLabel(required); err != nil {
			failures = append(failures, e.recordWriteFailure(d, err))
		}
	}
	if len(failures) == len(e.disks) {
		return fmt.Errorf("write disk label: %w", errors.Join(failures...))
	}
	e.label.Store(&required)
	return nil
}
