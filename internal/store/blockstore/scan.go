package blockstore

import (
	"context"
	"slices"
)

// scanPageCount is the number of entries that a scan reads from one index snapshot.
const scanPageCount = 1024

// Scan visits the entries of hashRange in hash order, until visit returns an
// error. It visits every block that is stored throughout the call, with a stamp
// that the block had during the call. visit may call the store.
func (s *Store) Scan(hashRange HashRange, visit func(Entry) error) error {
	for pager := (entryPager{remaining: hashRange}); !pager.isDone; {
		// The engine is released around visit, so a blocked visitor cannot delay a recovery.
		e, err := s.acquireEngine()
		if err != nil {
			return err
		}
		entries, err := pager.readPage(e.index)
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

// entryPager reads a hash range in pages, so that a long scan pins no index snapshot.
type entryPager struct {
	remaining HashRange
	isDone    bool
	entries   []indexEntry
}

// readPage returns the next entries, which are valid until the next call.
func (p *entryPager) readPage(index *blockIndex) ([]indexEntry, error) {
	p.entries, p.isDone = p.entries[:0], true
	if p.remaining.First > p.remaining.Last {
		return nil, nil
	}
	cursor, err := index.openCursor(p.remaining)
	if err != nil {
		return nil, err
	}
	err = index.consumeCursor(cursor, func(entry indexEntry) bool {
		prefix := GetPrefix(entry.Hash)
		if len(p.entries) >= scanPageCount && prefix != GetPrefix(p.entries[len(p.entries)-1].Hash) {
			p.remaining.First, p.isDone = prefix, false
			return false
		}
		p.entries = append(p.entries, entry)
		return true
	})
	return p.entries, err
}

// visitPages scans hashRange as background work.
func (x *blockIndex) visitPages(task *backgroundTask, hashRange HashRange, visit func([]indexEntry) error) error {
	for pager := (entryPager{remaining: hashRange}); !pager.isDone; {
		if err := task.yield(); err != nil {
			return err
		}
		entries, err := pager.readPage(x)
		if err == nil {
			err = visit(entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitRecords scans a pack as background work, and reports whether it skipped corrupt headers or unreadable sectors.
func (s *packSet) visitRecords(task *backgroundTask, p *pack, visit func([]scannedRecord) error) (hasSkipped bool, err error) {
	scanner := newPackScanner(p, 0)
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

// visitReferences scans the whole index for the hashes that reference packs.
// It finds the blocks whose record headers are unreadable.
func (x *blockIndex) visitReferences(task *backgroundTask, packs []*pack, visit func([]indexEntry) error) error {
	if len(packs) == 0 {
		return nil
	}
	isSelected := make(map[packID]bool, len(packs))
	for _, p := range packs {
		isSelected[p.id] = true
	}
	return x.visitPages(task, AllHashes, func(page []indexEntry) error {
		return visit(slices.DeleteFunc(page, func(entry indexEntry) bool { return !isSelected[entry.location.pack] }))
	})
}

// verifyIndex reads every page of the index.
func (x *blockIndex) verifyIndex() error {
	cursor, err := x.openCursor(AllHashes)
	if err != nil {
		return err
	}
	return x.consumeCursor(cursor, func(indexEntry) bool { return x.lifetime.Err() == nil })
}
