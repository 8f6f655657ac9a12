package blockstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/block"
)

const (
	// checkpointReplayCost bounds the replay after a crash to 512 MiB or 131,072 records.
	checkpointReplayCost = 512 << 20
	minimumReplayCost    = block.Size

	finalCheckpointTimeout = 30 * time.Second
)

func (e *engine) runCheckpoints() {
	for {
		select {
		case <-e.lifetime.Done():
			return
		case <-e.checkpointSignal:
		}
		if e.replayCost.Load() < checkpointReplayCost {
			continue
		}
		if err := e.writeCheckpoint(e.lifetime); err != nil && e.lifetime.Err() == nil {
			e.config.Logger.Warn("hash index checkpoint failed", "error", err)
		}
	}
}

// writeCheckpoint makes the index durable, and moves the start of replay to the end of every pack.
func (e *engine) writeCheckpoint(ctx context.Context) error {
	if err := e.advanceIndexedSizes(); err != nil {
		return err
	}
	if err := e.index.flush(ctx); err != nil {
		return e.checkIndexError(err)
	}
	e.indexBytes.Store(int64(e.index.getFileBytes()))
	return nil
}

func (e *engine) writeFinalCheckpoint() error {
	ctx, cancel := context.WithTimeout(context.Background(), finalCheckpointTimeout)
	defer cancel()
	if err := e.advanceIndexedSizes(); err != nil {
		return err
	}
	return e.index.flush(ctx)
}

func (e *engine) advanceIndexedSizes() error {
	e.checkpointBarrier.Lock()
	defer e.checkpointBarrier.Unlock()
	e.stateMutex.Lock()
	defer e.stateMutex.Unlock()
	if e.hasUnappliedRecords {
		return context.Cause(e.lifetime)
	}
	e.replayCost.Store(0)
	e.checkpointNumber++
	batch := indexBatch{header: &indexHeader{e.checkpointNumber, e.minimumStamp}}
	e.packsMutex.RLock()
	for _, p := range e.packs {
		if size := p.size.Load(); size > p.state.indexedSize {
			p.state.indexedSize = size
			batch.packs = append(batch.packs, indexedPack{p.id, p.salt, p.state})
		}
	}
	e.packsMutex.RUnlock()
	return e.checkIndexError(e.index.apply(batch))
}

// writeLabeledCheckpoint also records the checkpoint in the disk labels, so that
// recovery detects an index that has silently returned to an earlier state.
func (e *engine) writeLabeledCheckpoint(ctx context.Context) error {
	e.stateMutex.Lock()
	nextNumber := e.checkpointNumber + 1
	e.stateMutex.Unlock()
	if err := e.writeCheckpoint(ctx); err != nil {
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
