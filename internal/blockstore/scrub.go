package blockstore

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/fileio"
)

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
	err = s.runTaskWithFloor(ctx, getFloor, func(e *engine, task *backgroundTask) error {
		for _, d := range e.disks { // A disk without packs can fail too.
			if err := e.probeDisk(d); err != nil {
				return err
			}
		}
		// The barrier excludes a new pack that the appender would remove after a failed first write.
		e.checkpointBarrier.Lock()
		packs := e.listPacks()
		e.checkpointBarrier.Unlock()
		// In a fixed order, a node that restarts often would never reach the last packs.
		rand.Shuffle(len(packs), func(i, j int) { packs[i], packs[j] = packs[j], packs[i] })
		var damaged []*pack
		for _, p := range packs {
			isDamaged, err := e.scrubPack(task, p, &result)
			if err != nil {
				return err
			}
			if isDamaged {
				damaged = append(damaged, p)
			}
		}
		return e.discardCorruptReferences(task, damaged, &result)
	})
	return result, err
}

// discardCorruptReferences verifies every copy that the index has in packs.
func (e *engine) discardCorruptReferences(task *backgroundTask, packs []*pack, result *ScrubResult) error {
	return e.visitReferences(task, packs, func(entries []indexEntry) error {
		return e.discardCorruptCopies(collectHashes(entries, func(entry *indexEntry) block.Hash { return entry.Hash }), result)
	})
}

// scrubPack reports whether p has bytes that it cannot attribute to a hash.
func (e *engine) scrubPack(task *backgroundTask, p *pack, result *ScrubResult) (isDamaged bool, err error) {
	if e.compactionLock.Acquire(task.ctx, 1) != nil {
		return false, context.Cause(task.ctx)
	}
	defer e.compactionLock.Release(1)
	if p.disk == nil || e.getPack(p.id) != p {
		return false, nil
	}
	// The open descriptor would hide the deletion of the file until the next start.
	if _, err := p.disk.fs.Stat(p.getPath()); err != nil {
		e.fail(err)
		return false, context.Cause(e.lifetime)
	}
	// Without direct I/O, a scrub would otherwise verify the page cache, and displace the index from it.
	fileio.EvictRange(p.file, 0, 0)
	defer fileio.EvictRange(p.file, 0, 0)
	return e.visitRecords(task, p, func(records []scannedRecord) error {
		var suspected []block.Hash
		for i := range records {
			switch r := &records[i]; {
			case len(r.payload) == 0:
			case r.isPayloadIntact() && verifyPayload(r.hash, r.payload) == nil:
				result.VerifiedCount++
			default:
				suspected = append(suspected, r.hash)
			}
		}
		return e.discardCorruptCopies(suspected, result)
	})
}

// discardCorruptCopies verifies the copies that the index references for hashes, and discards the corrupt ones together.
func (e *engine) discardCorruptCopies(hashes []block.Hash, result *ScrubResult) error {
	if len(hashes) == 0 {
		return nil
	}
	slices.SortFunc(hashes, block.Hash.Compare)
	hashes = slices.Compact(hashes)
	items := make([]putItem, len(hashes))
	for i, hash := range hashes {
		items[i].Hash = hash
	}
	return e.updateEntries(hashes, func(current []indexEntry) error {
		states, err := e.checkCopies(items, current)
		if err != nil {
			return err
		}
		var corrupt []indexEntry
		for i, entry := range current {
			if states[i] == copyCorrupt {
				corrupt = append(corrupt, entry)
			}
		}
		e.discardEntries(corrupt)
		result.CorruptCount += uint64(len(corrupt))
		return nil
	})
}
