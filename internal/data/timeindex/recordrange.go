package timeindex

import (
	"context"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	// maxRangeCount bounds the ranges of a checkpoint, and maxRangeIntervals their records, in checkpoint intervals.
	maxRangeCount     = 4
	maxRangeIntervals = 2
)

// recordRange is the records at the positions [start, end) in the timeline of an earlier root. It retains
// that root's page and the timeline pages of those records, and nothing else that they link to.
type recordRange struct {
	root       block.Hash
	start, end uint64
}

func countRangeRecords(ranges []recordRange) (count uint64) {
	for _, records := range ranges {
		count += records.end - records.start
	}
	return count
}

// listTailRanges returns stored records whose replay gives the tail of v, or false if they are too many or not stored.
func (v *View) listTailRanges() ([]recordRange, bool) {
	ranges := v.ranges
	if v.ownRange.end > v.ownRange.start {
		if v.ownRange.root.IsZero() {
			return nil, false
		}
		ranges = append(slices.Clip(ranges), v.ownRange)
	}
	return ranges, len(ranges) <= maxRangeCount && countRangeRecords(ranges) <= maxRangeIntervals*v.pages.store.geometry.checkpointInterval
}

// readCheckpointView returns the state that c describes.
func (r pageReader) readCheckpointView(ctx context.Context, c *checkpoint) (*View, error) {
	view := &View{pages: r, checkpoint: *c}
	for _, records := range c.ranges {
		var writes []extent
		err := r.traverseRange(ctx, records, func(*timelineRef) bool { return true }, func(r *record) {
			if r.isEntry() {
				writes = append(writes, r.extent)
			}
		})
		if err != nil {
			return nil, err
		}
		view.addToTail(writes)
	}
	return view, nil
}

// traverseRange passes each subtree that overlaps records to selectSubtree, and the records of the selected ones to visitRecord, in order.
func (r pageReader) traverseRange(ctx context.Context, records recordRange, selectSubtree func(*timelineRef) bool, visitRecord func(*record)) error {
	root, err := r.readRootPage(ctx, records.root)
	if err != nil {
		return err
	}
	if count := root.timeline.summarize().recordCount; records.end > count {
		return fmt.Errorf("%w: root %s has %d records, but a checkpoint refers to %d", ErrCorruptPage, records.root, count, records.end)
	}
	return r.traverseTimeline(ctx, root.timeline, timelineVisitor{
		selectSubtree: func(ref *timelineRef, position uint64) bool {
			return position < records.end && position+ref.recordCount > records.start && selectSubtree(ref)
		},
		visitRecord: func(r *record, position uint64) error {
			if records.start <= position && position < records.end {
				visitRecord(r)
			}
			return nil
		},
	})
}
