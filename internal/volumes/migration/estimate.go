package migration

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
)

// estimateTimeout bounds the page reads of one estimate, which may need another cluster.
const estimateTimeout = 5 * time.Second

// estimateMovedData estimates the blocks that the hydration of record pulls and their stored size, as if no two were equal.
// A state that cannot be read counts with the whole size of the volume.
func (s *Commands) estimateMovedData(ctx context.Context, record catalog.Volume, index *timeindex.Index) (blockCount, storedBytes uint64, _ error) {
	snapshots, err := s.Catalog.ListSnapshots(ctx, record.ID)
	if err != nil {
		return 0, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, estimateTimeout)
	defer cancel()
	blockCount, storedBytes = index.EstimateRetainedData()
	addState := func(state, counted *timeindex.View) {
		addedCount := record.SizeBytes / block.Size
		if state != nil {
			if estimate, err := state.EstimateBlockCount(ctx, counted); err == nil {
				addedCount = estimate
			}
		}
		blockCount, storedBytes = blockCount+addedCount, storedBytes+addedCount*block.Size
	}
	getViewAt := func(instant clock.Timestamp) *timeindex.View {
		return omitFailedView(index.GetViewAt(ctx, max(instant, record.EarliestTime)))
	}
	replacements, err := listStateReplacements(ctx, record, index)
	if err != nil {
		addState(nil, nil)
	}
	for _, times := range replacements {
		addState(getViewAt(times.To), getViewAt(times.From))
	}
	var previous *timeindex.View
	for _, root := range listSnapshotRoots(slices.DeleteFunc(snapshots, func(snapshot catalog.Snapshot) bool { return isRetained(record, snapshot.Time) })) {
		if previous == nil {
			previous = getViewAt(record.EarliestTime)
		}
		state := omitFailedView(s.Index.OpenView(ctx, s.Gateway.OpenReader(record.Imports, gateway.PriorityDemand), root))
		addState(state, previous)
		previous = state
	}
	return blockCount, storedBytes, nil
}

func omitFailedView(view *timeindex.View, err error) *timeindex.View {
	if err != nil {
		return nil
	}
	return view
}

func isRetained(record catalog.Volume, instant clock.Timestamp) bool {
	return instant >= record.EarliestTime &&
		!slices.ContainsFunc(record.ExpiredTimes, func(expired clock.OpenInterval) bool { return expired.From < instant && instant < expired.To })
}

// listStateReplacements returns the expired ranges and the restores, across which the state changes without retained writes.
func listStateReplacements(ctx context.Context, record catalog.Volume, index *timeindex.Index) ([]clock.OpenInterval, error) {
	replacements := slices.Clone(record.ExpiredTimes)
	if record.LastRestore.UndoTime == 0 {
		return replacements, nil
	}
	end := max(record.PublishedTime, record.EarliestTime) + 1
	history, err := index.ReadHistory(ctx, record.EarliestTime, end, end.Sub(record.EarliestTime))
	for _, event := range history.Events {
		if event.Kind == timeindex.EventRestore {
			replacements = append(replacements, clock.OpenInterval{From: event.Time - 1, To: event.Time})
		}
	}
	return replacements, err
}
