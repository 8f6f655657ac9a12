package catalog

import (
	"context"

	"github.com/varve-storage/varve/internal/base/id"
)

// Store is a linearizable, multi-version key-value store. A method that returns
// ErrUnavailable may or may not have taken effect.
type Store interface {
	// Get returns the entry of key. The Revision of an absent key is zero.
	Get(ctx context.Context, key string) (Entry, error)
	// List returns entries in key order, in time proportional to their number, or ErrCompacted.
	List(ctx context.Context, request ListRequest) (Page, error)
	// Commit applies writes atomically if all conditions hold. The store may
	// evaluate one call several times, also after the call has returned.
	Commit(ctx context.Context, conditions []Condition, writes []Write) (Outcome, error)
	// Watch delivers, in commit order, the changes under prefix after a revision.
	// A deletion has a nil Value. Watch always returns an error.
	Watch(ctx context.Context, prefix string, after id.Revision, deliver func([]Entry) error) error
	// SendHeartbeat returns once the leader has noted, in memory, that a process is alive.
	SendHeartbeat(ctx context.Context, boot id.Boot) error
}

// Entry is a key with its value and the revision of its last change.
type Entry struct {
	Key      string
	Value    []byte
	Revision id.Revision
}

// ListRequest selects the keys that start with Prefix and sort between After and Before. An empty bound excludes no key.
type ListRequest struct {
	Prefix, After, Before string
	// Revision is the revision to read at. Zero selects the newest.
	Revision id.Revision
}

// Page is the result of a ListRequest.
type Page struct {
	Entries  []Entry
	Revision id.Revision
}

// Condition requires that the last change of Key has exactly Revision or, with
// AtMost, no greater revision. An absent key has revision zero.
type Condition struct {
	Key      string
	Revision id.Revision
	AtMost   bool
}

// Write sets Key to Value, or deletes Key if Value is nil.
type Write struct {
	Key   string
	Value []byte
}

// Outcome is the result of Store.Commit.
type Outcome struct {
	Committed bool
	// Revision is the store's revision after the call.
	Revision id.Revision
	// Current holds, if Committed is false, the existing entries of all keys in
	// the conditions and writes.
	Current map[string]Entry
}
