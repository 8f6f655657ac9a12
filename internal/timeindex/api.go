package timeindex

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
)

// Config configures a Store. The zero value selects the defaults.
type Config struct {
	CacheBytes       int
	MergeConcurrency int
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Store holds the page cache and the merge slots of a node.
type Store struct{}

// NewStore returns a Store.
func NewStore(Config) *Store { return &Store{} }

// Open opens the index at root. The zero root is the empty index.
func (s *Store) Open(ctx context.Context, blocks Blocks, root block.Hash) (*Index, error) {
	return nil, errors.ErrUnsupported
}

// Walk visits every page of root, and every data block that a retained instant can read.
func (s *Store) Walk(ctx context.Context, reader Reader, root block.Hash, visitPage func(block.Hash) bool, visitData func(block.Hash)) error {
	return errors.ErrUnsupported
}

// WalkLive is Walk for the newest state only.
func (s *Store) WalkLive(ctx context.Context, reader Reader, root block.Hash, visitPage func(block.Hash) bool, visitData func(block.Hash)) error {
	return errors.ErrUnsupported
}

// Index is one volume's index. Prepare, Commit and Discard must not run concurrently.
type Index struct{}

// Update is a prepared root.
type Update struct {
	Root          block.Hash
	MinGeneration id.Generation
	// EarliestTime is 0 until the index is trimmed, unless it is a clone.
	EarliestTime clock.Timestamp
}

// StartMerging enables background merges. onReady must not block; it asks for a prompt publish.
func (x *Index) StartMerging(onReady func()) {}

// NeedsMerge reports whether Merge has work to do.
func (x *Index) NeedsMerge() bool { return false }

// Merge runs one bounded merge job, whose output the next Prepare includes.
func (x *Index) Merge(ctx context.Context) error { return errors.ErrUnsupported }

// NeedsTrim reports whether trimming before horizon would release anything.
func (x *Index) NeedsTrim(horizon clock.Timestamp) bool { return false }

// Close stops background merges.
func (x *Index) Close() {}

// GetRoot returns the committed root.
func (x *Index) GetRoot() block.Hash { return block.Hash{} }

// HasHeldData reports whether the volume or its clone source ever held a non-zero block.
func (x *Index) HasHeldData() bool { return false }

// GetView returns the newest state.
func (x *Index) GetView() *View { return nil }

// GetViewAt returns the state after all entries stamped at or before instant.
func (x *Index) GetViewAt(ctx context.Context, instant clock.Timestamp) (*View, error) {
	return nil, errors.ErrUnsupported
}

// Prepare puts the pages of a new root.
func (x *Index) Prepare(ctx context.Context, change Change) (*Update, error) {
	return nil, errors.ErrUnsupported
}

// Commit installs a published update.
func (x *Index) Commit(update *Update) {}

// Discard forgets a refused update.
func (x *Index) Discard(update *Update) {}

// Bucket is the write activity of one interval.
type Bucket struct {
	Start                                              clock.Timestamp
	WriteCount, WrittenBytes, StoredBytes, ZeroedBytes uint64
	OverwrittenShare                                   float64
}

// History is the result of ReadHistory.
type History struct {
	Buckets []Bucket
	Events  []Event
}

// ReadHistory summarizes [from, to).
func (x *Index) ReadHistory(ctx context.Context, from, to clock.Timestamp, bucketWidth time.Duration) (History, error) {
	return History{}, errors.ErrUnsupported
}

// View is an immutable state of a volume.
type View struct{}

// SizeBytes returns the size of the volume.
func (v *View) SizeBytes() uint64 { return 0 }

// Lookup fills hashes with those of the blocks from first on.
func (v *View) Lookup(ctx context.Context, first block.Index, hashes []block.Hash) error {
	return errors.ErrUnsupported
}

// ListExtents visits the maximal allocated and unallocated ranges of count blocks from first, until visit returns false.
func (v *View) ListExtents(ctx context.Context, first block.Index, count uint64, visit func(first block.Index, count uint64, allocated bool) bool) error {
	return errors.ErrUnsupported
}

// Diff visits the maximal ranges in which two views differ, until visit returns false.
func Diff(ctx context.Context, a, b *View, visit func(first block.Index, count uint64) bool) error {
	return errors.ErrUnsupported
}
