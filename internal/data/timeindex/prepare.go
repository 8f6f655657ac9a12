package timeindex

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// draft is the next state of an index while Prepare builds it. view holds the
// levels and the tail; root.live is set from it at the end.
type draft struct {
	editor
	root          rootPage
	view          View
	levelsVersion uint64
	// usesReserve means that the pool is full.
	usesReserve bool
}

// Prepare puts the pages of the root that results from change, and leaves the
// index as it is. Follow it with Commit or Discard. The root includes the output
// of a merge job that has finished; Prepare never waits for one.
func (x *Index) Prepare(ctx context.Context, change Change) (*Update, error) {
	state := x.state.Load()
	lastTime := state.root.timeline.summarize().lastTime
	records, err := convertEntries(change.Entries, lastTime)
	if err != nil {
		return nil, err
	}
	events, err := convertEvents(change.Events, state.root.events.summarize().lastTime)
	if err != nil {
		return nil, err
	}
	view := state.view.WithGetOptions(change.GetOptions)
	if records, err = view.addPatchRemovals(ctx, records); err != nil {
		return nil, err
	}
	x.sampler.markOverwrites(ctx, view, records)

	d := &draft{x.store.newEditor(x.blocks, change.GetOptions, change.PutOptions, x.store.publishedBytes), *state.root, *state.view, state.levelsVersion,
		change.PutOptions.Reserve != blockstore.NoReserve}
	d.cachesLeaves = true // The next flush and most lookups read level 0 again.
	d.root.events = d.appendTimeline(ctx, d.root.events, events, x.store.geometry.inlineEventBytes)
	if state.hash.IsZero() {
		d.root.origin.sizeBytes, d.view.sizeBytes = change.SizeBytes, change.SizeBytes
	} else if change.SizeBytes != 0 && change.SizeBytes != d.view.sizeBytes {
		records = insertResize(records, max(change.Time, lastTime), change.SizeBytes)
	}
	if err := d.applyChange(ctx, state, change, records); err != nil {
		return nil, err
	}
	total := timelineNode{records: records}.summarize()
	update := &Update{Blocks: BlockChange{
		WriteCount: total.writeCount, OverwriteCount: total.overwriteCount, ZeroedCount: total.zeroedBlocks,
		IsIncomplete: change.RestoreTo != nil || !change.Expire.IsZero() || change.TrimBefore != 0,
	}}
	if merge := x.merger.getResult(); merge != nil && merge.levelsVersion == d.levelsVersion {
		if err := d.adoptMerge(ctx, merge); err != nil {
			return nil, err
		}
		update.merge = merge
	}
	if update.state, err = d.writeRoot(ctx); err != nil {
		return nil, err
	}
	update.Root, update.MinGeneration, update.EarliestTime = update.state.hash, d.writer.minGeneration, d.root.earliestTime
	return update, nil
}

// convertEntries validates entries, which follow a record timestamped lastTime.
func convertEntries(entries []Entry, lastTime clock.Timestamp) ([]record, error) {
	records := make([]record, len(entries))
	for i := range entries {
		entry := &entries[i]
		kind, count := recordWrite, max(entry.Count, 1)
		switch {
		case entry.Time < lastTime:
			return nil, fmt.Errorf("%w: entry %d has time %s, before the preceding %s", ErrInvalidChange, i, entry.Time, lastTime)
		case entry.Block >= maxBlockIndex || count > uint64(maxBlockIndex-entry.Block):
			return nil, fmt.Errorf("%w: entry %d with block %d and count %d ends after block %d", ErrInvalidChange, i, entry.Block, count, maxBlockIndex)
		case entry.Hash.IsZero():
			kind = recordZero
		case count > 1:
			return nil, fmt.Errorf("%w: entry %d has count %d and a non-zero hash", ErrInvalidChange, i, count)
		}
		records[i] = record{
			kind: kind, time: entry.Time, sequence: entry.Sequence, storedSize: entry.StoredSize,
			extent: extent{span{entry.Block, entry.Block + block.Index(count)}, entry.Hash},
		}
		lastTime = entry.Time
	}
	return records, nil
}

// convertEvents validates events, which follow an event timestamped lastTime.
func convertEvents(events []Event, lastTime clock.Timestamp) ([]record, error) {
	records := make([]record, len(events))
	for i, event := range events {
		if size := len(event.Kind) + len(event.Detail); size > MaxEventSize {
			return nil, fmt.Errorf("%w: event %d has %d bytes, the limit is %d", ErrInvalidChange, i, size, MaxEventSize)
		}
		lastTime = max(lastTime, event.Time)
		event.Time = lastTime
		records[i] = record{kind: recordEvent, time: lastTime, event: &event}
	}
	return records, nil
}

func insertResize(records []record, instant clock.Timestamp, sizeBytes uint64) []record {
	position := sort.Search(len(records), func(i int) bool { return records[i].time >= instant })
	return slices.Insert(records, position, record{kind: recordResize, time: instant, checkpoint: &checkpoint{sizeBytes: sizeBytes}})
}

func (d *draft) applyChange(ctx context.Context, previous *indexState, change Change, records []record) error {
	if err := d.appendEntries(ctx, records); err != nil {
		return err
	}
	if change.RestoreTo != nil {
		// An empty index that is restored to its own state keeps its horizon.
		isClone := previous.hash.IsZero() && len(records) == 0 && change.RestoreTo != previous.view
		if err := d.restoreView(ctx, change, max(change.Time, d.root.timeline.summarize().lastTime), isClone); err != nil {
			return err
		}
	}
	if err := d.expireRange(ctx, change.Expire); err != nil {
		return err
	}
	return d.trimHistory(ctx, change.TrimBefore)
}

