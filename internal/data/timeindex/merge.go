package timeindex

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

const (
	// maxLevelRatio is the size ratio between adjacent levels above which another level is used.
	maxLevelRatio = 6
	// targetLeafFactor is how many more leaves a step may rewrite in its target than it reads from one source.
	targetLeafFactor = 8
	// budgetBytesPerLeaf converts the budget of a job to the source leaves of its steps.
	budgetBytesPerLeaf = 64 << 10
	// maxMovedFactor limits mergeResult.movedFromTop, in multiples of the capacity of level 0.
	maxMovedFactor = 4
)

// mergeResult is the output of a merge job: levels that resolve every block as the job's input did.
type mergeResult struct {
	levelsVersion uint64
	// initialTop is level 0 of the input, and movedFromTop the extents that the job removed from it.
	initialTop    runRef
	movedFromTop  []extent
	levels        [levelCount]runRef
	cursors       [baseLevel]block.Index
	minGeneration id.Generation
}

// mergeJob runs merge steps on a private copy of the levels. Each step leaves
// them complete, so a job can end after any step and no partial merge is stored.
type mergeJob struct {
	editor
	mergeResult
	leafLimit int
}

// selectMerge returns the level that most exceeds its capacity, and the level to
// merge it into. Capacities grow geometrically from topCapacity to the size of
// the base, over as few levels as maxLevelRatio allows.
func (g *geometry) selectMerge(levels *[levelCount]runRef) (source, target int, isNeeded bool) {
	capacity := float64(g.topCapacity)
	growth := max(1, float64(levels[baseLevel].extentCount)/capacity)
	usedCount := min(baseLevel, max(1, int(math.Ceil(math.Log(growth)/math.Log(maxLevelRatio)))))
	ratio, highestLoad := math.Pow(growth, 1/float64(usedCount)), 1.0
	for level := range baseLevel {
		load := float64(levels[level].extentCount) / capacity
		if load > highestLoad {
			source, highestLoad, isNeeded = level, load, true
		}
		if level+1 < usedCount {
			capacity *= ratio
		}
	}
	if target = source + 1; target >= usedCount {
		target = baseLevel
	}
	return source, target, isNeeded
}

func (g *geometry) needsMerge(levels *[levelCount]runRef) bool {
	_, _, isNeeded := g.selectMerge(levels)
	return isNeeded || levels[0].hasLongZero
}

// runMergeJob merges until no level exceeds its capacity, or until it has written budgetBytes.
func (s *Store) runMergeJob(ctx context.Context, e editor, state *indexState, budgetBytes int) (*mergeResult, error) {
	levels := state.view.levels
	job := mergeJob{
		editor:      e,
		mergeResult: mergeResult{levelsVersion: state.levelsVersion, initialTop: levels[0], levels: levels, cursors: state.root.cursors},
		leafLimit:   min(max(1, budgetBytes/budgetBytesPerLeaf), s.geometry.windowLeafCount),
	}
	for s.geometry.needsMerge(&job.levels) && job.writer.writtenBytes < budgetBytes &&
		uint64(len(job.movedFromTop)) < maxMovedFactor*s.geometry.topCapacity {
		step := job.mergeWindow
		if job.levels[0].hasLongZero {
			step = job.applyLongZeros
		}
		if err := step(ctx); err != nil {
			return nil, err
		}
		if err := job.writer.flush(ctx); err != nil {
			return nil, err
		}
	}
	job.minGeneration = job.writer.minGeneration
	return new(job.mergeResult), nil
}

