package blockstore

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// scrubber verifies packs, and replaces the records that a rebuild of the index would not find.
type scrubber struct {
	*lifecycle
	packs       *packSet
	index       *blockIndex
	checkpoints *checkpointer
	updater     *entryUpdater
	reader      *copyReader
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
		unresolved := unresolvedPacks{}
		for _, p := range packs {
			if err := e.reserves.runOnPack(task, p, func() error { return e.scrubber.scrubPack(task, p, unresolved, &result) }); err != nil {
				return err
			}
		}
		if err := e.scrubber.resolveReferences(task, unresolved, &result); err != nil {
			return err
		}
		return e.index.verifySummaries(task)
	})
	if err == nil {
		s.unreadable.scrubbedOverflowCount.Store(overflowCount)
	}
	return result, err
}

func (s *scrubber) scrubPack(task *backgroundTask, p *pack, unresolved unresolvedPacks, result *ScrubResult) error {
	// The open descriptor would hide the deletion of the file until the next start.
	if _, err := p.disk.fs.Stat(p.getPath()); err != nil {
		s.fail(err)
		return context.Cause(s.lifetime)
	}
	hasSkipped, err := s.packs.visitRecords(task, p, p.size.Load(), func(records []scannedRecord) error {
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
		return s.discardCorruptCopies(suspected, result)
	})
	if err != nil || !hasSkipped {
		return err
	}
	return s.inspectDamagedPack(task, p, unresolved, result)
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
