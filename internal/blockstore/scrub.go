package blockstore

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/fileio"
)

// Scrub reads every pack sequentially from the disk, verifies each block
// against its hash, and discards the corrupt copies.
func (s *Store) Scrub(ctx context.Context) (result ScrubResult, err error) {
	err = s.runBackgroundTask(ctx, func(e *engine, task *backgroundTask) error {
		for _, d := range e.disks { // A disk without packs can fail too.
			if err := e.probeDisk(d); err != nil {
				return err
			}
		}
		// The barrier excludes a new pack that the appender would remove after a failed first write.
		e.checkpointBarrier.Lock()
		packs := e.listPacks()
		e.checkpointBarrier.Unlock()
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
		return e.visitReferences(task, damaged, func(entries []indexEntry) (err error) {
			for i := 0; i < len(entries) && err == nil; i++ {
				err = e.scrubBlock(entries[i].Hash, &result)
			}
			return err
		})
	})
	return result, err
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
	fileio.EvictRange(p.file, 0, 0)
	defer fileio.EvictRange(p.file, 0, 0) // Otherwise a scrub would displace the cached index pages.
	return e.visitRecords(task, p, func(records []scannedRecord) (err error) {
		for i := 0; i < len(records) && err == nil; i++ {
			switch r := &records[i]; {
			case len(r.payload) == 0:
			case r.isPayloadIntact() && verifyPayload(r.hash, r.payload) == nil:
				result.VerifiedCount++
			default:
				err = e.scrubBlock(r.hash, result)
			}
		}
		return err
	})
}

// scrubBlock verifies the copy that the index references, if there is one.
func (e *engine) scrubBlock(hash block.Hash, result *ScrubResult) error {
	err := e.verifyBlock(hash)
	if errors.Is(err, block.ErrCorrupt) {
		result.CorruptCount++
	}
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
