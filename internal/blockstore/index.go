package blockstore

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/id"
)

// errIndexCorrupt marks the index errors that require a rebuild.
var errIndexCorrupt = errors.New("hash index is corrupt")

// location is the position of a record.
type location struct {
	pack   packID
	offset uint32
}

// indexEntry is an Entry with the location of its block record. The zero value means absent.
type indexEntry struct {
	Entry
	location location
}

func (e *indexEntry) exists() bool { return e.StoredSize != 0 }

func (e *indexEntry) getRecordEnd() uint32 {
	return e.location.offset + recordHeaderSize + e.StoredSize
}

// indexChange replaces one entry. Either side may be absent.
type indexChange struct {
	before, after indexEntry
}

// indexedPack is a pack as the index knows it.
type indexedPack struct {
	id    packID
	salt  uint32
	state packState
}

// indexHeader is the zero value in an index that has had no checkpoint.
type indexHeader struct {
	checkpointNumber uint64
	minimumStamp     id.Generation
}

// indexBatch is one atomic update.
type indexBatch struct {
	changes      []indexChange
	packs        []indexedPack
	removedPacks []packID
	// header is nil if it does not change.
	header *indexHeader
}

// hashIndex maps hashes to entries. A crash restores it to a batch boundary at
// or after the last flush. Its methods are safe for concurrent use, except for
// setMinimumStamp and close.
type hashIndex interface {
	// get is optimized for a hash that exists, and getMany for hashes that do not.
	get(hash block.Hash) (indexEntry, error)
	getMany(hashes []block.Hash) ([]indexEntry, error)
	// openCursor returns the entries of hashRange as of the call, in hash order.
	openCursor(hashRange HashRange) (indexCursor, error)
	listPacks() ([]indexedPack, error)
	apply(batch indexBatch) error
	readHeader() (indexHeader, error)
	// setMinimumStamp makes every lower stamp read as stamp, until the index is closed.
	setMinimumStamp(stamp id.Generation)

	flush(ctx context.Context) error
	// compact frees the space of deleted entries.
	compact(ctx context.Context) error
	getFileBytes() uint64
	close() error
}

type indexCursor interface {
	// readNext returns an absent entry at the end.
	readNext() (indexEntry, error)
	close() error
}
