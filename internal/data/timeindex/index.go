package timeindex

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
)

// Index is an open time index of one volume. Prepare, Commit and Discard must
// not run concurrently with each other; all other methods may run at any time.
type Index struct {
	store   *Store
	blocks  Blocks
	state   atomic.Pointer[indexState]
	merger  merger
	sampler overwriteSampler
}

// indexState is the immutable state of an Index at one root.
type indexState struct {
	hash block.Hash
	root *rootPage
	view *View
	// levelsVersion counts the changes to the levels other than flushes into
	// level 0. A merge result applies only to the version that it started from.
	levelsVersion uint64
}

// Update is a root whose pages are durable, and which is not yet published.
type Update struct {
	Root block.Hash
	// MinGeneration is the lowest GC generation of the pages that are new in
	// Root. The publishing transaction must check that the floor is not above it.
	MinGeneration id.Generation
	// EarliestTime is the first restorable instant. It is 0 until the first
	// trim, except in a clone.
	EarliestTime clock.Timestamp
	Blocks       BlockChange

	state *indexState
	merge *mergeResult
}

// BlockChange counts the blocks that the entries of a Change have written or zeroed.
type BlockChange struct {
	// OverwriteCount estimates the part of WriteCount that replaced non-zero blocks.
	WriteCount, OverwriteCount, ZeroedCount uint64
	// IsIncomplete means that a restore, an expiry or a trim has changed further blocks.
	IsIncomplete bool
}

// Open opens the index at root, or an empty index if root is zero. It reads
// the root page and a bounded tail of the timeline. The Index needs Close only
// after StartMerging.
func (s *Store) Open(ctx context.Context, blocks Blocks, root block.Hash) (*Index, error) {
	pages := s.newPageReader(blocks)
	page, err := pages.readRootPage(ctx, root)
	if err != nil {
		return nil, fmt.Errorf("open index %s: %w", root, err)
	}
	view, err := pages.readLiveView(ctx, page)
	if err != nil {
		return nil, fmt.Errorf("open index %s: %w", root, err)
	}
	view.ownRange.root = root
	index := &Index{store: s, blocks: blocks, sampler: newOverwriteSampler()}
	index.merger.index, index.merger.budgetBytes = index, initialMergeBudget
	index.state.Store(&indexState{hash: root, root: page, view: view})
	return index, nil
}

// StoreBlocks puts data and a root that maps index i to data[i]. The transaction that
// records the root must check that the GC floor is not above generation.
func (s *Store) StoreBlocks(ctx context.Context, blocks Blocks, data []block.Block) (root block.Hash, generation id.Generation, err error) {
	change := Change{SizeBytes: uint64(len(data)) * block.Size}
	for index, stored := range data {
		change.Entries = append(change.Entries, Entry{Block: block.Index(index), Hash: stored.Hash})
	}
	if generation, err = blocks.Put(ctx, data, pool.PutOptions{}); err != nil {
		return root, 0, err
	}
	index, err := s.Open(ctx, blocks, block.Hash{})
	if err != nil {
		return root, 0, err
	}
	update, err := index.Prepare(ctx, change)
	if err != nil {
		return root, 0, err
	}
	return update.Root, min(generation, update.MinGeneration), nil
}

// ClearGetOptions ends the use of the options that x was opened with. It must precede all other calls.
func (x *Index) ClearGetOptions() { x.GetView().pages.getOptions = pool.GetOptions{} }

// GetRoot returns the hash of the committed root.
func (x *Index) GetRoot() block.Hash { return x.state.Load().hash }

// HasHeldData reports whether the volume or its clone source ever held a
// non-zero block. Neither a trim nor a restore resets it.
func (x *Index) HasHeldData() bool { return x.state.Load().root.hasHeldData }

// GetView returns the newest committed state.
func (x *Index) GetView() *View { return x.state.Load().view }

// GetViewAt returns the state after all committed entries timestamped at or before
// instant, or ErrBeforeHorizon if that instant was trimmed.
func (x *Index) GetViewAt(ctx context.Context, instant clock.Timestamp) (*View, error) {
	state := x.state.Load()
	if instant < state.root.earliestTime {
		return nil, fmt.Errorf("%w: %s is before %s", ErrBeforeHorizon, instant, state.root.earliestTime)
	}
	if instant >= state.root.timeline.summarize().lastTime {
		return state.view, nil
	}
	view, err := state.view.pages.readViewAt(ctx, state.root, instant)
	if err == nil {
		view.ownRange.root = state.hash
	}
	return view, err
}

// NeedsTrim reports whether any record or event would expire if horizon were
// passed as Change.TrimBefore. It reads no page.
func (x *Index) NeedsTrim(horizon clock.Timestamp) bool {
	root := x.state.Load().root
	return root.hasExpiredRecords(horizon) || root.hasExpiredEvents(horizon)
}

// Commit makes the result of the last Prepare current, after its root was published.
func (x *Index) Commit(update *Update) {
	x.state.Store(update.state)
	x.merger.handleCommit(update.merge)
}

// Discard abandons the result of the last Prepare, after its root was refused.
// Merge output in it is dropped, and the next Prepare includes none.
func (x *Index) Discard(update *Update) { x.merger.handleDiscard(update.merge) }
