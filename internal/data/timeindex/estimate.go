package timeindex

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

const (
	// sampleWindowCount is the number of windows that an estimate reads. Each has at most one leaf of each level.
	sampleWindowCount = 64
	// exactLeafCount is the size of the largest view that is counted instead.
	exactLeafCount = 2 * sampleWindowCount
)

// CountWritesAfter returns the number of non-zero blocks that the retained records after instant have written.
func (x *Index) CountWritesAfter(ctx context.Context, instant clock.Timestamp) (writeCount uint64, err error) {
	state := x.state.Load()
	err = state.view.pages.aggregateTimeline(ctx, state.root.timeline, func(s summary) (split bool) {
		if s.firstTime > instant {
			writeCount += s.writeCount
		}
		return s.firstTime <= instant && instant < s.lastTime
	})
	return writeCount, err
}

// EstimateBlockCount estimates the non-zero blocks of v, without those that excluded, unless it is nil, has at the same index.
// It multiplies the extents of all layers by the share that is such a block, in windows that are spread evenly over them.
func (v *View) EstimateBlockCount(ctx context.Context, excluded *View) (uint64, error) {
	sampler := blockSampler{view: v, excluded: excluded, tail: overlayExtents(v.older, v.recent)}
	extentCount := uint64(len(sampler.tail))
	for level := range v.levels {
		extentCount += v.levels[level].extentCount
	}
	if extentCount <= exactLeafCount*uint64(v.pages.store.geometry.leafCapacity) {
		return sampler.countAllBlocks(ctx)
	}
	// The random offsets keep a periodic layout from aliasing with the windows.
	random, extentsPerWindow, estimate := rand.New(rand.NewPCG(extentCount, 0)), float64(extentCount)/sampleWindowCount, 0.0
	for i := range sampleWindowCount {
		first, err := sampler.findWindowStart(ctx, uint64((float64(i)+random.Float64())*extentsPerWindow))
		if err != nil {
			return 0, err
		}
		window, err := sampler.countWindow(ctx, first, 1)
		if err != nil {
			return 0, err
		}
		estimate += extentsPerWindow * float64(window.blockCount) / float64(max(window.extentCount, 1))
	}
	return uint64(math.Round(estimate)), nil
}

type blockSampler struct {
	view, excluded *View
	tail           []extent
}

// windowCounts describes the blocks of a window that ends at end.
type windowCounts struct {
	blockCount, extentCount int
	end                     block.Index
}

func (s blockSampler) countAllBlocks(ctx context.Context) (blockCount uint64, err error) {
	for window := (windowCounts{}); err == nil && window.end < maxBlockIndex; blockCount += uint64(window.blockCount) {
		window, err = s.countWindow(ctx, window.end, exactLeafCount)
	}
	return blockCount, err
}

// findWindowStart returns the first block of the leaf with the extent of the given rank, in the order tail, level 0, ..., base.
func (s blockSampler) findWindowStart(ctx context.Context, rank uint64) (_ block.Index, err error) {
	if rank < uint64(len(s.tail)) {
		return s.tail[rank].first, nil
	}
	rank -= uint64(len(s.tail))
	for refs := s.view.levels[:]; err == nil; refs, err = s.view.pages.readChildren(ctx, refs[:1]) {
		for ; len(refs) > 1 && rank >= refs[0].extentCount; refs = refs[1:] {
			rank -= refs[0].extentCount
		}
		if refs[0].height == 0 {
			return refs[0].first, nil
		}
	}
	return 0, err
}

// countWindow counts from block first on, until any layer of either view has contributed leafLimit leaves.
func (s blockSampler) countWindow(ctx context.Context, first block.Index, leafLimit int) (counts windowCounts, err error) {
	window := span{first, maxBlockIndex}
	if tail, limit := selectOverlapping(s.tail, window), leafLimit*s.view.pages.store.geometry.leafCapacity; len(tail) > limit {
		window.end = tail[limit].first
	}
	var excluded []extent
	if s.excluded != nil {
		if excluded, window.end, err = s.excluded.resolveRanges(ctx, []extent{{span: window}}, leafLimit); err != nil {
			return counts, err
		}
	}
	layers, end, err := s.view.pages.readWindow(ctx, s.view.levels[:], []extent{{span: window}}, leafLimit)
	if err != nil {
		return counts, err
	}
	layers = slices.Insert(layers, 0, appendClipped(nil, s.tail, span{first, end}))
	for _, layer := range layers {
		counts.extentCount += len(layer)
	}
	data := slices.DeleteFunc(flattenLayers(layers), func(e extent) bool { return e.isZero() })
	counts.blockCount, counts.end = len(subtractExtents(data, excluded)), end
	return counts, nil
}
