package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// reclaimDelay collects the drops of a handoff before packs are rewritten.
	reclaimDelay = time.Minute
)

var errPackNotRemoved = errors.New("a pack was not removed")

// compactor returns the space of deleted blocks to the file system.
type compactor struct {
	*lifecycle
	packs       *packSet
	space       *spaceMeter
	reserves    *reserveKeeper
	index       *blockIndex
	checkpoints *checkpointer
	appenders   *appenderSet
	updater     *entryUpdater
	scrubber    *scrubber

	deletionSignal chan struct{}
}

// Compact is ReclaimSpace, and then rewrites the other packs of which a third is garbage, the active
// one included, for as long as the node is idle. It returns when that space is back with the file system.
func (s *Store) Compact(ctx context.Context) error {
	return s.runBackgroundTask(ctx, func(e *engine, task *backgroundTask) error {
		if err := e.compactor.compactWhileIdle(task); err != nil || !e.config.Scheduler.IsIdle() {
			return err
		}
		return e.checkpoints.mergeIndex(task)
	})
}

// ReclaimSpace rewrites packs until the garbage is at most an
// eighth of the packs, and at most the space that is available.
func (s *Store) ReclaimSpace(ctx context.Context) error {
	return s.runBackgroundTask(ctx, func(e *engine, task *backgroundTask) error { return e.compactor.reclaimSpace(task) })
}

func (c *compactor) reclaimSpace(task *backgroundTask) error {
	availableBytes := c.space.getAvailableBytes(c.space.limits.reserveBytes)
	return c.compactPacks(task, func(usages []packUsage) []*pack { return selectExcessGarbage(usages, availableBytes) }, alwaysContinue)
}

func (c *compactor) compactWhileIdle(task *backgroundTask) error {
	if err := c.reclaimSpace(task); err != nil || !c.config.Scheduler.IsIdle() {
		return err
	}
	return c.compactPacks(task, selectMatching(packUsage.isCheapToRewrite), c.config.Scheduler.IsIdle)
}

func alwaysContinue() bool { return true }

// runCompactions purges the packs that recovery found missing or truncated, and reclaims the space of dropped blocks.
func (c *compactor) runCompactions() {
	for isDue := len(c.packs.truncatedSizes) > 0; ; isDue = true {
		if isDue {
			if err := c.reclaimSpace(c.newBackgroundTask(c.lifetime, getRequiredWorkFloor)); err != nil && c.lifetime.Err() == nil {
				c.config.Logger.Warn("pack compaction failed", "error", err)
			}
		}
		select {
		case <-c.lifetime.Done():
		case <-c.deletionSignal:
		}
		if retry.Sleep(c.lifetime, reclaimDelay) != nil {
			return
		}
	}
}

// compactPacks calls shouldContinue before each pack.
func (c *compactor) compactPacks(task *backgroundTask, selectForGarbage packSelector, shouldContinue func() bool) error {
	if c.reserves.compactionLock.Acquire(task.ctx, 1) != nil {
		return context.Cause(task.ctx)
	}
	defer notify.Send(c.reserves.resizeSignal)
	defer c.reserves.compactionLock.Release(1)
	return c.reserves.retryWithReserveFiles(func() error { return c.rewritePacks(task, selectForGarbage, shouldContinue) })
}

func (c *compactor) rewritePacks(task *backgroundTask, selectForGarbage packSelector, shouldContinue func() bool) error {
	// The barrier keeps records that the index does not have yet from counting as garbage.
	c.checkpoints.barrier.Lock()
	selected := c.appenders.sealPacks(c.selectPacks(selectForGarbage))
	c.checkpoints.barrier.Unlock()

	defer c.space.endRelocations(selected...)
	var emptied, damaged []*pack
	var copiedBytes uint64
	var removalError error
	for _, p := range selected {
		if !shouldContinue() {
			break
		}
		// Removing emptied packs in batches bounds both the checkpoints and the temporary space.
		liveBytes := c.index.getLiveTotals(p).StoredBytes
		if liveBytes > 0 && copiedBytes+liveBytes > min(4*c.space.limits.packBytes, c.space.getAvailableBytes(c.space.limits.reserveBytes)) {
			if err := c.removePacks(task, emptied); errors.Is(err, errPackNotRemoved) {
				removalError = err
			} else if err != nil {
				return err
			}
			emptied, copiedBytes = nil, 0
		}
		if liveBytes > 0 && p.disk != nil {
			relocate := func(scanned []scannedRecord) error { return c.relocateRecords(p, scanned) }
			if _, err := c.packs.visitRecords(task, p, p.size.Load(), relocate); err != nil {
				return errors.Join(err, c.removePacks(task, emptied))
			}
		}
		if copiedBytes += liveBytes; c.index.getLiveTotals(p).BlockCount == 0 {
			emptied = append(emptied, p)
		} else {
			damaged = append(damaged, p)
		}
	}
	if err := c.resolveDamagedPacks(task, damaged); err != nil {
		return err
	}
	// The remaining copies gave an I/O error. A later compaction relocates them, unless repair has replaced them.
	damaged = slices.DeleteFunc(damaged, func(p *pack) bool { return c.index.getLiveTotals(p).BlockCount > 0 })
	return cmp.Or(c.removePacks(task, append(emptied, damaged...)), removalError)
}

// resolveDamagedPacks discards the corrupt copies that relocateRecords has left.
func (c *compactor) resolveDamagedPacks(task *backgroundTask, damaged []*pack) error {
	unresolved, result := unresolvedPacks{}, new(ScrubResult)
	for _, p := range damaged {
		if err := c.scrubber.inspectDamagedPack(task, p, unresolved, result); err != nil {
			return err
		}
	}
	return c.scrubber.resolveReferences(task, unresolved, result)
}

// relocateRecords copies the intact records that the index references to an
// active pack, with their current stamps. Stamp records are not copied.
func (c *compactor) relocateRecords(source *pack, scanned []scannedRecord) error {
	scanned = slices.DeleteFunc(scanned, func(r scannedRecord) bool { return len(r.payload) == 0 })
	hashes := collectHashes(scanned, func(r *scannedRecord) block.Hash { return r.hash })
	return c.updater.updateEntries(hashes, func(current []indexEntry) error {
		var records []record
		var changes []indexChange
		for i, r := range scanned {
			if entry := current[i]; entry.location == r.location && r.isPayloadIntact() {
				r.stamp = entry.Stamp
				records, changes = append(records, r.record), append(changes, indexChange{before: entry, after: entry})
				c.space.addRelocation(source, r.getSize())
			}
		}
		c.metrics.relocatedBlocks.Add(float64(len(records)))
		return c.updater.commitChanges(records, changes, compactionAccess)
	})
}

// removePacks deletes sealed packs that the index no longer references. After errPackNotRemoved, it has attempted all of them.
func (c *compactor) removePacks(task *backgroundTask, packs []*pack) error {
	if len(packs) == 0 {
		return nil
	}
	if !defect.IsEnabled(defect.RemovePackBeforeCheckpoint) {
		if err := c.checkpoints.writeLabeledCheckpoint(task); err != nil {
			return err
		}
	}
	var failure error
	for _, p := range packs {
		if err := c.packs.removePackGradually(task, p); err != nil && failure == nil {
			failure = fmt.Errorf("%w: %w", errPackNotRemoved, err)
		}
		c.space.endRelocations(p)
		if err := task.yield(); err != nil {
			return err
		}
	}
	return failure
}
