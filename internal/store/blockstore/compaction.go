package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// toleratedGarbageDivisor lets ReclaimSpace leave 1/8 of the remaining pack bytes as garbage.
	toleratedGarbageDivisor = 8
	// reclaimDelay collects the drops of a handoff before packs are rewritten.
	reclaimDelay = time.Minute
	// maxSmallPackCount is the number of packs below a quarter of the smallest pack limit above which they are merged.
	maxSmallPackCount = 16
)

var errPackNotRemoved = errors.New("a pack was not removed")

// Compact is ReclaimSpace, and then rewrites the other packs that contain garbage, the active
// one included, for as long as the node is idle. It returns when that space is back with the file system.
func (s *Store) Compact(ctx context.Context) error {
	return s.runBackgroundTask(ctx, func(e *engine, task *backgroundTask) error {
		if err := e.reclaimSpace(task); err != nil || !e.config.Scheduler.IsIdle() {
			return err
		}
		if err := e.compactPacks(task, 0, e.config.Scheduler.IsIdle); err != nil {
			return err
		}
		return e.mergeIndex(task)
	})
}

// EraseGarbage rewrites every pack that contains garbage, also on a busy node. After it has
// succeeded, no file of the store has the content of a block that was deleted before the call.
func (s *Store) EraseGarbage(ctx context.Context) error {
	return s.runBackgroundTask(ctx, func(e *engine, task *backgroundTask) error {
		e.checkpointBarrier.Lock()
		usages := e.listPackUsage()
		e.checkpointBarrier.Unlock()
		if err := e.compactPacks(task, 0, func() bool { return true }); err != nil {
			return err
		}
		for _, usage := range usages {
			if usage.garbageBytes > 0 && e.getPack(usage.pack.id) != nil {
				cause := errCopyUnreadable
				if e.holdsLastReserve(usage.pack) {
					cause = ErrFull
				}
				return fmt.Errorf("%w: %s was not rewritten", cause, usage.pack.getPath())
			}
		}
		for _, d := range s.disks {
			if !slices.Contains(e.disks, d) {
				return fmt.Errorf("%w: %s", errDiskUnreadable, d.directory)
			}
		}
		return e.mergeIndex(task)
	})
}

// ReclaimSpace rewrites the emptiest packs until the garbage is at most an
// eighth of the packs, and at most the space that is available.
func (s *Store) ReclaimSpace(ctx context.Context) error {
	return s.runBackgroundTask(ctx, (*engine).reclaimSpace)
}

func (e *engine) reclaimSpace(task *backgroundTask) error {
	var liveBytes uint64
	for _, usage := range e.listPackUsage() {
		liveBytes += usage.size - usage.garbageBytes
	}
	tolerated := min(liveBytes/(toleratedGarbageDivisor-1), e.getAvailableBytes(e.limits.reserveBytes))
	return e.compactPacks(task, tolerated, func() bool { return true })
}

// runCompactions purges the packs that recovery found missing or truncated, and reclaims the space of dropped blocks.
func (e *engine) runCompactions() {
	for isDue := len(e.truncatedSizes) > 0; ; isDue = true {
		if isDue {
			if err := e.reclaimSpace(e.newBackgroundTask(e.lifetime, getRequiredWorkFloor)); err != nil && e.lifetime.Err() == nil {
				e.config.Logger.Warn("pack compaction failed", "error", err)
			}
		}
		select {
		case <-e.lifetime.Done():
		case <-e.deletionSignal:
		}
		if retry.Sleep(e.lifetime, reclaimDelay) != nil {
			return
		}
	}
}

// compactPacks calls shouldContinue before each pack.
func (e *engine) compactPacks(task *backgroundTask, toleratedGarbageBytes uint64, shouldContinue func() bool) error {
	if e.compactionLock.Acquire(task.ctx, 1) != nil {
		return context.Cause(task.ctx)
	}
	defer notify.Send(e.reserveSignal)
	defer e.compactionLock.Release(1)
	return e.retryWithReserveFiles(func() error { return e.rewritePacks(task, toleratedGarbageBytes, shouldContinue) })
}

func (e *engine) rewritePacks(task *backgroundTask, toleratedGarbageBytes uint64, shouldContinue func() bool) error {
	// The barrier keeps records that the index does not have yet from counting as garbage.
	e.checkpointBarrier.Lock()
	selected := e.appenders.sealPacks(e.selectPacks(toleratedGarbageBytes))
	e.checkpointBarrier.Unlock()

	var emptied, damaged []*pack
	var copiedBytes uint64
	var removalError error
	for _, p := range selected {
		if !shouldContinue() {
			break
		}
		// Removing emptied packs in batches bounds both the checkpoints and the temporary space.
		liveBytes := e.getLiveTotals(p).StoredBytes
		if liveBytes > 0 && copiedBytes+liveBytes > min(4*e.limits.packBytes, e.getAvailableBytes(e.limits.reserveBytes)) {
			if err := e.removePacks(task, emptied); errors.Is(err, errPackNotRemoved) {
				removalError = err
			} else if err != nil {
				return err
			}
			emptied, copiedBytes = nil, 0
		}
		if liveBytes > 0 && p.disk != nil {
			if _, err := e.visitRecords(task, p, e.relocateRecords); err != nil {
				return errors.Join(err, e.removePacks(task, emptied))
			}
		}
		if copiedBytes += liveBytes; e.getLiveTotals(p).BlockCount == 0 {
			emptied = append(emptied, p)
		} else {
			damaged = append(damaged, p)
		}
	}
	if err := e.resolveReferences(task, damaged, nil, new(ScrubResult)); err != nil {
		return err
	}
	// The remaining copies gave an I/O error. A later compaction relocates them, unless repair has replaced them.
	damaged = slices.DeleteFunc(damaged, func(p *pack) bool { return e.getLiveTotals(p).BlockCount > 0 })
	return cmp.Or(e.removePacks(task, append(emptied, damaged...)), removalError)
}

