package timeindex

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

// editor makes copy-on-write changes to runs and timelines.
type editor struct {
	pageReader
	writer *pageWriter
}

// subtree is a part of a run that an edit either shares or rewrites.
type subtree struct {
	runRef
	isRewritten bool
}

func (s *Store) newEditor(blocks Blocks, getOptions pool.GetOptions, putOptions pool.PutOptions, byteCounter prometheus.Counter) editor {
	writer := newPageWriter(blocks, putOptions, byteCounter)
	reader := s.newPageReader(writer)
	reader.getOptions = getOptions
	return editor{reader, writer}
}

// editRun applies edits to run. The result shares every subtree that the edits
// do not affect, and subtrees that one edit replaces entirely are not read.
func (e editor) editRun(ctx context.Context, run runRef, edits []extent, mode editMode) (runRef, error) {
	if len(edits) == 0 {
		return run, nil
	}
	subtrees, err := e.planEdit(ctx, run, edits, mode)
	if err != nil {
		return runRef{}, err
	}
	var (
		builder           = runBuilder{editor: e}
		unread            = listRewritten(subtrees)
		pages             []runPage
		existing, clipped []extent
		position          block.Index
	)
	applyEditsBefore := func(end block.Index, existing []extent) {
		clipped = appendClipped(clipped[:0], edits, span{position, end})
		builder.addExtents(ctx, existing, clipped, mode)
		position = end
	}
	for _, item := range subtrees {
		if !item.isRewritten {
			applyEditsBefore(item.first, nil)
			builder.addSubtree(ctx, item.runRef)
			continue
		}
		if len(pages) == 0 {
			if pages, err = e.readRunPages(ctx, unread[:min(len(unread), e.store.geometry.windowLeafCount)]); err != nil {
				return runRef{}, err
			}
			unread = unread[len(pages):]
		}
		existing, pages = pages[0].appendExtents(existing[:0]), pages[1:]
		applyEditsBefore(item.end, existing)
	}
	applyEditsBefore(maxBlockIndex, nil)
	return builder.finish(ctx), e.writer.err
}

// planEdit splits run into shared subtrees and rewritten leaves, with one request for each height.
func (e editor) planEdit(ctx context.Context, run runRef, edits []extent, mode editMode) ([]subtree, error) {
	if run.isEmpty() {
		return nil, nil
	}
	subtrees := []subtree{{runRef: run}}
	for height := run.height; ; height-- {
		if subtrees = e.classifySubtrees(subtrees, height, edits, mode); height == 0 {
			return subtrees, nil
		}
		parents := listRewritten(subtrees)
		pages, err := e.readRunPages(ctx, parents)
		if err != nil {
			return nil, err
		}
		expanded := make([]subtree, 0, len(subtrees)+countSlots(parents))
		for _, item := range subtrees {
			if !item.isRewritten {
				expanded = append(expanded, item)
				continue
			}
			for slot := range pages[0].getSlotCount() {
				expanded = append(expanded, subtree{runRef: pages[0].getChild(slot)})
			}
			pages = pages[1:]
		}
		subtrees = expanded
	}
}

// classifySubtrees drops the subtrees of the given height that one edit replaces,
// and marks those that edits overlap. A page under half full is also rewritten
// when an edit is next to it, so that small pages do not accumulate.
func (e editor) classifySubtrees(subtrees []subtree, height uint8, edits []extent, mode editMode) []subtree {
	capacity := e.store.geometry.innerCapacity
	if height == 0 {
		capacity = e.store.geometry.leafCapacity
	}
	kept := make([]subtree, 0, len(subtrees))
	for i, item := range subtrees {
		if item.height == height {
			overlapping := selectOverlapping(edits, item.span)
			if mode != modeSubtract && len(overlapping) == 1 && overlapping[0].contains(item.span) {
				continue
			}
			if int(item.slotCount) < capacity/2 {
				overlapping = selectOverlapping(edits, getSpanWithSiblings(subtrees, i))
			}
			item.isRewritten = len(overlapping) > 0
		}
		kept = append(kept, item)
	}
	return kept
}

