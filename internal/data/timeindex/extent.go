package timeindex

import (
	"cmp"
	"slices"
	"sort"

	"github.com/varve-storage/varve/internal/base/block"
)

// maxBlockIndex is the exclusive upper bound of the blocks that a 64-bit byte offset can address.
const maxBlockIndex block.Index = 1 << 52

// span is the half-open range of blocks [first, end).
type span struct{ first, end block.Index }

// extent maps one block to a hash or, if hash is zero, a span to zeros. Every
// slice of extents is sorted and disjoint unless its use says otherwise.
type extent struct {
	span
	hash block.Hash
}

// editMode selects how combineExtents applies edits.
type editMode int

const (
	// modeOverlay stores every edit. A zero extent then shadows the lower levels.
	modeOverlay editMode = iota
	// modeRemove stores non-zero edits, and leaves a gap where an edit is zero.
	modeRemove
	// modeSubtract removes the blocks whose hash equals that of an edit.
	modeSubtract
)

func (s span) getSpan() span            { return s }
func (s span) getLength() uint64        { return uint64(s.end - s.first) }
func (s span) contains(other span) bool { return s.first <= other.first && other.end <= s.end }

func (s span) intersect(other span) span {
	return span{max(s.first, other.first), min(s.end, other.end)}
}

// isZero tests the first byte separately, because comparing whole hashes is a function call.
func (e *extent) isZero() bool { return e.hash[0] == 0 && e.hash.IsZero() }

// selectOverlapping returns the subslice of sorted, disjoint items that overlap bounds.
func selectOverlapping[T interface{ getSpan() span }](items []T, bounds span) []T {
	if bounds.first >= bounds.end {
		return nil
	}
	items = items[sort.Search(len(items), func(i int) bool { return items[i].getSpan().end > bounds.first }):]
	// Disjoint items cannot outnumber the blocks, which shortens the search for a point lookup.
	limit := int(min(uint64(len(items)), bounds.getLength()))
	return items[:sort.Search(limit, func(i int) bool { return items[i].getSpan().first >= bounds.end })]
}

// appendClipped appends the parts of extents that lie within bounds.
func appendClipped(output, extents []extent, bounds span) []extent {
	start := len(output)
	output = append(output, selectOverlapping(extents, bounds)...)
	if last := len(output) - 1; last >= start {
		output[start].first = max(output[start].first, bounds.first)
		output[last].end = min(output[last].end, bounds.end)
	}
	return output
}

// appendCoalesced appends the part bounds of source, or extends the last extent if both are zero and adjacent.
func appendCoalesced(output []extent, bounds span, source *extent) []extent {
	if last := len(output) - 1; source.isZero() && last >= 0 && output[last].end == bounds.first && output[last].isZero() {
		output[last].end = bounds.end
		return output
	}
	return append(output, extent{bounds, source.hash})
}

// combineExtents appends the result of applying edits to existing.
func combineExtents(output, existing, edits []extent, mode editMode) []extent {
	output = slices.Grow(output, len(existing)+len(edits))
	var position block.Index // The blocks before position are complete in output.
	for i := range edits {
		edit := &edits[i]
		for len(existing) > 0 && existing[0].first < edit.end {
			old := &existing[0]
			if before := old.intersect(span{position, edit.first}); before.first < before.end {
				output = appendCoalesced(output, before, old)
			}
			if mode == modeSubtract && old.end > edit.first && old.hash != edit.hash {
				output = appendCoalesced(output, old.intersect(edit.span), old)
			}
			if old.end > edit.end {
				break
			}
			existing = existing[1:]
		}
		position = edit.end
		if mode == modeOverlay || mode == modeRemove && !edit.isZero() {
			output = appendCoalesced(output, edit.span, edit)
		}
	}
	if len(existing) == 0 {
		return output
	}
	output = appendCoalesced(output, existing[0].intersect(span{position, maxBlockIndex}), &existing[0])
	return append(output, existing[1:]...)
}

// overlayExtents returns upper laid over lower. The result may alias either.
func overlayExtents(lower, upper []extent) []extent {
	switch {
	case len(lower) == 0:
		return upper
	case len(upper) == 0:
		return lower
	}
	return combineExtents(nil, lower, upper, modeOverlay)
}

// subtractExtents returns the parts of a to which b does not give the same hash. The result may alias a.
func subtractExtents(a, b []extent) []extent {
	if len(a) == 0 || len(b) == 0 {
		return a
	}
	return combineExtents(nil, a, b, modeSubtract)
}

// findDifferences returns extents that cover exactly the blocks in which a and b differ.
func findDifferences(a, b []extent) []extent {
	return overlayExtents(subtractExtents(a, b), subtractExtents(b, a))
}

// sortWrites returns the state that results from writes, which are in write order and may overlap.
func sortWrites(writes []extent) []extent {
	if len(writes) <= 1 {
		return writes
	}
	if slices.ContainsFunc(writes, func(e extent) bool { return e.getLength() > 1 }) {
		middle := len(writes) / 2
		return overlayExtents(sortWrites(writes[:middle]), sortWrites(writes[middle:]))
	}
	type sortKey struct {
		block block.Index
		order int
	}
	keys := make([]sortKey, len(writes))
	for i := range writes {
		keys[i] = sortKey{writes[i].first, i}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.block == b.block {
			return b.order - a.order
		}
		return cmp.Compare(a.block, b.block)
	})
	keys = slices.CompactFunc(keys, func(a, b sortKey) bool { return a.block == b.block })
	sorted := make([]extent, len(keys))
	for i, key := range keys {
		sorted[i] = writes[key.order]
	}
	return sorted
}