// mergeWindow moves the extents in a window of blocks, from all levels above a
// target level, into that level. Successive windows cycle through the volume.
func (j *mergeJob) mergeWindow(ctx context.Context) error {
	source, target, _ := j.store.geometry.selectMerge(&j.levels)
	window := span{j.cursors[source], maxBlockIndex}
	if window.first >= j.levels[source].end {
		window.first = 0
	}
	window.first = max(window.first, j.levels[source].first)
	layers, end, err := j.readWindow(ctx, j.levels[:target], []extent{{span: window}}, j.leafLimit)
	if err != nil {
		return err
	}
	window.end = end
	moved := flattenLayers(layers)
	if _, err := j.selectLeaves(ctx, j.levels[target], moved, targetLeafFactor*j.leafLimit, &window); err != nil {
		return err
	}
	if err := j.storeExtents(ctx, target, appendClipped(nil, moved, window)); err != nil {
		return err
	}
	j.movedFromTop = overlayExtents(j.movedFromTop, appendClipped(nil, layers[0], window))
	j.cursors[source] = window.end % maxBlockIndex
	return j.removeRanges(ctx, j.levels[:target], []extent{{span: window}})
}

// storeExtents writes extents to the target level. Long contiguous ranges go to
// the base instead: they replace whole leaves there, so batching gains nothing.
func (j *mergeJob) storeExtents(ctx context.Context, target int, extents []extent) (err error) {
	if target != baseLevel {
		var scattered, ranges []extent
		extents, scattered, ranges = splitContiguous(extents, j.store.geometry.bypassLength)
		if err := j.removeRanges(ctx, j.levels[target:baseLevel], ranges); err != nil {
			return err
		}
		if j.levels[target], err = j.editRun(ctx, j.levels[target], scattered, modeOverlay); err != nil {
			return err
		}
	}
	j.levels[baseLevel], err = j.editRun(ctx, j.levels[baseLevel], extents, modeRemove)
	return err
}

// splitContiguous separates the extents that form gapless ranges of at least
// minLength blocks from the others, and returns those ranges as zero extents.
// scattered reuses the memory of extents.
func splitContiguous(extents []extent, minLength uint64) (contiguous, scattered, ranges []extent) {
	scattered = extents[:0]
	for len(extents) > 0 {
		count := 1
		for count < len(extents) && extents[count].first == extents[count-1].end {
			count++
		}
		if bounds := (span{extents[0].first, extents[count-1].end}); bounds.getLength() >= minLength {
			contiguous, ranges = append(contiguous, extents[:count]...), append(ranges, extent{span: bounds})
		} else {
			scattered = append(scattered, extents[:count]...)
		}
		extents = extents[count:]
	}
	return contiguous, scattered, ranges
}

// applyLongZeros removes some of the long zero extents of level 0, and all that
// they shadow. A large discard thereby frees index pages without further writes.
func (j *mergeJob) applyLongZeros(ctx context.Context) (err error) {
	refs := []runRef{j.levels[0]}
	for len(refs) > 0 && refs[0].height > 0 {
		if refs, err = j.readChildren(ctx, refs[:1]); err != nil {
			return err
		}
		refs = slices.DeleteFunc(refs, func(ref runRef) bool { return !ref.hasLongZero })
	}
	zeros, err := j.readExtents(ctx, refs[:min(len(refs), j.leafLimit)], span{0, maxBlockIndex})
	if err != nil {
		return err
	}
	zeros = slices.DeleteFunc(zeros, func(e extent) bool { return !j.store.geometry.isLongZero(e.span) })
	if len(zeros) == 0 {
		return fmt.Errorf("%w: run %s is marked as having a long zero extent and has none", ErrCorruptPage, j.levels[0].hash)
	}
	zeros = slices.Clone(zeros[:min(len(zeros), j.leafLimit)])
	j.movedFromTop = overlayExtents(j.movedFromTop, zeros)
	return j.removeRanges(ctx, j.levels[:], zeros)
}

// removeRanges replaces each of runs with one that maps no block of zeros.
func (j *mergeJob) removeRanges(ctx context.Context, runs []runRef, zeros []extent) (err error) {
	for level, run := range runs {
		if runs[level], err = j.editRun(ctx, run, selectOverlapping(zeros, run.span), modeRemove); err != nil {
			return err
		}
	}
	return nil
}
