package repair

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

// maxSeriesLength bounds a request, and lets several nodes share the snapshots of one volume.
const maxSeriesLength = 1024

// snapshotSeries is the roots of consecutive snapshots of one volume. A walk of all costs little
// more than a walk of one. They are not pinned, so only a result without findings is conclusive.
type snapshotSeries struct {
	Roots   []block.Hash
	Imports []id.Move
}

// groupIntoSeries returns the snapshots that can share a walk, and all other references.
func groupIntoSeries(references []rootReference) (groups [][]rootReference, others []rootReference) {
	snapshotsByKey := map[string][]rootReference{}
	for _, reference := range references {
		if snapshot := reference.Snapshot; snapshot == nil {
			others = append(others, reference)
		} else {
			key := fmt.Sprint(snapshot.Volume, snapshot.Imports)
			snapshotsByKey[key] = append(snapshotsByKey[key], reference)
		}
	}
	for _, snapshots := range snapshotsByKey {
		slices.SortFunc(snapshots, func(a, b rootReference) int { return cmp.Compare(b.Snapshot.Time, a.Snapshot.Time) })
		groups = slices.AppendSeq(groups, slices.Chunk(snapshots, maxSeriesLength))
	}
	return groups, others
}

// checkSeries pins one root of the volume once it finds something to repair. That makes an erasure warn of the walk.
func (s *Service) checkSeries(ctx context.Context, root rootReference) rootScrubResult {
	var pinID id.Pin
	result := s.checkRoots(ctx, root.Base, root.Series.Roots, root.Series.Imports, root.walkOptions, sync.OnceValue(func() error {
		pinID = id.NewRandom[id.Pin]()
		pin, err := s.pinRoot(ctx, pinID, root)
		if err == nil && pin.Root.IsZero() {
			err = fmt.Errorf("volume %s was purged", root.Volume)
		}
		return err
	}))
	if pinID != 0 {
		s.removePin(pinID)
	}
	return result
}

// scrubSeries reports whether all of snapshots are intact. Otherwise each needs a walk of its own.
func (c *clusterScrub) scrubSeries(ctx context.Context, shard uint64, snapshots []rootReference) (isIntact bool, err error) {
	series := &snapshotSeries{Imports: snapshots[0].Snapshot.Imports}
	for _, reference := range snapshots {
		series.Roots = append(series.Roots, reference.Snapshot.Root)
	}
	result, err := c.requestWalk(ctx, shard, rootReference{Description: snapshots[0].Description, Volume: snapshots[0].Volume, Snapshot: snapshots[0].Snapshot, Series: series, Base: snapshots[0].Base})
	isIntact = len(result.Lost) == 0 && result.UnavailableCount == 0 && result.RemoteCount == 0 && result.Failure == ""
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.report.RepairedCopyCount += result.RepairedCount; isIntact {
		c.report.CheckedBlockCount += result.CheckedCount
	}
	return isIntact, err
}
