// Package timeindex stores a volume's block map and its whole history as
// immutable, hash-linked pages in the block pool.
//
// A root page names a timeline of every write in order, and a map from block
// index to hash that consists of a sparse base and five sorted runs. The
// timeline lists checkpoints of that map, so the state at any instant is one
// checkpoint plus a bounded replay. docs/formats/timeindex.md has the layout.
//
// Invariants:
//   - A new root names only pages that are reachable from the previous root or
//     from the root of Change.RestoreTo, or that were put under a generation of
//     at least Update.MinGeneration.
//   - A merge never changes the hash that a block resolves to, so a shadowed
//     extent never becomes visible again. Walk relies on this to omit it.
//   - Every instant at or after the earliest time is restorable, except those within a Change.Expire.
//   - Prepare never waits for a background merge, and the number of runs does
//     not depend on whether merges run.
//   - Memory use is independent of the size and the age of the volume.
package timeindex

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
)

var (
	// ErrCorruptPage reports a page that is malformed or contradicts its parent.
	ErrCorruptPage = errors.New("corrupt index page")
	// ErrUnknownVersion reports a page in a format that this program cannot read.
	ErrUnknownVersion = errors.New("unknown index format version")
	// ErrBeforeHorizon reports an instant before the earliest restorable time.
	ErrBeforeHorizon = errors.New("time is before the retained history")
	// ErrInvalidChange reports a Change that violates its documented constraints.
	ErrInvalidChange = errors.New("invalid index change")
)

// Reader fetches verified pages. pool.Reader satisfies it.
type Reader interface {
	GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(index int, content []byte)) error
}

// Blocks fetches and durably stores pages.
type Blocks interface {
	Reader
	pool.Writer
}

// Entry is one written block or one zeroed range. All entries of a request
// share one Time and belong to one Change.
type Entry struct {
	Sequence id.Sequence
	Time     clock.Timestamp
	Block    block.Index
	// Count is the length of a zeroed range in blocks. 0 means 1.
	Count uint64
	// Hash is zero for a zeroed range.
	Hash block.Hash
	// StoredSize is the result of block.Encoded.ComputeTimelineSize, or block.Size after a partial write of random bytes.
	StoredSize uint32
}

// EventKind classifies an Event. It is stored as text.
type EventKind string

// The kinds of events.
const (
	EventCreate     EventKind = "create"
	EventAttach     EventKind = "attach"
	EventDetach     EventKind = "detach"
	EventRestore    EventKind = "restore"
	EventClone      EventKind = "clone"
	EventResize     EventKind = "resize"
	EventSnapshot   EventKind = "snapshot"
	EventExpire     EventKind = "expire"
	EventMove       EventKind = "move"
	EventClockBound EventKind = "clock-bound"
)

// MaxEventSize is the limit on the combined length of an event's Kind and Detail in bytes.
const MaxEventSize = 4096

// Event annotates the history. It does not affect the state of the volume, and
// its Time is independent of the times of entries. A Time before that of the
// previous event is raised to it.
type Event struct {
	Time   clock.Timestamp
	Kind   EventKind
	Detail string
}

// Change is the difference between two roots. Its parts apply in the order
// Entries, RestoreTo, Expire, TrimBefore. The zero Change publishes only finished merges.
type Change struct {
	// Entries are in write order. Their times never decrease, and are not
	// before any earlier entry, resize or restore.
	Entries []Entry
	Events  []Event
	// Time is the instant at which a new SizeBytes or RestoreTo takes effect.
	// It is raised to the time of the last entry already in the timeline.
	Time clock.Timestamp
	// SizeBytes is the size of the volume. 0 keeps the size, or, on an empty
	// index, takes that of RestoreTo.
	SizeBytes uint64
	// RestoreTo replaces the state. On an empty index it makes a clone whose
	// history starts at Time. The root that it came from must stay pinned.
	RestoreTo *View
	// AllowsRanges lets a RestoreTo on a full pool refer to the stored records of its tail instead of
	// copying them. Only readers from cluster version 3 on understand that.
	AllowsRanges bool
	// Expire gives up the instants within it. The index does not record them, and
	// returns the state at one of the bounds for them, so the caller must refuse them.
	Expire clock.OpenInterval
	// TrimBefore gives up the instants before it.
	TrimBefore clock.Timestamp
	// PutOptions applies to the pages that the change writes.
	PutOptions pool.PutOptions
	// GetOptions applies to the gets of Prepare, and not to the views of the new root.
	GetOptions pool.GetOptions
}
