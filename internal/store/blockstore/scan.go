package blockstore

import (
	"context"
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
		entries, err := pager.readPage(e)
		e.release()
		for i := 0; i < len(entries) && err == nil; i++ {
			if e.isPresent(&entries[i]) {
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
func (p *entryPager) readPage(e *engine) ([]indexEntry, error) {
	p.entries, p.isDone = p.entries[:0], true
	if p.remaining.First > p.remaining.Last {
		return nil, nil
	}
	cursor, err := e.openCursor(p.remaining)
	if err != nil {
		return nil, err
	}
	err = e.consumeCursor(cursor, func(entry indexEntry) bool {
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
func (e *engine) visitPages(task *backgroundTask, hashRange HashRange, visit func([]indexEntry) error) error {
	for pager := (entryPager{remaining: hashRange}); !pager.isDone; {
		if err := task.yield(); err != nil {
			return err
		}
		entries, err := pager.readPage(e)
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
func (e *engine) visitRecords(task *backgroundTask, p *pack, visit func([]scannedRecord) error) (hasSkipped bool, err error) {
	scanner := newPackScanner(p, 0)
	for !scanner.isDone() {
		if err := task.yield(); err != nil {
			return false, err
		}
		records, err := scanner.readChunk()
		if err != nil {
			e.fail(err)
			return false, context.Cause(e.lifetime)
		}
		if err := visit(records); err != nil {
			return false, err
		}
	}
	return scanner.skippedBytes > 0 || scanner.unreadableOffset != 0, nil
}
