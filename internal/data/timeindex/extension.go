package timeindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

// ErrNotExtension reports a root that changes or drops instants of an earlier one.
var ErrNotExtension = errors.New("the history was changed")

// CheckExtension returns ErrNotExtension unless root gives each of instants the state that base gives it, and retains
// its data. base must have no record after instants.Latest. root may be forged, so the result holds only
// if Walker.ValidateSince accepts root too. The cost is that of the changes, plus a replay if the origin has changed.
//
// The comparison starts at the horizon of root even if instants start later: a walk retains the state at the
// horizon and the later writes, and not the blocks that only a checkpoint names.
func (s *Store) CheckExtension(ctx context.Context, reader Reader, base, root block.Hash, instants clock.Interval) error {
	r := pageReader{store: s, source: reader, cache: newPageCache(walkCacheBytes), getOptions: s.getOptions}
	earlier, earlierErr := r.readRootPage(ctx, base)
	current, currentErr := r.readRootPage(ctx, root)
	if err := cmp.Or(earlierErr, currentErr); err != nil {
		return err
	}
	if err := r.validateRoot(ctx, current); err != nil {
		return err
	}
	horizon, end := current.earliestTime, instants.Latest
	if horizon < earlier.earliestTime || horizon > max(earlier.earliestTime, instants.Earliest) {
		return fmt.Errorf("%w: it starts at %s instead of %s", ErrNotExtension, horizon, earlier.earliestTime)
	}
	isSame, err := r.hasSamePrefix(ctx, earlier, current, end)
	if err == nil && !isSame {
		err = r.compareFromHorizon(ctx, earlier, current, end)
	}
	// A reader of an instant after the last record uses the live state instead of the timeline.
	hasSameLiveState := isSame && earlier.tailCount == current.tailCount && reflect.DeepEqual(earlier.live, current.live)
	if err != nil || current.timeline.summarize().lastTime > end || hasSameLiveState {
		return err
	}
	earlierView, earlierErr := r.readLiveView(ctx, earlier)
	currentView, currentErr := r.readLiveView(ctx, current)
	if err := cmp.Or(earlierErr, currentErr); err != nil {
		return err
	}
	return checkSameState(ctx, earlierView, currentView, end)
}

// hasSamePrefix reports whether two roots have the same origin, and the same records through end.
func (r pageReader) hasSamePrefix(ctx context.Context, a, b *rootPage, end clock.Timestamp) (bool, error) {
	if !reflect.DeepEqual(a.origin, b.origin) {
		return false, nil
	}
	return r.hasSameRecords(ctx, a.timeline, b.timeline, clock.Interval{Latest: end})
}

func (r pageReader) compareFromHorizon(ctx context.Context, earlier, current *rootPage, end clock.Timestamp) error {
	horizon := current.earliestTime
	isSame, err := r.hasSameRecords(ctx, earlier.timeline, current.timeline, clock.Interval{Earliest: horizon + 1, Latest: end})
	if err != nil || !isSame {
		return cmp.Or(err, fmt.Errorf("%w: it has other writes before %s", ErrNotExtension, end))
	}
	earlierView, earlierErr := r.readViewAt(ctx, earlier, horizon)
	currentView, currentErr := r.readViewAt(ctx, current, horizon)
	if err := cmp.Or(earlierErr, currentErr); err != nil {
		return err
	}
	return checkSameState(ctx, earlierView, currentView, horizon)
}

func checkSameState(ctx context.Context, a, b *View, instant clock.Timestamp) error {
	isSame := a.sizeBytes == b.sizeBytes
	err := compareViews(ctx, a, b, span{0, maxBlockIndex}, func(dataA, dataB []extent) bool {
		isSame = isSame && slices.Equal(dataA, dataB)
		return isSame
	})
	if err == nil && !isSame {
		return fmt.Errorf("%w: it has another state at %s", ErrNotExtension, instant)
	}
	return err
}

// timelineCursor holds the unread parts of a timeline that overlap times. The last element is the next one.
type timelineCursor struct {
	times clock.Interval
	parts []timelinePart
}

// timelinePart is a subtree, or a record if that is not nil.
type timelinePart struct {
	ref    timelineRef
	record *record
}

func (p timelinePart) getHeight() int {
	if p.record != nil {
		return -1
	}
	return int(p.ref.height)
}

func (c *timelineCursor) pushNode(node timelineNode) {
	for i := len(node.records) - 1; i >= 0; i-- {
		if c.times.Contains(node.records[i].time) {
			c.parts = append(c.parts, timelinePart{record: &node.records[i]})
		}
	}
	for _, ref := range slices.Backward(node.children) {
		if ref.lastTime >= c.times.Earliest && ref.firstTime <= c.times.Latest {
			c.parts = append(c.parts, timelinePart{ref: ref})
		}
	}
}

// peekPart returns a record with a kind that no page has if the cursor is at its end.
func (c *timelineCursor) peekPart() timelinePart {
	if len(c.parts) == 0 {
		return timelinePart{record: &record{kind: recordEvent + 1}}
	}
	return c.parts[len(c.parts)-1]
}

func (c *timelineCursor) dropPart() { c.parts = c.parts[:len(c.parts)-1] }

// hasSameRecords compares the records timestamped within times. It reads no subtree that both timelines have at the same position.
func (r pageReader) hasSameRecords(ctx context.Context, a, b timelineNode, times clock.Interval) (bool, error) {
	left, right := &timelineCursor{times: times}, &timelineCursor{times: times}
	left.pushNode(a)
	right.pushNode(b)
	for len(left.parts)+len(right.parts) > 0 {
		if left.peekPart().getHeight() < right.peekPart().getHeight() {
			left, right = right, left
		}
		higher, lower := left.peekPart(), right.peekPart()
		switch {
		case higher.ref == lower.ref && reflect.DeepEqual(higher.record, lower.record):
			left.dropPart()
			right.dropPart()
		case higher.record != nil:
			return false, nil
		default:
			nodes, err := r.readTimelinePages(ctx, higher.ref)
			if err != nil {
				return false, err
			}
			left.dropPart()
			left.pushNode(nodes[0])
		}
	}
	return true, nil
}
