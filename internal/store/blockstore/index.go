package blockstore

import (
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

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
func (e *engine) decodeEntry(stored *hashindex.Entry) indexEntry {
	if !stored.Exists() {
		return indexEntry{}
	}
	return indexEntry{
		Entry:    Entry{Hash: stored.Hash, Stamp: max(stored.Stamp, e.minimumStamp), StoredSize: stored.StoredSize &^ pageSizeFlag, ContentSize: stored.ContentSize},
		location: location{packID(stored.Pack), stored.Offset, stored.StoredSize&pageSizeFlag != 0},
	}
}

func (e *engine) findEntry(hash block.Hash) (indexEntry, error) {
	stored, err := e.index.Get(hash)
	if err != nil {
		return indexEntry{}, e.checkIndexError(err)
	}
	entry := e.decodeEntry(&stored)
	if !e.isPresent(&entry) {
		return indexEntry{}, ErrNotFound
	}
	return entry, nil
}

// findEntries also returns entries that are absent or lie outside their packs.
func (e *engine) findEntries(hashes []block.Hash) ([]indexEntry, error) {
	stored, err := e.index.GetMany(hashes)
	if err != nil {
		return nil, e.checkIndexError(err)
	}
	return e.decodeEntries(stored), nil
}

func (e *engine) decodeEntries(stored []hashindex.Entry) []indexEntry {
	entries := make([]indexEntry, len(stored))
	for i := range stored {
		entries[i] = e.decodeEntry(&stored[i])
	}
	return entries
}

func (e *engine) openCursor(hashRange HashRange) (*hashindex.Cursor, error) {
	cursor, err := e.index.OpenCursor(hashindex.Range{First: hashRange.First, Last: hashRange.Last})
	return cursor, e.checkIndexError(err)
}

// consumeCursor visits entries until visit returns false, and closes the cursor.
func (e *engine) consumeCursor(cursor *hashindex.Cursor, visit func(indexEntry) bool) error {
	defer cursor.Close()
	for {
		stored, err := cursor.ReadNext()
		if err != nil || !stored.Exists() || !visit(e.decodeEntry(&stored)) {
			return e.checkIndexError(err)
		}
	}
}
