package blockstore

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
)

// DropIfStampAtMost deletes each block whose stamp is at most that of its
// entry, atomically with the check. It returns the totals of the deleted blocks.
func (s *Store) DropIfStampAtMost(entries []Entry) (dropped Totals, err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return dropped, err
	}
	defer e.release()
	defer notify.Send(e.compactor.deletionSignal)
	for batch := range slices.Chunk(entries, maxBatchCount) {
		totals, err := e.updater.dropBatch(batch, e.index.deleteEntries)
		if err != nil {
			return dropped, err
		}
		dropped.Add(totals)
	}
	return dropped, nil
}

// Sweep deletes the blocks of hashRange that are unmarked and whose stamp is
// less than below. It calls isMarked for every block, in hash order, and
// returns the totals of the deleted blocks. ReclaimSpace or Compact frees their space.
func (s *Store) Sweep(ctx context.Context, hashRange HashRange, below id.Generation, isMarked func(Entry) (bool, error)) (swept Totals, err error) {
	err = s.runBackgroundTask(ctx, func(e *engine, task *backgroundTask) error {
		return e.index.visitPages(task, hashRange, func(page []indexEntry) error {
			var candidates []Entry
			for _, entry := range page {
				if !e.packs.isPresent(&entry) {
					continue
				}
				if marked, err := isMarked(entry.Entry); err != nil {
					return err
				} else if !marked && entry.Stamp < below {
					candidates = append(candidates, Entry{Hash: entry.Hash, Stamp: below - 1})
				}
			}
			totals, err := e.updater.dropBatch(candidates, e.index.sweepEntries)
			swept.Add(totals)
			return err
		})
	})
	return swept, err
}

// SyncDeletions writes a checkpoint, so that no crash brings back the blocks that were deleted before the call.
func (s *Store) SyncDeletions(ctx context.Context) error {
	return s.runBackgroundTask(ctx, func(e *engine, task *backgroundTask) error { return e.checkpoints.writeCheckpoint(task.yield) })
}

func (u *entryUpdater) dropBatch(limits []Entry, deleteEntries func([]indexEntry) Totals) (dropped Totals, err error) {
	if len(limits) == 0 {
		return dropped, nil
	}
	hashes := collectHashes(limits, func(entry *Entry) block.Hash { return entry.Hash })
	err = u.updateEntries(hashes, func(current []indexEntry) error {
		var selected []indexEntry
		for i, entry := range current {
			if entry.exists() && (entry.Stamp <= limits[i].Stamp || defect.IsEnabled(defect.SkipStampRecheck)) {
				selected = append(selected, entry)
			}
		}
		slices.SortFunc(selected, compareEntryHashes)
		dropped = deleteEntries(slices.Compact(selected))
		return nil
	})
	return dropped, err
}

func compareEntryHashes(a, b indexEntry) int { return a.Hash.Compare(b.Hash) }