// selectPacks returns the packs to rewrite: the emptiest first, then small, missing and truncated ones.
func (e *engine) selectPacks(toleratedGarbageBytes uint64) (selected []*pack) {
	usages := e.listPackUsage()
	var garbageBytes uint64
	for _, usage := range usages {
		garbageBytes += usage.garbageBytes
	}
	getGarbageShare := func(u packUsage) float64 { return float64(u.garbageBytes+1) / float64(u.size+1) }
	slices.SortStableFunc(usages, func(a, b packUsage) int { return cmp.Compare(getGarbageShare(b), getGarbageShare(a)) })
	var small []*pack
	for _, usage := range usages {
		switch {
		case garbageBytes > toleratedGarbageBytes || usage.live.BlockCount == 0:
			selected = append(selected, usage.pack)
			garbageBytes -= usage.garbageBytes
		case usage.size < min(minPackBytes, e.limits.packBytes)/4:
			small = append(small, usage.pack)
		}
	}
	if len(small) > maxSmallPackCount {
		selected = append(selected, small...)
	}
	for identifier := range e.truncatedSizes {
		if p := e.getPack(identifier); p != nil && !slices.Contains(selected, p) {
			selected = append(selected, p)
		}
	}
	return slices.DeleteFunc(selected, func(p *pack) bool { return e.skippedSectors[p] != 0 && e.checkAbsence() != nil })
}

func (e *engine) getLiveTotals(p *pack) Totals {
	e.stateMutex.Lock()
	defer e.stateMutex.Unlock()
	return p.state.live
}

// relocateRecords copies the intact records that the index references to an
// active pack, with their current stamps. Stamp records are not copied.
func (e *engine) relocateRecords(scanned []scannedRecord) error {
	scanned = slices.DeleteFunc(scanned, func(r scannedRecord) bool { return len(r.payload) == 0 })
	hashes := collectHashes(scanned, func(r *scannedRecord) block.Hash { return r.hash })
	return e.updateEntries(hashes, func(current []indexEntry) error {
		var records []record
		var changes []indexChange
		for i, r := range scanned {
			if entry := current[i]; entry.location == r.location && r.isPayloadIntact() {
				r.stamp = entry.Stamp
				records, changes = append(records, r.record), append(changes, indexChange{entry, entry})
			}
		}
		e.metrics.relocatedBlocks.Add(float64(len(records)))
		return e.commitChanges(records, changes, compactionAccess)
	})
}

// visitReferences scans the whole index for the hashes that reference packs.
// It finds the blocks whose record headers are unreadable.
func (e *engine) visitReferences(task *backgroundTask, packs []*pack, visit func([]indexEntry) error) error {
	if len(packs) == 0 {
		return nil
	}
	isSelected := make(map[packID]bool, len(packs))
	for _, p := range packs {
		isSelected[p.id] = true
	}
	return e.visitPages(task, AllHashes, func(page []indexEntry) error {
		return visit(slices.DeleteFunc(page, func(entry indexEntry) bool { return !isSelected[entry.location.pack] }))
	})
}

// removePacks deletes sealed packs that the index no longer references. After errPackNotRemoved, it has attempted all of them.
func (e *engine) removePacks(task *backgroundTask, packs []*pack) error {
	if len(packs) == 0 {
		return nil
	}
	if !defect.IsEnabled(defect.RemovePackBeforeCheckpoint) {
		if err := e.writeLabeledCheckpoint(task); err != nil {
			return err
		}
	}
	var failure error
	for _, p := range packs {
		if err := e.removePackGradually(task, p); err != nil && failure == nil {
			failure = fmt.Errorf("%w: %w", errPackNotRemoved, err)
		}
		if err := task.yield(); err != nil {
			return err
		}
	}
	return failure
}

// removePackGradually frees the space only after the removal is durable and the readers' files are closed.
func (e *engine) removePackGradually(task *backgroundTask, p *pack) error {
	if p.disk != nil && !e.config.Scheduler.IsIdle() {
		if file, err := p.disk.fs.OpenReadWrite(p.getPath(), vfs.WriteCategoryUnspecified); err == nil {
			if err = e.removePackFile(p); err == nil {
				err = fileio.ShrinkRemovedFile(file, task.yield)
			}
			return errors.Join(err, file.Close())
		}
	}
	return e.removePackFile(p)
}

// removePackFile keeps the pack in checkpoints until its removal is durable, because recovery replays an unknown pack.
// If the file remains, so does the pack, and the next compaction repeats its removal.
func (e *engine) removePackFile(p *pack) (err error) {
	p.isObsolete.Store(true)
	if p.disk != nil {
		if err := p.disk.fs.Remove(p.getPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		err = fileio.SyncDirectory(p.disk.fs, p.disk.directory)
	}
	e.packsMutex.Lock()
	delete(e.packs, p.id)
	e.packsMutex.Unlock()
	e.packBytes.Add(-int64(p.size.Load()))
	return errors.Join(err, p.closeFile())
}
