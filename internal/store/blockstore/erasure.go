package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// maxPendingExtentCount extents, 8 MiB, and those of one more pack share a checkpoint.
	maxPendingExtentCount = 1 << 20
	// maxBatchCopyCount offsets of referenced records take 64 MiB.
	maxBatchCopyCount = 1 << 24
	// A lookup in the index costs about as much time as scannedEntriesPerLookup entries of a scan.
	scannedEntriesPerLookup = 100
)

var zeroBytes [maxPayloadSize]byte

// eraser overwrites the payloads of unreferenced records with zeros. It keeps their headers, so a scan continues
// behind them and takes them for records with a corrupt payload. A torn write changes no byte of another record.
type eraser struct {
	*lifecycle
	packs       *packSet
	reserves    *reserveKeeper
	index       *blockIndex
	checkpoints *checkpointer
	compactor   *compactor
}

type extent struct{ offset, length uint32 }

// packErasure has the payloads of a pack that were unreferenced after usage was measured, and are not zeros.
type packErasure struct {
	usage   packUsage
	extents []extent
}

// EraseGarbage is Compact, and then overwrites the remaining garbage, also on a busy node. After it has succeeded, no file
// of the store has the content of a block that was deleted before the call. It reads the packs with new garbage, and rewrites only damaged ones.
func (s *Store) EraseGarbage(ctx context.Context) error {
	return s.runBackgroundTask(ctx, func(e *engine, task *backgroundTask) error {
		if err := errors.Join(e.compactor.compactWhileIdle(task), e.eraser.eraseGarbage(task)); err != nil {
			return err
		}
		for _, d := range s.listDisks() {
			if !slices.Contains(e.disks.readable, d) {
				return fmt.Errorf("%w: %s", errDiskUnreadable, d.directory)
			}
		}
		return e.checkpoints.mergeIndex(task)
	})
}

func (r *eraser) eraseGarbage(task *backgroundTask) error {
	r.checkpoints.barrier.Lock() // Records that the index does not have yet would count as garbage.
	usages := r.index.listPackUsage()
	r.checkpoints.barrier.Unlock()
	usages = slices.DeleteFunc(usages, packUsage.isErased)
	for remaining := usages; len(remaining) > 0; {
		count := countPacksPerBatch(remaining)
		if err := r.erasePacks(task, remaining[:count]); err != nil {
			return err
		}
		remaining = remaining[count:]
	}
	return r.rewriteRemainingPacks(task, usages)
}

func countPacksPerBatch(usages []packUsage) (count int) {
	for copyCount := uint64(0); count < len(usages); count++ {
		if copyCount += usages[count].live.BlockCount; copyCount > maxBatchCopyCount && count > 0 {
			break
		}
	}
	return count
}

func (r *eraser) erasePacks(task *backgroundTask, usages []packUsage) error {
	referenced, err := r.listReferencedOffsets(task, usages)
	if err != nil {
		return err
	}
	var pending []packErasure
	var extentCount int
	for index, usage := range usages {
		extents, isComplete, err := r.findGarbage(task, usage, referenced[usage.pack.id])
		if err != nil {
			return err
		}
		if isComplete {
			pending, extentCount = append(pending, packErasure{usage, extents}), extentCount+len(extents)
		}
		if extentCount >= maxPendingExtentCount || index == len(usages)-1 {
			if err := r.overwritePacks(task, pending); err != nil {
				return err
			}
			pending, extentCount = nil, 0
		}
	}
	return nil
}

// listReferencedOffsets scans the index for the records that need no lookup, unless their lookups cost less. The offsets ascend.
func (r *eraser) listReferencedOffsets(task *backgroundTask, usages []packUsage) (map[packID][]uint32, error) {
	var selectedCount, totalCount uint64
	for _, usage := range usages {
		selectedCount += usage.live.BlockCount
	}
	for _, usage := range r.index.listPackUsage() {
		totalCount += usage.live.BlockCount
	}
	if selectedCount*scannedEntriesPerLookup <= totalCount {
		return nil, nil
	}
	offsets := make(map[packID][]uint32, len(usages))
	for _, usage := range usages {
		offsets[usage.pack.id] = make([]uint32, 0, usage.live.BlockCount)
	}
	err := r.index.visitPages(task, AllHashes, func(entries []indexEntry) error {
		for i := range entries {
			if known, isSelected := offsets[entries[i].location.pack]; isSelected && len(known) < cap(known) {
				offsets[entries[i].location.pack] = append(known, entries[i].location.offset)
			}
		}
		return nil
	})
	for _, known := range offsets {
		if slices.Sort(known); err == nil {
			err = task.yield()
		}
	}
	return offsets, err
}

// isErased relies on the garbage of a pack never shrinking while an engine runs.
func (u packUsage) isErased() bool { return u.garbageBytes <= u.pack.erasedGarbageBytes.Load() }

