package timeindex

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

// View is an immutable state of a volume. It is safe for concurrent use. Its
// pages exist only while the root that it came from is published or pinned, so
// after an error from a superseded view, retry with the newest one.
type View struct {
	pages pageReader
	checkpoint
	// recent over older is the tail: the effect of the records that levels do
	// not include. The split spares a small publish from copying the whole tail.
	recent, older []extent
	// ownRange has the records of the tail that follow checkpoint.ranges. Its root is zero if they are not stored yet.
	ownRange    recordRange
	hasHeldData bool
}

// SizeBytes returns the size that the volume had in this state.
func (v *View) SizeBytes() uint64 { return v.sizeBytes }

// WithGetOptions returns a copy of v that gets its pages with options.
func (v *View) WithGetOptions(options pool.GetOptions) *View {
	derived := *v
	derived.pages.getOptions = options
	return &derived
}

// addToTail applies writes, which are in write order, to a view that is not yet shared.
func (v *View) addToTail(writes []extent) {
	v.recent = overlayExtents(v.recent, sortWrites(writes))
	if len(v.recent) > v.pages.store.geometry.recentCapacity {
		v.recent, v.older = nil, overlayExtents(v.older, v.recent)
	}
}

// flushTail moves the tail into level 0, in a view that is not yet shared.
func (v *View) flushTail(ctx context.Context, e editor) (err error) {
	v.levels[0], err = e.editRun(ctx, v.levels[0], overlayExtents(v.older, v.recent), modeOverlay)
	v.recent, v.older, v.ranges, v.ownRange = nil, nil, nil, recordRange{}
	return err
}

// ListExtents visits the maximal allocated and unallocated ranges of the count
// blocks from first, in order, until visit returns false. Its cost is
// proportional to the allocated blocks that it passes.
func (v *View) ListExtents(ctx context.Context, first block.Index, count uint64, visit func(first block.Index, count uint64, allocated bool) bool) error {
	position, end := first, first+block.Index(count)
	joiner := spanJoiner{visit: func(allocated span) bool {
		hole := span{position, allocated.first}
		position = allocated.end
		return (hole.getLength() == 0 || visit(hole.first, hole.getLength(), false)) &&
			visit(allocated.first, allocated.getLength(), true)
	}}
	scan := extentScanner(v.scanData)
	if v.MayHavePatches() {
		scan = scan.includePatches()
	}
	if err := scan(ctx, span{first, end}, joiner.addExtents); err != nil {
		return err
	}
	if joiner.flush() && position < end {
		visit(position, uint64(end-position), false)
	}
	return nil
}

// scanData visits the non-zero blocks within bounds in batches, until visit
// returns false. Batches start small, because many callers stop early.
func (v *View) scanData(ctx context.Context, bounds span, visit func(data []extent) bool) error {
	for leafLimit := 2; bounds.first < bounds.end; leafLimit = min(2*leafLimit, v.pages.store.geometry.windowLeafCount) {
		data, end, err := v.resolveRanges(ctx, []extent{{span: bounds}}, leafLimit)
		if err != nil || !visit(data) {
			return err
		}
		bounds.first = end
	}
	return nil
}

// resolveRanges returns the non-zero blocks that lie within ranges and before
// end, which is after the start of the first range.
func (v *View) resolveRanges(ctx context.Context, ranges []extent, leafLimit int) (data []extent, end block.Index, err error) {
	window := span{ranges[0].first, ranges[len(ranges)-1].end}
	var layers [][]extent
	if unshadowed := v.removeLongZeros(ranges, window); len(unshadowed) > 0 {
		if layers, window.end, err = v.pages.readWindow(ctx, v.levels[:], unshadowed, leafLimit); err != nil {
			return nil, 0, err
		}
	}
	layers = slices.Insert(layers, 0, appendClipped(nil, v.recent, window), appendClipped(nil, v.older, window))
	return slices.DeleteFunc(flattenLayers(layers), func(e extent) bool {
		for ranges[0].end <= e.first {
			ranges = ranges[1:]
		}
		return e.first < ranges[0].first || e.isZero()
	}), window.end, nil
}

// removeLongZeros returns ranges without the long zero extents of the tail, under which no page needs to be read.
func (v *View) removeLongZeros(ranges []extent, window span) []extent {
	for _, layer := range [][]extent{v.recent, v.older} {
		var zeros []extent
		for _, e := range selectOverlapping(layer, window) {
			if v.pages.store.geometry.isLongZero(e.span) {
				zeros = append(zeros, e)
			}
		}
		if len(zeros) > 0 {
			ranges = combineExtents(nil, ranges, zeros, modeRemove)
		}
	}
	return ranges
}

// spanJoiner joins adjacent or overlapping extents and visits the maximal spans, until visit returns false.
type spanJoiner struct {
	visit     func(span) bool
	pending   span
	isStopped bool
}

// addExtents returns false once visit has.
func (j *spanJoiner) addExtents(extents []extent) bool {
	for i := range extents {
		if extents[i].first > j.pending.end {
			if !j.flush() {
				return false
			}
			j.pending.first = extents[i].first
		}
		j.pending.end = max(j.pending.end, extents[i].end)
	}
	return true
}

// flush visits the pending span, and returns false once visit has.
func (j *spanJoiner) flush() bool {
	if !j.isStopped && j.pending.getLength() > 0 {
		j.isStopped = !j.visit(j.pending)
	}
	return !j.isStopped
}
