package timeindex

import (
	"context"

	"github.com/varve-storage/varve/internal/base/clock"
)

// hasExpiredRecords reports whether a record is timestamped at or before horizon
// that no earlier trim has seen expired. Such a record is part of the state at the horizon.
func (r *rootPage) hasExpiredRecords(horizon clock.Timestamp) bool {
	total := r.timeline.summarize()
	return total.recordCount > 0 && max(total.firstTime, r.nextExpiry) <= horizon
}

func (r *rootPage) hasExpiredEvents(horizon clock.Timestamp) bool {
	total := r.events.summarize()
	return total.recordCount > 0 && total.firstTime < horizon
}

// trimHistory raises the horizon. That alone releases data blocks, because Walk
// omits what no retained instant can read; dropping records releases index pages.
func (d *draft) trimHistory(ctx context.Context, horizon clock.Timestamp) error {
	if horizon <= 0 {
		return nil
	}
	horizon = max(horizon, d.root.earliestTime)
	d.root.earliestTime = horizon
	expiredCount, _, err := d.countRecordsThrough(ctx, d.root.events, horizon-1)
	if err != nil {
		return err
	}
	if d.root.events, err = d.dropRecords(ctx, d.root.events, expiredCount); err != nil {
		return err
	}
	switch {
	case !d.root.hasExpiredRecords(horizon):
		return nil
	case d.root.timeline.summarize().lastTime > horizon || d.usesReserve:
		return d.trimTimeline(ctx, horizon)
	}
	err = d.flushTail(ctx, d.editor)
	d.root.origin, d.root.timeline, d.root.replayCount, d.root.nextExpiry = d.view.checkpoint, timelineNode{}, 0, 0
	return err
}

// trimTimeline makes the last checkpoint at or before horizon the origin. If the
// expired records after it outnumber the extents that a flush would rewrite, it
// writes a checkpoint at the horizon instead. On a full pool it never does, because other roots may retain the rewritten pages.
func (d *draft) trimTimeline(ctx context.Context, horizon clock.Timestamp) error {
	expiredCount, nextExpiry, err := d.countRecordsThrough(ctx, d.root.timeline, horizon)
	if err != nil {
		return err
	}
	origin, dropCount, err := d.findReplayStart(ctx, &d.root, horizon)
	if err != nil {
		return err
	}
	if d.usesReserve {
		nextExpiry = horizon + 1 // A later trim drops the remaining records.
	} else if expiredCount > dropCount+origin.levels[0].extentCount+uint64(d.store.geometry.leafCapacity) {
		view, err := d.replayTimeline(ctx, &d.root, origin, dropCount, horizon)
		if err != nil {
			return err
		}
		if err := view.flushTail(ctx, d.editor); err != nil {
			return err
		}
		origin, dropCount = &view.checkpoint, expiredCount
	}
	d.root.origin, d.root.nextExpiry = *origin, nextExpiry
	if d.root.timeline, err = d.dropRecords(ctx, d.root.timeline, dropCount); err != nil {
		return err
	}
	return d.limitReplay(ctx, d.root.timeline.summarize().recordCount)
}

// limitReplay follows the removal of records, after which a stored state precedes the last recordCount.
func (d *draft) limitReplay(ctx context.Context, recordCount uint64) error {
	d.root.replayCount = min(d.root.replayCount, recordCount)
	if d.root.tailCount > d.root.replayCount {
		return d.flushTail(ctx, d.editor) // Open could no longer rebuild the tail from the timeline.
	}
	return nil
}
