package timeindex

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// Diff visits the maximal ranges in which the blocks of two views differ, in
// order, until visit returns false. It skips the subtrees that the views share.
func Diff(ctx context.Context, a, b *View, visit func(first block.Index, count uint64) bool) error {
	joiner := spanJoiner{visit: func(s span) bool { return visit(s.first, s.getLength()) }}
	scan := extentScanner(func(ctx context.Context, bounds span, visit func([]extent) bool) error {
		return compareViews(ctx, a, b, bounds, func(dataA, dataB []extent) bool { return visit(findDifferences(dataA, dataB)) })
	})
	if a.MayHavePatches() || b.MayHavePatches() {
		scan = scan.includePatches()
	}
	err := scan(ctx, span{0, firstPatchIndex}, joiner.addExtents)
	if err == nil {
		joiner.flush()
	}
	return err
}

// compareViews visits batches of the non-zero blocks of both views, in ranges
// that include every difference within bounds, until visit returns false.
func compareViews(ctx context.Context, a, b *View, bounds span, visit func(dataA, dataB []extent) bool) error {
	leafLimit := a.pages.store.geometry.windowLeafCount
	tailCandidates := findDifferences(overlayExtents(a.older, a.recent), overlayExtents(b.older, b.recent))
	for window := bounds; window.first < bounds.end; window = (span{window.end, bounds.end}) {
		candidates, err := findLevelDifferences(ctx, [2]*View{a, b}, leafLimit, &window)
		if err != nil {
			return err
		}
		candidates = overlayExtents(candidates, appendClipped(nil, tailCandidates, window))
		for len(candidates) > 0 {
			dataA, end, err := a.resolveRanges(ctx, candidates, leafLimit)
			if err != nil {
				return err
			}
			dataB, end, err := b.resolveRanges(ctx, appendClipped(nil, candidates, span{0, end}), leafLimit)
			if err != nil || !visit(selectOverlapping(dataA, span{0, end}), dataB) {
				return err
			}
			candidates = appendClipped(candidates[:0], candidates, span{end, maxBlockIndex})
		}
	}
	return nil
}

// findLevelDifferences returns the blocks within window in which any one level
// differs between the views. It shortens window to bound its memory.
func findLevelDifferences(ctx context.Context, views [2]*View, leafLimit int, window *span) (differences []extent, err error) {
	var leaves [levelCount][2][]runRef
	for level := range leaves {
		if leaves[level], err = selectUnsharedLeaves(ctx, views, level, leafLimit, window); err != nil {
			return nil, err
		}
	}
	for level := range leaves {
		var extents [2][]extent
		for side, view := range views {
			if extents[side], err = view.pages.readExtents(ctx, leaves[level][side], *window); err != nil {
				return nil, err
			}
		}
		differences = overlayExtents(differences, findDifferences(extents[0], extents[1]))
	}
	return differences, nil
}

// selectUnsharedLeaves descends one level of both views together, and shortens window as selectLeaves does.
func selectUnsharedLeaves(ctx context.Context, views [2]*View, level, leafLimit int, window *span) (refs [2][]runRef, err error) {
	refs = [2][]runRef{{views[0].levels[level]}, {views[1].levels[level]}}
	for height := int(max(refs[0][0].height, refs[1][0].height)); height >= 0; height-- {
		refs = [2][]runRef{removeShared(refs[0], refs[1]), removeShared(refs[1], refs[0])}
		for side, view := range views {
			refs[side] = limitRefs(selectOverlapping(refs[side], *window), leafLimit, window)
			if height == 0 || int(view.levels[level].height) < height {
				continue
			}
			if refs[side], err = view.pages.readChildren(ctx, refs[side]); err != nil {
				return refs, err
			}
		}
	}
	return refs, nil
}

func removeShared(refs, others []runRef) []runRef {
	return slices.DeleteFunc(slices.Clone(refs), func(ref runRef) bool {
		return slices.Contains(selectOverlapping(others, ref.span), ref)
	})
}
