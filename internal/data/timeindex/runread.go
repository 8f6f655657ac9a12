package timeindex

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// leavesPerInnerPage converts a limit on leaves to a limit on inner pages. It is
// well below the fanout, so that sparse selections also reach their leaf limit.
const leavesPerInnerPage = 32

func countSlots(refs []runRef) (count int) {
	for i := range refs {
		count += int(refs[i].slotCount)
	}
	return count
}

// readChildren returns the concatenated children of inner pages.
func (r pageReader) readChildren(ctx context.Context, parents []runRef) ([]runRef, error) {
	pages, err := r.readRunPages(ctx, parents)
	children := make([]runRef, 0, countSlots(parents))
	for _, page := range pages {
		children = page.appendChildren(children)
	}
	return children, err
}

// readExtents returns the extents of leaves, clipped to bounds.
func (r pageReader) readExtents(ctx context.Context, leaves []runRef, bounds span) ([]extent, error) {
	leaves = selectOverlapping(leaves, bounds)
	pages, err := r.readRunPages(ctx, leaves)
	extents := make([]extent, 0, countSlots(leaves))
	for _, page := range pages {
		extents = page.appendExtents(extents)
	}
	return appendClipped(extents[:0], extents, bounds), err
}

// limitRefs truncates refs of one height to what leafLimit allows, and lowers window.end to the first omitted block.
func limitRefs(refs []runRef, leafLimit int, window *span) []runRef {
	limit := leafLimit
	if len(refs) > 0 && refs[0].height > 0 {
		limit = max(2, leafLimit/leavesPerInnerPage)
	}
	if len(refs) <= limit {
		return refs
	}
	window.end = min(window.end, refs[limit].first)
	return refs[:limit]
}

// selectLeaves returns the leaves of run that overlap both window and any of
// ranges. It shortens window, never to empty, so that they number at most leafLimit.
func (r pageReader) selectLeaves(ctx context.Context, run runRef, ranges []extent, leafLimit int, window *span) (refs []runRef, err error) {
	for refs = []runRef{run}; err == nil; refs, err = r.readChildren(ctx, refs) {
		refs = slices.DeleteFunc(selectOverlapping(refs, *window), func(ref runRef) bool {
			return len(selectOverlapping(ranges, ref.span)) == 0
		})
		if refs = limitRefs(refs, leafLimit, window); len(refs) == 0 || refs[0].height == 0 {
			return refs, nil
		}
	}
	return nil, err
}

// readWindow returns, for each run, extents that include all that overlap ranges
// before the returned end. It reads at most leafLimit leaves of each run.
func (r pageReader) readWindow(ctx context.Context, runs []runRef, ranges []extent, leafLimit int) (layers [][]extent, end block.Index, err error) {
	window := span{ranges[0].first, ranges[len(ranges)-1].end}
	leaves := make([][]runRef, len(runs))
	for level, run := range runs {
		if leaves[level], err = r.selectLeaves(ctx, run, ranges, leafLimit, &window); err != nil {
			return nil, 0, err
		}
	}
	layers = make([][]extent, len(runs))
	for level := range runs {
		if layers[level], err = r.readExtents(ctx, leaves[level], window); err != nil {
			return nil, 0, err
		}
	}
	return layers, window.end, nil
}

// flattenLayers overlays layers, of which the first is the newest.
func flattenLayers(layers [][]extent) (flattened []extent) {
	for _, layer := range layers {
		flattened = overlayExtents(layer, flattened)
	}
	return flattened
}
