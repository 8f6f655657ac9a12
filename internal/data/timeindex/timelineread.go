package timeindex

import (
	"context"
	"math"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
)

// timelineVisitor receives the parts of a timeline, each with its position: the number of records before it.
type timelineVisitor struct {
	// selectSubtree returns whether to read a subtree. Its calls are not in order.
	selectSubtree func(ref *timelineRef, position uint64) bool
	// visitRecord is called in order for the records of selected leaves and of the root page.
	visitRecord func(r *record, position uint64) error
}

// selection holds subtrees to read, in order, with their positions.
type selection struct {
	refs      []timelineRef
	positions []uint64
}

// addChildren adds those of children that visitor selects, and returns the position after them.
func (s *selection) addChildren(children []timelineRef, position uint64, visitor timelineVisitor) uint64 {
	for i := range children {
		if visitor.selectSubtree(&children[i], position) {
			s.refs, s.positions = append(s.refs, children[i]), append(s.positions, position)
		}
		position += children[i].recordCount
	}
	return position
}

func (v timelineVisitor) visitRecords(records []record, position uint64) error {
	for i := range records {
		if err := v.visitRecord(&records[i], position+uint64(i)); err != nil {
			return err
		}
	}
	return nil
}

// traverseTimeline reads the subtrees that visitor selects, in bounded batches of equal height.
func (r pageReader) traverseTimeline(ctx context.Context, timeline timelineNode, visitor timelineVisitor) error {
	var selected selection
	position := selected.addChildren(timeline.children, 0, visitor)
	if err := r.traverseSelection(ctx, selected, visitor); err != nil {
		return err
	}
	return visitor.visitRecords(timeline.records, position)
}

func (r pageReader) traverseSelection(ctx context.Context, selected selection, visitor timelineVisitor) error {
	for len(selected.refs) > 0 {
		count := 1
		for count < min(len(selected.refs), r.store.geometry.windowLeafCount) && selected.refs[count].height == selected.refs[0].height {
			count++
		}
		nodes, err := r.readTimelinePages(ctx, selected.refs[:count]...)
		if err != nil {
			return err
		}
		var children selection
		for i, node := range nodes {
			children.addChildren(node.children, selected.positions[i], visitor)
			if err := visitor.visitRecords(node.records, selected.positions[i]); err != nil {
				return err
			}
		}
		if err := r.traverseSelection(ctx, children, visitor); err != nil {
			return err
		}
		selected = selection{selected.refs[count:], selected.positions[count:]}
	}
	return nil
}

// findCheckpoint returns the last checkpoint in node timestamped at or before
// instant and the position after it, or nil and 0. It descends at most two paths.
func (r pageReader) findCheckpoint(ctx context.Context, node timelineNode, instant clock.Timestamp) (*checkpoint, uint64, error) {
	position := node.summarize().recordCount
	for _, candidate := range slices.Backward(node.records) {
		if candidate.isCheckpoint() && candidate.time <= instant {
			return candidate.checkpoint, position, nil
		}
		position--
	}
	for _, child := range slices.Backward(node.children) {
		position -= child.recordCount
		if child.checkpointCount == 0 || child.firstTime > instant {
			continue
		}
		nodes, err := r.readTimelinePages(ctx, child)
		if err != nil {
			return nil, 0, err
		}
		if found, offset, err := r.findCheckpoint(ctx, nodes[0], instant); found != nil || err != nil {
			return found, position + offset, err
		}
	}
	return nil, 0, nil
}

// countRecordsThrough returns the number of records timestamped at or before
// instant, and the time of the next record, or the largest time if there is none.
func (r pageReader) countRecordsThrough(ctx context.Context, timeline timelineNode, instant clock.Timestamp) (count uint64, next clock.Timestamp, err error) {
	next = math.MaxInt64
	addSummary := func(s summary) (spansInstant bool) {
		switch {
		case s.lastTime <= instant:
			count += s.recordCount
		case s.firstTime > instant:
			next = min(next, s.firstTime)
		default:
			return true
		}
		return false
	}
	err = r.aggregateTimeline(ctx, timeline, addSummary)
	return count, next, err
}

// aggregateTimeline passes totals to addSummary, in no particular order. When
// that returns true for a subtree, the totals of the subtree's parts follow.
func (r pageReader) aggregateTimeline(ctx context.Context, timeline timelineNode, addSummary func(summary) (split bool)) error {
	return r.traverseTimeline(ctx, timeline, timelineVisitor{
		selectSubtree: func(ref *timelineRef, _ uint64) bool { return addSummary(ref.summary) },
		visitRecord: func(r *record, _ uint64) error {
			addSummary(r.summarize())
			return nil
		},
	})
}

// replayTimeline returns the view that results from applying to base the
// records of root from position start that are timestamped at or before instant.
func (r pageReader) replayTimeline(ctx context.Context, root *rootPage, base *checkpoint, start uint64, instant clock.Timestamp) (*View, error) {
	view, err := r.readCheckpointView(ctx, base)
	if err != nil {
		return nil, err
	}
	view.hasHeldData, view.ownRange = root.hasHeldData, recordRange{start: start, end: start}
	var writes []extent
	pages := r
	err = r.traverseTimeline(ctx, root.timeline, timelineVisitor{
		selectSubtree: func(ref *timelineRef, position uint64) bool {
			return position+ref.recordCount > start && ref.firstTime <= instant
		},
		visitRecord: func(r *record, position uint64) error {
			switch {
			case position < start || r.time > instant:
			case r.isEntry():
				writes, view.ownRange.end = append(writes, r.extent), position+1
				// Validation reads no subtree twice, so it misses records that a forged root puts before an old checkpoint.
				return pages.checkReplayLength(uint64(len(writes)) / 2)
			case r.kind == recordResize:
				view.sizeBytes = r.checkpoint.sizeBytes
			}
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	view.addToTail(writes)
	return view, nil
}

// findReplayStart returns the stored state from which to replay to instant, and its position.
func (r pageReader) findReplayStart(ctx context.Context, root *rootPage, instant clock.Timestamp) (*checkpoint, uint64, error) {
	base, start, err := r.findCheckpoint(ctx, root.timeline, instant)
	if base == nil {
		base = &root.origin
	}
	return base, start, err
}

// readViewAt returns the state after all records timestamped at or before instant.
func (r pageReader) readViewAt(ctx context.Context, root *rootPage, instant clock.Timestamp) (*View, error) {
	base, start, err := r.findReplayStart(ctx, root, instant)
	if err != nil {
		return nil, err
	}
	return r.replayTimeline(ctx, root, base, start, instant)
}

// readLiveView returns the newest state.
func (r pageReader) readLiveView(ctx context.Context, root *rootPage) (*View, error) {
	return r.replayTimeline(ctx, root, &root.live, root.getTailStart(), math.MaxInt64)
}
