package blockstore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// blockIndex is the hash index with the counters that are derived from it.
type blockIndex struct {
	*lifecycle
	disks *diskSet
	packs *packSet
	space *spaceMeter

	// table, disk and minimumStamp are constant after recovery.
	table        *hashindex.Index
	disk         *disk
	minimumStamp id.Generation

	// stateMutex makes an update of table atomic with the pack states and summaries derived from it.
	stateMutex sync.Mutex
	summaries  summaryTable
	recent     recentChanges

	// replayBytes is the size of the records since the last checkpoint.
	replayBytes      atomic.Uint64
	checkpointSignal chan struct{}
}

// location is the position of a record.
type location struct {
	pack   packID
	offset uint32
	// isPage means that offset is that of the content, in a pageRun.
	isPage bool
}

// pageSizeFlag stores location.isPage in hashindex.Entry.StoredSize.
const pageSizeFlag = 1 << 23

// indexEntry is an Entry with the location of its block record. The zero value means absent.
type indexEntry struct {
	Entry
	location location
}

func (e *indexEntry) exists() bool { return e.StoredSize != 0 }

func (e *indexEntry) getRecordEnd() uint32 {
	if e.location.isPage {
		return e.location.offset + block.Size
	}
	return e.location.offset + recordHeaderSize + e.StoredSize
}

// indexChange replaces one entry. Either side may be absent.
type indexChange struct {
	before, after indexEntry
	// isSwept marks a deletion that is no recent change. It is set in all changes of a batch, in hash order, or in none.
	isSwept bool
}

func (c *indexChange) encode() hashindex.Change {
	after := &c.after
	if !after.exists() {
		return hashindex.Change{Entry: hashindex.Entry{Hash: c.before.Hash}, Replaces: true}
	}
	storedSize := after.StoredSize
	if after.location.isPage {
		storedSize |= pageSizeFlag
	}
	return hashindex.Change{Replaces: c.before.exists(), Entry: hashindex.Entry{
		Hash: after.Hash, Stamp: after.Stamp, StoredSize: storedSize, ContentSize: after.ContentSize,
		Pack: uint32(after.location.pack), Offset: after.location.offset,
	}}
}

// decodeEntry applies the minimum stamp.
func (x *blockIndex) decodeEntry(stored *hashindex.Entry) indexEntry {
	if !stored.Exists() {
		return indexEntry{}
	}
	return indexEntry{
		Entry:    Entry{Hash: stored.Hash, Stamp: max(stored.Stamp, x.minimumStamp), StoredSize: stored.StoredSize &^ pageSizeFlag, ContentSize: stored.ContentSize},
		location: location{packID(stored.Pack), stored.Offset, stored.StoredSize&pageSizeFlag != 0},
	}
}

func (x *blockIndex) findEntry(hash block.Hash) (indexEntry, error) {
	stored, err := x.table.Get(hash)
	if err != nil {
		return indexEntry{}, x.checkIndexError(err)
	}
	entry := x.decodeEntry(&stored)
	if !x.packs.isPresent(&entry) {
		return indexEntry{}, ErrNotFound
	}
	return entry, nil
}

// findEntries also returns entries that are absent or lie outside their packs.
func (x *blockIndex) findEntries(hashes []block.Hash) ([]indexEntry, error) {
	stored, err := x.table.GetMany(hashes)
	if err != nil {
		return nil, x.checkIndexError(err)
	}
	return x.decodeEntries(stored), nil
}

func (x *blockIndex) decodeEntries(stored []hashindex.Entry) []indexEntry {
	entries := make([]indexEntry, len(stored))
	for i := range stored {
		entries[i] = x.decodeEntry(&stored[i])
	}
	return entries
}

func (x *blockIndex) openCursor(hashRange HashRange) (*hashindex.Cursor, error) {
	cursor, err := x.table.OpenCursor(hashindex.Range{First: hashRange.First, Last: hashRange.Last})
	return cursor, x.checkIndexError(err)
}

