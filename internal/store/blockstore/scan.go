package blockstore

import (
	"context"
)

const (
	// scanPageCount is the number of entries that a scan visits together.
	scanPageCount = 1024
	// A long scan takes a new index snapshot after this many entries. Each repeats the read-ahead of every run.
	maxScanSnapshotCount, backgroundSnapshotCount = 16 * scanPageCount, 64 * scanPageCount
)

// Scan visits the entries of hashRange in hash order, until visit returns an
// error. It visits every block that is stored throughout the call, with a stamp
// that the block had during the call. visit may call the store.
func (s *Store) Scan(hashRange HashRange, visit func(Entry) error) error {
	var entries []indexEntry
	for pager, count := (entryPager{remaining: hashRange}), scanPageCount; !pager.isDone; count = min(2*count, maxScanSnapshotCount) {
		// The engine is released around visit, so a blocked visitor cannot delay a recovery.
		e, err := s.acquireEngine()
		if err != nil {
			return err
		}
		entries = entries[:0]
		err = pager.readSnapshot(e.index, count, func(entry indexEntry) bool {
			entries = append(entries, entry)
			return true
		})
		e.release()
		for i := 0; i < len(entries) && err == nil; i++ {
			if e.packs.isPresent(&entries[i]) {
				err = visit(entries[i].Entry)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// entryPager reads a hash range in parts, so that a long scan pins no index snapshot.
type entryPager struct {
	remaining HashRange
	isDone    bool
}

// readSnapshot visits about the next count entries, or until visit returns false, which ends the scan.
func (p *entryPager) readSnapshot(index *blockIndex, count int, visit func(indexEntry) bool) error {
	if p.isDone = true; p.remaining.First > p.remaining.Last {
		return nil
	}
	cursor, err := index.openCursor(p.remaining)
	if err != nil {
		return err
	}
	var lastPrefix uint64
	return index.consumeCursor(cursor, func(entry indexEntry) bool {
		prefix := GetPrefix(entry.Hash)
		if count <= 0 && prefix != lastPrefix {
			p.remaining.First, p.isDone = prefix, false
			return false
		}
		count, lastPrefix = count-1, prefix
		return visit(entry)
	})
}

// visitPages scans hashRange as background work. A page may be outdated, and is valid only during visit.
func (x *blockIndex) visitPages(task *backgroundTask, hashRange HashRange, visit func([]indexEntry) error) error {
	page, visitError := make([]indexEntry, 0, scanPageCount), task.yield()
	for pager := (entryPager{remaining: hashRange}); !pager.isDone && visitError == nil; {
		err := pager.readSnapshot(x, backgroundSnapshotCount, func(entry indexEntry) bool {
			if page = append(page, entry); len(page) == scanPageCount {
				if visitError, page = visit(page), page[:0]; visitError == nil {
					visitError = task.yield()
				}
			}
			return visitError == nil
		})
		if err != nil {
			return err
		}
	}
	if visitError != nil {
		return visitError
	}
	return visit(page)
}

// visitRecords scans a pack up to end as background work, and reports whether it skipped corrupt headers or unreadable sectors.
func (s *packSet) visitRecords(task *backgroundTask, p *pack, end uint32, visit func([]scannedRecord) error) (hasSkipped bool, err error) {
	scanner := newPackScanner(p, 0)
	scanner.end = end
	for !scanner.isDone() {
		if err := task.yield(); err != nil {
			return false, err
		}
		records, err := scanner.readChunk()
		if err != nil {
			s.fail(err)
			return false, context.Cause(s.lifetime)
		}
		if err := visit(records); err != nil {
			return false, err
		}
	}
	return scanner.skippedBytes > 0 || scanner.unreadableOffset != 0, nil
}

// verifyIndex reads every page of the index.
func (x *blockIndex) verifyIndex() error {
	cursor, err := x.openCursor(AllHashes)
	if err != nil {
		return err
	}
	return x.consumeCursor(cursor, func(indexEntry) bool { return x.lifetime.Err() == nil })
}
