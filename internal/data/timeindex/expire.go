package timeindex

import (
	"context"

	"github.com/varve-storage/varve/internal/base/clock"
)

// expireRange replaces the records timestamped after expired.From and through expired.To with
// one restore to the state that they produce. It costs one bounded replay and two paths of the timeline.
func (d *draft) expireRange(ctx context.Context, expired clock.OpenInterval) error {
	// The data of the states before the horizon may have been collected.
	from := max(expired.From, d.root.earliestTime)
	if expired.To <= from {
		return nil
	}
	start, _, err := d.countRecordsThrough(ctx, d.root.timeline, from)
	if err != nil {
		return err
	}
	end, _, err := d.countRecordsThrough(ctx, d.root.timeline, expired.To)
	if err != nil || start == end {
		return err
	}
	view, err := d.readViewAt(ctx, &d.root, expired.To)
	if err != nil {
		return err
	}
	d.minimizeFlush(view)
	if err := view.flushTail(ctx, d.editor); err != nil {
		return err
	}
	// Entries that are timestamped before expired.To may still be in the log, so the last time must not rise.
	total := d.root.timeline.summarize()
	restore := record{kind: recordRestore, time: min(expired.To, total.lastTime), checkpoint: &view.checkpoint}
	if d.root.timeline, err = d.replaceRecords(ctx, d.root.timeline, start, end, []record{restore}); err != nil {
		return err
	}
	return d.limitReplay(ctx, total.recordCount-end)
}