// consumeCursor visits entries until visit returns false, and closes the cursor.
func (x *blockIndex) consumeCursor(cursor *hashindex.Cursor, visit func(indexEntry) bool) error {
	defer cursor.Close()
	for {
		stored, err := cursor.ReadNext()
		if err != nil || !stored.Exists() || !visit(x.decodeEntry(&stored)) {
			return x.checkIndexError(err)
		}
	}
}

// applyChanges updates the index together with the counters of the affected
// packs, so the counters are exact after a crash too. The caller holds the hash locks.
func (x *blockIndex) applyChanges(changes []indexChange) {
	encoded := make([]hashindex.Change, len(changes))
	x.stateMutex.Lock()
	defer x.stateMutex.Unlock()
	x.packs.mutex.RLock()
	defer x.packs.mutex.RUnlock()
	for i := range changes {
		before, after := &changes[i].before, &changes[i].after
		if before.exists() {
			x.packs.byID[before.location.pack].state.live.subtractEntry(before.Entry)
		}
		if x.packs.isPresent(before) {
			x.summaries.subtractEntry(before.Entry)
		}
		if after.exists() {
			state := &x.packs.byID[after.location.pack].state
			state.live.AddEntry(after.Entry)
			state.referencedSize = max(state.referencedSize, after.getRecordEnd())
		}
		if x.packs.isPresent(after) {
			x.summaries.addEntry(after.Entry)
			if !x.packs.isPresent(before) || before.Stamp != after.Stamp {
				x.recordChange(after.Entry)
			}
		} else if x.packs.isPresent(before) && !changes[i].isSwept {
			x.recordChange(Entry{Hash: before.Hash})
		}
		encoded[i] = changes[i].encode()
	}
	if len(changes) > 0 && changes[0].isSwept {
		x.recent.removeHashes(changes)
	}
	if x.table.Apply(encoded); x.isCheckpointDue() {
		notify.Send(x.checkpointSignal)
	}
}

// deleteEntries removes distinct existing entries. The caller holds the hash locks.
func (x *blockIndex) deleteEntries(entries []indexEntry) Totals {
	return x.applyDeletions(entries, false)
}

// sweepEntries is deleteEntries for garbage in hash order, whose deletions would displace all other recent changes.
func (x *blockIndex) sweepEntries(entries []indexEntry) Totals {
	return x.applyDeletions(entries, true)
}

func (x *blockIndex) applyDeletions(entries []indexEntry, isSwept bool) (deleted Totals) {
	changes := make([]indexChange, len(entries))
	for i, entry := range entries {
		changes[i] = indexChange{before: entry, isSwept: isSwept}
		deleted.AddEntry(entry.Entry)
	}
	x.applyChanges(changes)
	return deleted
}

// findReferencing returns the entry of each record. It is the zero value unless it references that record.
func (x *blockIndex) findReferencing(records []scannedRecord) ([]indexEntry, error) {
	entries, err := x.findEntries(collectHashes(records, func(r *scannedRecord) block.Hash { return r.hash }))
	for i := range entries {
		if entries[i].location != records[i].location {
			entries[i] = indexEntry{}
		}
	}
	return entries, err
}

func (x *blockIndex) getLiveTotals(p *pack) Totals {
	x.stateMutex.Lock()
	defer x.stateMutex.Unlock()
	return p.state.live
}

func (x *blockIndex) isCheckpointDue() bool {
	return x.replayBytes.Load() >= checkpointBytes || x.table.CountUnflushed() >= x.config.CheckpointChangeCount
}

// checkIndexError converts the result of an index call to an error of this package.
func (x *blockIndex) checkIndexError(err error) error {
	switch {
	case err == nil:
		return nil
	case isOutOfSpace(err):
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	x.failIndex(err)
	return context.Cause(x.lifetime)
}

// failIndex stops the engine after an index error, and selects the recovery.
func (x *blockIndex) failIndex(err error) {
	if x.lifetime.Err() != nil {
		return
	}
	if _, probeError := x.disk.readLabel(); probeError != nil && isDiskFault(probeError) {
		err = x.disk.markUnreadable(probeError)
	} else if fileio.IsMediaError(err) {
		err = fmt.Errorf("%w: %w", errIndexFault, err)
	}
	x.fail(err)
}