// adoptMerge replaces the levels with the output of a merge job. Flushes may have
// changed level 0 since the job started; it then loses only the extents that the job moved down.
// It must be the last edit: GC may have deleted the output, so reading it could fail or wait.
func (d *draft) adoptMerge(ctx context.Context, merge *mergeResult) (err error) {
	top := d.view.levels[0]
	// The levels are compared because a root from another cluster can have any live state before its first record.
	isSharedWithOrigin := d.root.getTailStart() == 0 && d.root.origin.levels == d.view.levels
	d.view.levels, d.root.cursors = merge.levels, merge.cursors
	d.levelsVersion++
	if !defect.IsEnabled(defect.IgnoreMergeGeneration) {
		d.writer.minGeneration = min(d.writer.minGeneration, merge.minGeneration)
	}
	if top != merge.initialTop {
		d.view.levels[0], err = d.editRun(ctx, top, merge.movedFromTop, modeSubtract)
	}
	if isSharedWithOrigin {
		d.root.origin.levels = d.view.levels // The origin need not retain the old pages.
	}
	return err
}

// appendEntries appends entries and resizes, with a checkpoint after every checkpointInterval records.
func (d *draft) appendEntries(ctx context.Context, records []record) error {
	geometry := &d.store.geometry
	for len(records) > 0 {
		untilCheckpoint := geometry.checkpointInterval - min(d.root.replayCount, geometry.checkpointInterval-1)
		batch := records[:min(uint64(len(records)), untilCheckpoint)]
		records = records[len(batch):]
		d.appendToTail(ctx, batch)
		needsCheckpoint := d.root.replayCount >= geometry.checkpointInterval
		if needsCheckpoint || d.root.tailCount >= geometry.flushInterval {
			if err := d.flushTail(ctx, d.editor); err != nil {
				return err
			}
		}
		if needsCheckpoint {
			d.appendCheckpoint(ctx, recordCheckpoint, batch[len(batch)-1].time)
		}
	}
	return nil
}

func (d *draft) appendToTail(ctx context.Context, records []record) {
	writes := make([]extent, 0, len(records))
	for i := range records {
		if r := &records[i]; r.isEntry() {
			writes = append(writes, r.extent)
			d.view.hasHeldData = d.view.hasHeldData || r.kind != recordZero
		} else {
			d.view.sizeBytes = r.checkpoint.sizeBytes
		}
	}
	d.view.addToTail(writes)
	d.root.timeline = d.appendTimeline(ctx, d.root.timeline, records, d.store.geometry.inlineRecordBytes)
	d.root.tailCount += uint64(len(records))
	d.root.replayCount += uint64(len(records))
}

func (d *draft) flushTail(ctx context.Context, e editor) error {
	d.root.tailCount = 0
	return d.view.flushTail(ctx, e)
}

// minimizeFlush precedes the flush of a past state. A very short tail is not worth a level.
func (d *draft) minimizeFlush(view *View) {
	if d.usesReserve && len(view.older)+len(view.recent) > d.store.geometry.leafCapacity/16 {
		view.clearTopLevel()
	}
}

// appendCheckpoint lists the levels in the timeline. The tail must consist of their ranges.
func (d *draft) appendCheckpoint(ctx context.Context, kind recordKind, instant clock.Timestamp) {
	records := []record{{kind: kind, time: instant, checkpoint: new(d.view.checkpoint)}}
	d.root.timeline = d.appendTimeline(ctx, d.root.timeline, records, d.store.geometry.inlineRecordBytes)
	d.root.replayCount = 0
}

// restoreView makes change.RestoreTo the state from instant on.
func (d *draft) restoreView(ctx context.Context, change Change, instant clock.Timestamp, isClone bool) error {
	source := change.RestoreTo
	d.view.levels, d.view.recent, d.view.older = source.levels, source.recent, source.older
	d.view.sizeBytes = cmp.Or(d.view.sizeBytes, source.sizeBytes)
	d.view.hasHeldData = d.view.hasHeldData || source.hasHeldData
	d.levelsVersion++
	if ranges, isUsable := source.listTailRanges(); isUsable && d.usesReserve && change.AllowsRanges {
		d.view.ranges, d.root.tailCount = ranges, 0
	} else {
		d.minimizeFlush(&d.view)
		sourceEditor := d.editor
		sourceEditor.source = source.pages.source
		if err := d.flushTail(ctx, sourceEditor); err != nil {
			return err
		}
	}
	if isClone {
		d.root.origin, d.root.earliestTime = d.view.checkpoint, instant
	} else {
		d.appendCheckpoint(ctx, recordRestore, instant)
	}
	return nil
}

// writeRoot makes all pages of the draft durable.
func (d *draft) writeRoot(ctx context.Context) (*indexState, error) {
	root, view := d.root, d.view
	root.live, root.hasHeldData = view.checkpoint, view.hasHeldData
	hash := d.writer.writePage(ctx, encodeRootPage(&root))
	view.ownRange = recordRange{root: hash, start: root.getTailStart(), end: root.getTailStart() + root.tailCount}
	return &indexState{hash: hash, root: &root, view: &view, levelsVersion: d.levelsVersion}, d.writer.flush(ctx)
}
