package timeindex

import (
	"context"
	"math"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

// walkCacheBytes limits the private cache of one walk, which holds inner pages.
const walkCacheBytes = 8 << 20

// maxVisitedSubtreeCount limits the timeline pages that a Walker remembers, to about 40 MiB.
const maxVisitedSubtreeCount = 1 << 18

// Walker walks several roots, so that the union of its visits covers them all.
// It compares each state with the previous one instead of keeping a set of
// visited hashes: its memory is bounded, and similar roots in succession cost
// only their differences. It is not safe for concurrent use.
//
// It bypasses the page cache, and reads only the pages that it needs to find
// other hashes: a leaf that is reported is not always read.
type Walker struct {
	pageReader
	visitPage func(block.Hash)
	visitData func(block.Hash)
	// visitedLevels are those of the last checkpoint whose pages were visited.
	visitedLevels [levelCount]runRef
	// visitedImage is the last state whose data blocks were all visited.
	visitedImage *View
	// visitedSubtrees are timeline pages whose records were all visited with their data. The roots of one volume share most.
	// A forged reference that repeats only the hash is not among them.
	visitedSubtrees map[timelineRef]struct{}
	// validatedRoot is set during ValidateSince, which has yet to read unreadLeaves.
	validatedRoot      *rootPage
	unreadLeaves       []runRef
	visitedRecordCount uint64
	// base is set during WalkSince, until its levels are adopted.
	base *baseLevels
	// sharedSubtrees is set during WalkSince, to the timeline pages that the base covers.
	sharedSubtrees map[timelineRef]bool
	// unreadBase is set during WalkSince while its state at the horizon, which is also that of the walked root, stands for visitedImage.
	unreadBase *rootPage
}

// NewWalker returns a Walker that calls visitPage and, unless it is nil, visitData.
// Both are called serially, and may see a hash more than once.
func (s *Store) NewWalker(reader Reader, visitPage, visitData func(block.Hash)) *Walker {
	pages := pageReader{store: s, source: reader, cache: newPageCache(walkCacheBytes), getOptions: s.getOptions}
	return &Walker{pageReader: pages, visitPage: visitPage, visitData: visitData, visitedSubtrees: map[timelineRef]struct{}{}}
}

// Walk visits every page reachable from root, and exactly the data blocks that some
// retained instant can read, except some of what w has visited before.
func (w *Walker) Walk(ctx context.Context, root block.Hash) error {
	return w.walkRoot(ctx, root, w.walkHistory)
}

// WalkLive is Walk restricted to the pages and data blocks that Open and reads of the newest state need.
func (w *Walker) WalkLive(ctx context.Context, root block.Hash) error {
	return w.walkRoot(ctx, root, w.walkLiveState)
}

func (w *Walker) walkRoot(ctx context.Context, hash block.Hash, walk func(context.Context, *rootPage) error) error {
	if hash.IsZero() {
		return nil
	}
	w.visitPage(hash)
	root, err := w.readRootPage(ctx, hash)
	if err != nil {
		return err
	}
	if err = walk(ctx, root); err != nil {
		w.visitedImage = nil // These may be only partly visited.
		clear(w.visitedSubtrees)
	}
	return err
}

// walkHistory finds the data in three sources: the state at the horizon, the
// later writes, and the later restores. Other checkpoints only repeat those.
func (w *Walker) walkHistory(ctx context.Context, root *rootPage) error {
	if err := w.walkCheckpoint(ctx, &root.origin); err != nil {
		return err
	}
	if w.visitData != nil && w.unreadBase == nil {
		view, err := w.readViewAt(ctx, root, root.earliestTime)
		if err != nil {
			return err
		}
		if err := w.walkImage(ctx, view); err != nil {
			return err
		}
	}
	for _, timeline := range []timelineNode{root.timeline, root.events} {
		err := w.traverseTimeline(ctx, timeline, timelineVisitor{
			selectSubtree: func(ref *timelineRef, _ uint64) bool { return w.visitSubtree(ref, root.earliestTime) },
			visitRecord: func(r *record, _ uint64) error {
				return w.walkRecord(ctx, r, w.visitData != nil && r.time > root.earliestTime)
			},
		})
		if err != nil {
			return err
		}
	}
	w.adoptBaseLevels(math.MaxInt64)
	return w.walkCheckpoint(ctx, &root.live)
}

// visitSubtree visits the page of ref, unless an earlier root has covered the whole subtree.
func (w *Walker) visitSubtree(ref *timelineRef, horizon clock.Timestamp) (isNew bool) {
	if _, isVisited := w.visitedSubtrees[*ref]; isVisited || w.sharedSubtrees[*ref] {
		return false
	}
	if ref.firstTime > horizon && len(w.visitedSubtrees) < maxVisitedSubtreeCount {
		w.visitedSubtrees[*ref] = struct{}{}
	}
	w.visitPage(ref.hash)
	return true
}

func (w *Walker) walkLiveState(ctx context.Context, root *rootPage) error {
	if err := w.walkTimeline(ctx, root.timeline, root.getTailStart()); err != nil {
		return err
	}
	if err := w.walkCheckpoint(ctx, &root.live); err != nil || w.visitData == nil {
		return err
	}
	view, err := w.readLiveView(ctx, root)
	if err != nil {
		return err
	}
	return w.walkImage(ctx, view)
}

// walkTimeline visits the pages that hold the records from position start on.
func (w *Walker) walkTimeline(ctx context.Context, timeline timelineNode, start uint64) error {
	return w.traverseTimeline(ctx, timeline, timelineVisitor{
		selectSubtree: func(ref *timelineRef, position uint64) bool {
			if position+ref.recordCount <= start {
				return false
			}
			w.visitPage(ref.hash)
			return true
		},
		visitRecord: func(*record, uint64) error { return nil },
	})
}

func (w *Walker) walkRecord(ctx context.Context, r *record, includesData bool) error {
	w.visitedRecordCount++
	if r.isCheckpoint() {
		if err := w.validateCheckpoint(ctx, r); err != nil {
			return err
		}
		w.adoptBaseLevels(r.time)
		if err := w.walkCheckpoint(ctx, r.checkpoint); err != nil {
			return err
		}
	}
	switch {
	case !includesData:
	case r.kind == recordRestore:
		view, err := w.readCheckpointView(ctx, r.checkpoint)
		if err != nil {
			return err
		}
		return w.walkImage(ctx, view)
	case !r.extent.hash.IsZero():
		w.visitData(r.extent.hash)
	}
	return nil
}

// walkImage visits the data blocks of view, except those that visitedImage has at the same index.
func (w *Walker) walkImage(ctx context.Context, view *View) error {
	visitExtents := func(data []extent) bool {
		for i := range data {
			w.visitData(data[i].hash)
		}
		return true
	}
	if err := w.readBaseImage(ctx); err != nil {
		return err
	}
	previous := w.visitedImage
	if w.visitedImage = view; previous == nil {
		return view.scanData(ctx, span{0, maxBlockIndex}, visitExtents)
	}
	return compareViews(ctx, previous, view, span{0, maxBlockIndex}, func(visited, data []extent) bool {
		return visitExtents(subtractExtents(data, visited))
	})
}

func (w *Walker) walkCheckpoint(ctx context.Context, c *checkpoint) error {
	for _, records := range c.ranges {
		w.visitPage(records.root)
		visitSubtree := func(ref *timelineRef) bool {
			w.visitPage(ref.hash)
			return ref.height > 0 || w.validatedRoot != nil
		}
		if err := w.traverseRange(ctx, records, visitSubtree, func(*record) {}); err != nil {
			return err
		}
	}
	for level, run := range &c.levels {
		if run.isEmpty() {
			continue
		}
		if err := w.walkRun(ctx, run, w.visitedLevels[level:level+1]); err != nil {
			return err
		}
		w.visitedLevels[level] = run
	}
	return nil
}

// walkRun visits the pages of the tree ref, except those that are also in the trees visited.
func (w *Walker) walkRun(ctx context.Context, ref runRef, visited []runRef) error {
	visited, err := w.descendToHeight(ctx, visited, ref.span, ref.height)
	if err != nil || slices.Contains(visited, ref) {
		return err
	}
	if w.visitPage(ref.hash); ref.height == 0 {
		return w.validateLeaf(ctx, ref)
	}
	if visited, err = w.descendToHeight(ctx, visited, ref.span, ref.height-1); err != nil {
		return err
	}
	children, err := w.readChildren(ctx, []runRef{ref})
	for i := 0; i < len(children) && err == nil; i++ {
		err = w.walkRun(ctx, children[i], visited)
	}
	return err
}

// descendToHeight returns subtrees of refs that overlap bounds and are no higher than height.
func (w *Walker) descendToHeight(ctx context.Context, refs []runRef, bounds span, height uint8) (_ []runRef, err error) {
	for refs = selectOverlapping(refs, bounds); len(refs) > 0 && refs[0].height > height; refs = selectOverlapping(refs, bounds) {
		// The limit bounds memory. Omitting a visited subtree only makes the walk repeat its pages.
		if refs, err = w.readChildren(ctx, refs[:min(len(refs), w.store.geometry.windowLeafCount)]); err != nil {
			return nil, err
		}
	}
	return refs, nil
}
