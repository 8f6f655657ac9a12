package blockstore

import (
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

func getEntryHash(entry *indexEntry) block.Hash { return entry.Hash }

// unresolvedPacks has the damaged packs with a referenced copy whose header is unreadable, and the ascending offsets of their other copies.
type unresolvedPacks map[packID][]uint32

// resolveReferences scans the index for the copies whose headers are unreadable, and verifies them. An intact
// page gets a new record, because a rebuild of the index would not find it.
func (s *scrubber) resolveReferences(task *backgroundTask, unresolved unresolvedPacks, result *ScrubResult) error {
	if len(unresolved) == 0 {
		return nil
	}
	return s.index.visitPages(task, AllHashes, func(entries []indexEntry) error {
		entries = slices.DeleteFunc(entries, func(entry indexEntry) bool {
			offsets, isUnresolved := unresolved[entry.location.pack]
			_, isScanned := slices.BinarySearch(offsets, entry.location.offset)
			return isScanned || !isUnresolved
		})
		if err := s.discardCorruptCopies(collectHashes(entries, getEntryHash), result); err != nil {
			return err
		}
		return s.relocatePages(collectHashes(slices.DeleteFunc(entries, func(entry indexEntry) bool { return !entry.location.isPage }), getEntryHash))
	})
}

// inspectDamagedPack verifies the referenced copies whose headers a scan of p finds, and adds p
// to unresolved if the index has others in it. The caller holds compactionLock.
func (s *scrubber) inspectDamagedPack(task *backgroundTask, p *pack, unresolved unresolvedPacks, result *ScrubResult) error {
	s.checkpoints.barrier.Lock()
	end, liveCount := p.size.Load(), s.index.getLiveTotals(p).BlockCount
	s.checkpoints.barrier.Unlock()
	var offsets []uint32
	_, err := s.packs.visitRecords(task, p, end, func(records []scannedRecord) error {
		entries, err := s.index.findReferencing(records)
		if err != nil {
			return err
		}
		var suspected []block.Hash
		for i, entry := range entries {
			if !entry.exists() {
				continue
			}
			if offsets = append(offsets, entry.location.offset); !records[i].isPayloadIntact() {
				suspected = append(suspected, entry.Hash)
			}
		}
		return s.discardCorruptCopies(suspected, result)
	})
	if uint64(len(offsets)) != liveCount {
		unresolved[p.id] = offsets
	}
	return err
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
				records, changes = append(records, newRecord(entry.Hash, entry.Stamp, slices.Clone(payload))), append(changes, indexChange{before: entry, after: entry})
			}
			return nil
		})
		return s.updater.commitChanges(records, changes, compactionAccess)
	})
}
