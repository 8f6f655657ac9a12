package timeindex

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

const (
	// maxReplayIntervals bounds the records, in checkpoint intervals, that any state of a validated root replays. A writer needs one.
	maxReplayIntervals = 32
	// maxRepeatedCount bounds the records that a root adds by repeating subtrees. Only equal events can make equal pages.
	maxRepeatedCount = 1 << 16
)

// ValidateSince is WalkSince for a root from an untrusted writer. It also reads every page that it visits, so it returns
// ErrCorruptPage for a root that a later walk would fail on, or that has a record after end. base must have passed it,
// and w must be new.
func (w *Walker) ValidateSince(ctx context.Context, base, root block.Hash, end clock.Timestamp) error {
	page, pageErr := w.readRootPage(ctx, root)
	earlier, earlierErr := w.readRootPage(ctx, base)
	if err := cmp.Or(pageErr, earlierErr); err != nil {
		return err
	}
	if lastTime := page.timeline.summarize().lastTime; max(lastTime, page.earliestTime) > end {
		return fmt.Errorf("%w: root %s has history from %s to %s, expected none after %s", ErrCorruptPage, root, page.earliestTime, lastTime, end)
	}
	if err := w.validateRoot(ctx, page); err != nil {
		return err
	}
	w.validatedRoot = page
	defer func() { w.validatedRoot, w.unreadLeaves = nil, nil }()
	if err := w.WalkSince(ctx, base, root); err != nil {
		return err
	}
	// A few pages can repeat billions of records. This walk skips them, and one after a trim would not.
	if actual, limit := page.countRecords(), earlier.countRecords()+w.visitedRecordCount+maxRepeatedCount; actual > limit {
		return fmt.Errorf("%w: root %s repeats subtrees to have %d records, expected at most %d", ErrCorruptPage, root, actual, limit)
	}
	return w.readLeaves(ctx)
}

func (r *rootPage) countRecords() uint64 {
	return r.timeline.summarize().recordCount + r.events.summarize().recordCount
}

// validateRoot checks what the parsers of single pages cannot: the order of the parts, and the replays that every reader does.
func (r pageReader) validateRoot(ctx context.Context, root *rootPage) error {
	for _, node := range []timelineNode{root.timeline, root.events} {
		if len(node.children) > 0 && len(node.records) > 0 && node.records[0].time < node.children[len(node.children)-1].lastTime {
			return fmt.Errorf("%w: the records of a root page start at %s, before the end of its subtrees", ErrCorruptPage, node.records[0].time)
		}
		if err := r.validateHeights(node.children); err != nil {
			return err
		}
	}
	if total := root.timeline.summarize().recordCount; root.tailCount > total {
		return fmt.Errorf("%w: a root has a tail of %d records, and %d records in all", ErrCorruptPage, root.tailCount, total)
	}
	return cmp.Or(r.checkReplayLength(root.tailCount), r.validateReplay(ctx, root, root.earliestTime), r.validateReplay(ctx, root, math.MaxInt64))
}

// validateHeights accepts the children of a root page if appendSubtrees will give parents only to subtrees of one height.
func (r pageReader) validateHeights(children []timelineRef) error {
	fanout := r.store.geometry.timelineFanout
	for index := 1; index < len(children); index++ {
		height := children[index].height
		if height > children[index-1].height || index+1 >= fanout && height == children[index+1-fanout].height {
			return fmt.Errorf("%w: subtree %d of a root page has height %d, expected falling heights and fewer than %d subtrees of each", ErrCorruptPage, index, height, fanout)
		}
	}
	return nil
}

// validateReplay bounds the memory that a reader of instant needs.
func (r pageReader) validateReplay(ctx context.Context, root *rootPage, instant clock.Timestamp) error {
	if r.checkReplayLength(root.timeline.summarize().recordCount) == nil {
		return nil
	}
	_, start, startErr := r.findReplayStart(ctx, root, instant)
	end, _, endErr := r.countRecordsThrough(ctx, root.timeline, instant)
	return cmp.Or(startErr, endErr, r.checkReplayLength(end-start))
}

func (r pageReader) checkReplayLength(recordCount uint64) error {
	if limit := maxReplayIntervals * r.store.geometry.checkpointInterval; recordCount > limit {
		return fmt.Errorf("%w: a state needs a replay of %d records, the limit is %d", ErrCorruptPage, recordCount, limit)
	}
	return nil
}

// validateCheckpoint checks the longest replay that a new checkpoint ends.
func (w *Walker) validateCheckpoint(ctx context.Context, r *record) error {
	if w.validatedRoot == nil {
		return nil
	}
	return w.validateReplay(ctx, w.validatedRoot, r.time-1)
}

// validateLeaf reads the leaves of runs in batches, because each read may be a round trip to another cluster.
func (w *Walker) validateLeaf(ctx context.Context, ref runRef) error {
	if w.validatedRoot == nil {
		return nil
	}
	if w.unreadLeaves = append(w.unreadLeaves, ref); len(w.unreadLeaves) < w.store.geometry.windowLeafCount {
		return nil
	}
	return w.readLeaves(ctx)
}

func (w *Walker) readLeaves(ctx context.Context) error {
	_, err := w.readRunPages(ctx, w.unreadLeaves)
	w.unreadLeaves = w.unreadLeaves[:0]
	return err
}