// findGarbage reports whether every byte of the pack belongs to a record with an intact header.
func (r *eraser) findGarbage(task *backgroundTask, usage packUsage, referencedOffsets []uint32) (extents []extent, isComplete bool, err error) {
	p := usage.pack
	if _, isTruncated := r.packs.truncatedSizes[p.id]; isTruncated || r.packs.skippedSectors[p] != 0 {
		return nil, false, nil
	}
	scannedBytes := uint64(fileHeaderSize)
	err = r.reserves.runOnPack(task, p, func() error {
		hasSkipped, err := r.packs.visitRecords(task, p, uint32(usage.size), func(records []scannedRecord) error {
			for i := range records {
				scannedBytes += uint64(records[i].getSize())
			}
			records = slices.DeleteFunc(records, func(scanned scannedRecord) bool {
				_, isReferenced := slices.BinarySearch(referencedOffsets, scanned.location.offset)
				return isReferenced || scanned.hasOnlyZeros()
			})
			entries, err := r.index.findReferencing(records)
			for i := range entries {
				if !entries[i].exists() {
					extents = append(extents, records[i].locateContent())
				}
			}
			return err
		})
		isComplete = !hasSkipped && scannedBytes == usage.size
		return err
	})
	return extents, isComplete, err
}

// locateContent omits the codec byte of a page, which is in its header.
func (r scannedRecord) locateContent() extent {
	if r.location.isPage {
		return extent{r.location.offset, block.Size}
	}
	return extent{r.location.offset + recordHeaderSize, uint32(len(r.payload))}
}

func (r scannedRecord) hasOnlyZeros() bool {
	length := int(r.locateContent().length)
	return slices.Equal(r.payload[len(r.payload)-length:], zeroBytes[:length])
}

// overwritePacks leaves a pack whose write fails to rewriteRemainingPacks.
func (r *eraser) overwritePacks(task *backgroundTask, erasures []packErasure) error {
	// Deletes have no record, so a crash would bring back entries that reference the zeros.
	if len(erasures) > 0 && !defect.IsEnabled(defect.RemovePackBeforeCheckpoint) {
		if err := r.checkpoints.writeLabeledCheckpoint(task); err != nil {
			return err
		}
	}
	for _, erasure := range erasures {
		p := erasure.usage.pack
		err := r.reserves.runOnPack(task, p, func() error { return r.overwriteExtents(task, p, erasure.extents) })
		switch {
		case err == nil:
			p.erasedGarbageBytes.Store(erasure.usage.garbageBytes)
		case task.ctx.Err() != nil:
			return context.Cause(task.ctx)
		default:
			r.config.Logger.Warn("rewriting a pack whose garbage was not overwritten", "pack", p.getPath(), "error", err)
		}
	}
	return nil
}

// overwriteExtents syncs also without extents, because the zeros of an interrupted call may be only in the page cache.
func (r *eraser) overwriteExtents(task *backgroundTask, p *pack, extents []extent) (err error) {
	if err := r.checkFile(p); err != nil {
		return err
	}
	file, err := p.disk.fs.OpenReadWrite(p.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	fileio.DisableReadahead(file)
	for {
		count := countExtentsPerSync(extents)
		if err := r.writeZeros(p, file, extents[:count]); err != nil {
			return err
		}
		if extents = extents[count:]; len(extents) == 0 {
			return nil
		}
		if err := task.yield(); err != nil {
			return err
		}
	}
}

// countExtentsPerSync returns how many of the ascending extents change maxWriteSize bytes of sectors.
func countExtentsPerSync(extents []extent) (count int) {
	var sectorCount, nextSector uint32
	for ; count < len(extents) && sectorCount < maxWriteSize/sectorSize; count++ {
		first, end := extents[count].offset/sectorSize, (extents[count].offset+extents[count].length-1)/sectorSize+1
		sectorCount, nextSector = sectorCount+end-max(first, nextSector), end
	}
	return count
}

func (r *eraser) writeZeros(p *pack, file vfs.File, extents []extent) error {
	defer p.disk.trackOperation()()
	if err := r.checkFile(p); err != nil {
		return err
	}
	for _, erased := range extents {
		if _, err := file.WriteAt(zeroBytes[:erased.length], int64(erased.offset)); err != nil {
			return err
		}
		r.metrics.erasedBytes.Add(float64(erased.length))
	}
	return file.SyncData()
}

// checkFile precedes each call that would recreate or extend a pack that another program has deleted or truncated.
func (r *eraser) checkFile(p *pack) error {
	err := p.checkFile()
	if err != nil {
		r.fail(err)
	}
	return err
}

// rewriteRemainingPacks removes the packs of usages that were not overwritten.
func (r *eraser) rewriteRemainingPacks(task *backgroundTask, usages []packUsage) error {
	isRemaining := map[*pack]bool{}
	for _, usage := range usages {
		if !usage.isErased() && r.packs.getPack(usage.pack.id) != nil {
			isRemaining[usage.pack] = true
		}
	}
	if len(isRemaining) == 0 {
		return nil
	}
	if err := r.compactor.compactPacks(task, selectMatching(func(u packUsage) bool { return isRemaining[u.pack] }), alwaysContinue); err != nil {
		return err
	}
	for p := range isRemaining {
		if r.packs.getPack(p.id) == nil {
			continue
		}
		cause := errCopyUnreadable
		if r.reserves.holdsLastReserve(p) {
			cause = ErrFull
		}
		return fmt.Errorf("%w: %s was not rewritten", cause, p.getPath())
	}
	return nil
}