func getSpanWithSiblings(subtrees []subtree, i int) span {
	bounds := span{0, maxBlockIndex}
	if i > 0 {
		bounds.first = subtrees[i-1].first
	}
	if i+1 < len(subtrees) {
		bounds.end = subtrees[i+1].end
	}
	return bounds
}

func listRewritten(subtrees []subtree) (refs []runRef) {
	for i := range subtrees {
		if subtrees[i].isRewritten {
			refs = append(refs, subtrees[i].runRef)
		}
	}
	return refs
}

// runBuilder assembles a balanced tree from extents and existing subtrees, added in block order.
type runBuilder struct {
	editor
	// extents are not yet in a leaf, and refs[h] are the subtrees of height h not yet in a parent.
	extents []extent
	refs    [][]runRef
}

// addExtents adds the result of applying edits to existing. It holds back more
// than one leaf's worth, so that the last leaves can be split evenly.
func (b *runBuilder) addExtents(ctx context.Context, existing, edits []extent, mode editMode) {
	b.extents = combineExtents(b.extents, existing, edits, mode)
	capacity, written := b.store.geometry.leafCapacity, 0
	for ; len(b.extents)-written > capacity+capacity/2; written += capacity {
		b.writeLeaf(ctx, b.extents[written:written+capacity])
	}
	b.extents = slices.Delete(b.extents, 0, written)
}

func (b *runBuilder) addSubtree(ctx context.Context, ref runRef) {
	b.closePages(ctx, int(ref.height))
	b.pushRef(ref)
}

// finish returns the root of the tree.
func (b *runBuilder) finish(ctx context.Context) runRef {
	for height := 0; ; height++ {
		b.closePages(ctx, height)
		if len(b.refs) == 0 {
			return runRef{}
		}
		if height == len(b.refs)-1 && len(b.refs[height]) == 1 {
			return b.refs[height][0]
		}
	}
}

// closePages writes all that is pending below height into subtrees of that height.
func (b *runBuilder) closePages(ctx context.Context, height int) {
	splitEvenly(b.extents, b.store.geometry.leafCapacity, func(part []extent) { b.writeLeaf(ctx, part) })
	b.extents = b.extents[:0]
	for h := 0; h < height && h < len(b.refs); h++ {
		splitEvenly(b.refs[h], b.store.geometry.innerCapacity, func(part []runRef) { b.writeInner(ctx, part) })
		b.refs[h] = b.refs[h][:0]
	}
}

func (b *runBuilder) writeLeaf(ctx context.Context, extents []extent) {
	ref := runRef{span: span{extents[0].first, extents[len(extents)-1].end}, extentCount: uint64(len(extents))}
	for i := range extents {
		ref.hasLongZero = ref.hasLongZero || b.store.geometry.isLongZero(extents[i].span)
	}
	b.writeRunPage(ctx, ref, encodeRunLeaf(extents))
}

func (b *runBuilder) writeInner(ctx context.Context, children []runRef) {
	ref := runRef{span: span{children[0].first, children[len(children)-1].end}}
	for i := range children {
		ref.extentCount += children[i].extentCount
		ref.hasLongZero = ref.hasLongZero || children[i].hasLongZero
	}
	b.writeRunPage(ctx, ref, encodeRunInner(children))
}

func (b *runBuilder) writeRunPage(ctx context.Context, ref runRef, page runPage) {
	ref.hash, ref.height, ref.slotCount = b.writer.writePage(ctx, page), page.getHeight(), uint16(page.getSlotCount())
	b.cachePage(ref.hash, page)
	b.pushRef(ref)
}

func (b *runBuilder) pushRef(ref runRef) {
	for len(b.refs) <= int(ref.height) {
		b.refs = append(b.refs, nil)
	}
	b.refs[ref.height] = append(b.refs[ref.height], ref)
}

// splitEvenly visits the fewest parts of at most capacity items, whose lengths differ by at most 1.
func splitEvenly[T any](items []T, capacity int, visit func(part []T)) {
	for partCount := (len(items) + capacity - 1) / capacity; partCount > 0; partCount-- {
		length := len(items) / partCount
		visit(items[:length])
		items = items[length:]
	}
}
