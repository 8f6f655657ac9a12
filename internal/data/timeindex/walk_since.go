package timeindex

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

// maxComparedSubtreeCount bounds the memory for two timelines that share little.
const maxComparedSubtreeCount = 1 << 16

// baseLevels are the newest runs of a base root, which the checkpoints from switchTime on resemble more than the oldest ones.
type baseLevels struct {
	levels     [levelCount]runRef
	switchTime clock.Timestamp
}

// WalkSince is Walk, except that it omits most of what a walk of base would visit. If root descends from base, it
// costs in proportion to the changes in between. It reads pages of base, which must still be stored, without visiting them.
func (w *Walker) WalkSince(ctx context.Context, base, root block.Hash) error {
	if base.IsZero() {
		return w.Walk(ctx, root)
	}
	return w.walkRoot(ctx, root, func(ctx context.Context, current *rootPage) error {
		earlier, err := w.readRootPage(ctx, base)
		if err != nil {
			return err
		}
		w.sharedSubtrees = map[timelineRef]bool{}
		defer func() { w.base, w.unreadBase, w.sharedSubtrees = nil, nil, nil }()
		isCovered := func(ref timelineRef) bool {
			return ref.firstTime > earlier.earliestTime || current.earliestTime >= earlier.earliestTime
		}
		if err = w.markSharedSubtrees(ctx, earlier.timeline, current.timeline, isCovered); err == nil {
			err = w.markSharedSubtrees(ctx, earlier.events, current.events, isCovered)
		}
		if err == nil && w.visitData != nil {
			err = w.adoptBaseImage(ctx, earlier, current)
		}
		if err != nil {
			return err
		}
		w.visitedLevels = earlier.origin.levels
		w.base = &baseLevels{levels: earlier.live.levels, switchTime: current.earliestTime/2 + earlier.timeline.summarize().lastTime/2}
		return w.walkHistory(ctx, current)
	})
}

// adoptBaseImage makes the state at the horizon of earlier the visited one. Between two trims that of current is the same, and
// only a restore needs the replay.
func (w *Walker) adoptBaseImage(ctx context.Context, earlier, current *rootPage) error {
	w.unreadBase = earlier
	if earlier.earliestTime == current.earliestTime {
		if isSame, err := w.hasSamePrefix(ctx, earlier, current, current.earliestTime); isSame || err != nil {
			return err
		}
	}
	return w.readBaseImage(ctx)
}

func (w *Walker) readBaseImage(ctx context.Context) (err error) {
	if base := w.unreadBase; base != nil {
		w.unreadBase = nil
		w.visitedImage, err = w.readViewAt(ctx, base, base.earliestTime)
	}
	return err
}

// adoptBaseLevels precedes the walk of a checkpoint of that time.
func (w *Walker) adoptBaseLevels(time clock.Timestamp) {
	if w.base != nil && time >= w.base.switchTime {
		w.visitedLevels, w.base = w.base.levels, nil
	}
}

// markSharedSubtrees descends both timelines where they differ. It marks the subtrees that both have,
// if isCovered reports that earlier retains all of their data that current does.
func (w *Walker) markSharedSubtrees(ctx context.Context, earlier, current timelineNode, isCovered func(timelineRef) bool) (err error) {
	earlierRefs, currentRefs := slices.Clone(earlier.children), slices.Clone(current.children)
	for err == nil && len(earlierRefs) > 0 && len(currentRefs) > 0 && len(earlierRefs)+len(currentRefs) <= maxComparedSubtreeCount {
		isInEarlier, height := make(map[timelineRef]bool, len(earlierRefs)), uint8(0)
		for _, ref := range earlierRefs {
			isInEarlier[ref] = true
		}
		for _, ref := range currentRefs {
			if isInEarlier[ref] && isCovered(ref) {
				w.sharedSubtrees[ref] = true
			}
		}
		isVisited := func(ref timelineRef) bool { return w.sharedSubtrees[ref] }
		earlierRefs, currentRefs = slices.DeleteFunc(earlierRefs, isVisited), slices.DeleteFunc(currentRefs, isVisited)
		for _, ref := range slices.Concat(earlierRefs, currentRefs) {
			height = max(height, ref.height)
		}
		if height == 0 {
			break
		}
		if earlierRefs, err = w.expandSubtrees(ctx, earlierRefs, height); err == nil {
			currentRefs, err = w.expandSubtrees(ctx, currentRefs, height)
		}
	}
	return err
}

// expandSubtrees replaces the refs of that height by their children.
func (w *Walker) expandSubtrees(ctx context.Context, refs []timelineRef, height uint8) (expanded []timelineRef, _ error) {
	for _, ref := range refs {
		if ref.height != height {
			expanded = append(expanded, ref)
			continue
		}
		nodes, err := w.readTimelinePages(ctx, ref)
		if err != nil {
			return nil, err
		}
		expanded = append(expanded, nodes[0].children...)
	}
	return expanded, nil
}
