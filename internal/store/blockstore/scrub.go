package blockstore

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// scrubber verifies packs, and replaces the records that a rebuild of the index would not find.
type scrubber struct {
	*lifecycle
	packs    *packSet
	reserves *reserveKeeper
	index    *blockIndex
	updater  *entryUpdater
	reader   *copyReader
}

// Scrub reads every pack sequentially from the disk, verifies each block
// against its hash, and discards the corrupt copies.
func (s *Store) Scrub(ctx context.Context) (ScrubResult, error) {
	return s.scrubPacks(ctx, func() float64 { return 0 })
}

// ScrubUrgently is Scrub with four times the floor.
func (s *Store) ScrubUrgently(ctx context.Context) (ScrubResult, error) {
	return s.scrubPacks(ctx, getRequiredWorkFloor)
}

func (s *Store) scrubPacks(ctx context.Context, getFloor func() float64) (result ScrubResult, err error) {
	overflowCount := s.unreadable.overflowCount.Load()
	err = s.runTaskWithFloor(ctx, getFloor, func(e *engine, task *backgroundTask) error {
		for _, d := range e.disks.readable { // A disk without packs can fail too.
			if err := e.disks.probeDisk(d); err != nil {
				return err
			}
		}
		// The barrier excludes a new pack that the appender would remove after a failed first write.
		e.checkpoints.barrier.Lock()
		packs := e.packs.listPacks()
		e.checkpoints.barrier.Unlock()
		// In a fixed order, a node that restarts often would never reach the last packs.
		rand.Shuffle(len(packs), func(i, j int) { packs[i], packs[j] = packs[j], packs[i] })
		var damaged []*pack
		scannedPages := map[packID][]uint32{}
		for _, p := range packs {
			pageOffsets, isDamaged, err := e.scrubber.scrubPack(task, p, &result)
			if err != nil {
				return err
			}
			if isDamaged {
				damaged, scannedPages[p.id] = append(damaged, p), pageOffsets
			}
		}
		return e.scrubber.resolveReferences(task, damaged, scannedPages, &result)
	})
	if err == nil {
		s.unreadable.scrubbedOverflowCount.Store(overflowCount)
	}
	return result, err
}

// resolveReferences verifies every copy that the index has in damaged packs. It writes a new record for
// each intact page that scannedPages lacks, because a rebuild of the index would not find it.
func (s *scrubber) resolveReferences(task *backgroundTask, damaged []*pack, scannedPages map[packID][]uint32, result *ScrubResult) error {
	getHash := func(entry *indexEntry) block.Hash { return entry.Hash }
	return s.index.visitReferences(task, damaged, func(entries []indexEntry) error {
		if err := s.discardCorruptCopies(collectHashes(entries, getHash), result); err != nil {
			return err
		}
		return s.relocatePages(collectHashes(slices.DeleteFunc(entries, func(entry indexEntry) bool {
			_, isScanned := slices.BinarySearch(scannedPages[entry.location.pack], entry.location.offset)
			return isScanned || !entry.location.isPage
		}), getHash))
	})
}

// relocatePages is relocateRecords for blocks that only the index describes.
func (s *scrubber) relocatePages(hashes []block.Hash) error {
	if len(hashes) == 0 {
		return nil
	}
	return s.updater.updateEntries(hashes, func(current []indexEntry) error {
		var records []record
		var changes []indexChange
		_ = s.reader.visitPayloads(current, func(index int, payload block.Encoded) error { // It returns only errors of this function.
			if entry := current[index]; payload != nil && verifyPayload(entry.Hash, payload) == nil {
				records, changes = append(records, newRecord(entry.Hash, entry.Stamp, slices.Clone(payload))), append(changes, indexChange{entry, entry})
			}
			return nil
		})
		return s.updater.commitChanges(records, changes, compactionAccess)
	})
}

// scrubPack returns the offsets of the pages in the runs of p, and whether it has bytes that it cannot attribute to a hash.
func (s *scrubber) scrubPack(task *backgroundTask, p *pack, result *ScrubResult) (pageOffsets []uint32, isDamaged bool, err error) {
	if s.reserves.compactionLock.Acquire(task.ctx, 1) != nil {
		return nil, false, context.Cause(task.ctx)
	}
	defer s.reserves.compactionLock.Release(1)
	if p.disk == nil || s.packs.getPack(p.id) != p {
		return nil, false, nil
	}
	// The open descriptor would hide the deletion of the file until the next start.
	if _, err := p.disk.fs.Stat(p.getPath()); err != nil {
		s.fail(err)
		return nil, false, context.Cause(s.lifetime)
	}
	// Without direct I/O, a scrub would otherwise verify the page cache, and displace the index from it.
	fileio.EvictRange(p.file, 0, 0)
	defer fileio.EvictRange(p.file, 0, 0)
	isDamaged, err = s.packs.visitRecords(task, p, func(records []scannedRecord) error {
		var suspected []block.Hash
		for i := range records {
			if records[i].location.isPage {
				pageOffsets = append(pageOffsets, records[i].location.offset)
			}
			switch r := &records[i]; {
			case len(r.payload) == 0:
			case r.isPayloadIntact() && verifyPayload(r.hash, r.payload) == nil:
				result.VerifiedCount++
			default:
				suspected = append(suspected, r.hash)
			}
		}
		return s.discardCorruptCopies(suspected, result)
	})
	return pageOffsets, isDamaged, err
}

// discardCorruptCopies verifies the copies that the index references for hashes, and discards the corrupt ones together.
func (s *scrubber) discardCorruptCopies(hashes []block.Hash, result *ScrubResult) error {
	if len(hashes) == 0 {
		return nil
	}
	slices.SortFunc(hashes, block.Hash.Compare)
	hashes = slices.Compact(hashes)
	items := make([]putItem, len(hashes))
	for i, hash := range hashes {
		items[i].Hash = hash
	}
	return s.updater.updateEntries(hashes, func(current []indexEntry) error {
		states, err := s.reader.checkCopies(items, current)
		if err != nil {
			return err
		}
		var corrupt []indexEntry
		for i, entry := range current {
			if states[i] == copyCorrupt {
				corrupt = append(corrupt, entry)
			}
		}
		s.updater.discardEntries(corrupt)
		result.CorruptCount += uint64(len(corrupt))
		return nil
	})
}
