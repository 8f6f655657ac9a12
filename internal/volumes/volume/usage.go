package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

const (
	measurementConcurrency = 8
	// A scan measures one volume in driftedVolumeDivisor, or minDriftedCount, for the drift of their writes.
	// Every publish makes a small, busy volume stale. See journal/volume-usage.md.
	driftedVolumeDivisor, minDriftedCount = 50, 16
	// Writes add a drift of about an eighth of the retained blocks. More than 1/invalidDriftDivisor has another cause.
	invalidDriftDivisor = 4
	// measurementTimeout ends a measurement that waits for an unavailable page.
	measurementTimeout = 30 * time.Second
	// maxMeasuredRangeCount bounds the expired ranges, the longest ones, whose surviving writes a measurement counts.
	maxMeasuredRangeCount = 8
)

// Usage estimates the space and the load of a volume as of its last publish. Sizes are
// those of one copy, before compression and deduplication, and without snapshots.
type Usage struct {
	// LiveBytes is the data of the present state, and HistoryBytes the data that only earlier instants have.
	LiveBytes, HistoryBytes uint64
	WrittenBytesPerSecond   uint64
}

func (r *Registry) getUsage(volume catalog.Volume) (usage Usage) {
	if blocks := volume.Usage; blocks != nil && !isPurged(volume) {
		usage.LiveBytes = min(uint64(blocks.LiveBlocks)*block.Size, volume.SizeBytes)
		usage.HistoryBytes = max(uint64(blocks.RetainedBlocks)*block.Size, usage.LiveBytes) - usage.LiveBytes
	}
	if rate := volume.WriteRate; rate != nil && volume.Attachment != nil && rate.Time > volume.LastRestore.UndoTime {
		// A volume that is still written publishes within BatchAge.
		idleTime := r.config.Clock.ReadInterval().Earliest.Sub(rate.Time) - r.config.Limits.BatchAge
		usage.WrittenBytesPerSecond = uint64(space.DecayRate(*rate, idleTime).RecentBytesPerSecond)
	}
	return usage
}

// usageMeter corrects the block counts in volume records from their indexes.
type usageMeter struct {
	config  *Config
	destage *destage.Service
}

// selectMeasurements returns the volumes that one scan measures: those whose counts a restore, trim or discard has
// invalidated, and then the drifted ones with the oldest measurements. It excludes a volume whose index pages may be in another cluster.
func selectMeasurements(volumes []catalog.Volume) []catalog.Volume {
	var invalid, drifted []catalog.Volume
	for _, volume := range volumes {
		switch usage := volume.Usage; {
		case !usage.IsStale() || isPurged(volume) || len(volume.Imports) > 0 || volume.Leaving != 0:
		case usage == nil || usage.DriftBlocks > usage.RetainedBlocks/invalidDriftDivisor:
			invalid = append(invalid, volume)
		default:
			drifted = append(drifted, volume)
		}
	}
	slices.SortFunc(drifted, func(a, b catalog.Volume) int { return cmp.Compare(a.Usage.MeasuredRevision, b.Usage.MeasuredRevision) })
	return append(invalid, drifted[:min(len(drifted), max(len(volumes)/driftedVolumeDivisor, minDriftedCount))]...)
}

// correctUsage pins nothing. If the root is collected meanwhile, the next scan repeats it.
func (u *usageMeter) correctUsage(ctx context.Context, volumeID id.Volume) error {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	volume, err := u.config.Catalog.GetVolume(ctx, volumeID)
	var measured catalog.VolumeUsage
	if err == nil {
		measured, err = u.measureUsage(ctx, volume)
	}
	if err == nil {
		_, err = u.config.Catalog.UpdateVolume(ctx, volume, func(current *catalog.Volume) error {
			current.CorrectUsage(volume, measured)
			return nil
		})
	}
	if errors.Is(err, catalog.ErrNotFound) || pool.IsAbsent(err) {
		return nil
	}
	return err
}

// measureUsage counts as retained the earliest state, the later writes, and the writes of each expired range that its end still has.
func (u *usageMeter) measureUsage(ctx context.Context, volume catalog.Volume) (catalog.VolumeUsage, error) {
	options := pool.GetOptions{IsBackground: true, AbsenceCheck: destage.NewRootCheck(u.config.Catalog, volume)}
	index, err := u.destage.OpenIndex(ctx, volume.Root, volume.Imports, options)
	if err != nil {
		return catalog.VolumeUsage{}, err
	}
	defer index.Close()
	liveCount, liveErr := index.GetView().EstimateBlockCount(ctx, nil)
	writeCount, writeErr := index.CountWritesAfter(ctx, volume.EarliestTime)
	if err := cmp.Or(liveErr, writeErr); err != nil {
		return catalog.VolumeUsage{}, err
	}
	usage := catalog.VolumeUsage{LiveBlocks: int64(liveCount), RetainedBlocks: int64(writeCount)}
	ranges := slices.SortedFunc(slices.Values(volume.ExpiredTimes), func(a, b clock.OpenInterval) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
	ranges = ranges[:min(len(ranges), maxMeasuredRangeCount)]
	for i := range ranges {
		ranges[i].From = max(ranges[i].From, volume.EarliestTime)
	}
	for _, times := range append(ranges, clock.OpenInterval{To: volume.EarliestTime}) {
		addedCount, err := estimateAddedBlocks(ctx, index, times)
		if err != nil {
			return catalog.VolumeUsage{}, err
		}
		usage.RetainedBlocks += int64(addedCount)
	}
	return usage, nil
}

// estimateAddedBlocks estimates the blocks that the state at times.To has and that at times.From lacks. A From of zero is the empty state.
func estimateAddedBlocks(ctx context.Context, index *timeindex.Index, times clock.OpenInterval) (uint64, error) {
	var earlier *timeindex.View
	later, err := index.GetViewAt(ctx, times.To)
	if err == nil && times.From != 0 {
		earlier, err = index.GetViewAt(ctx, times.From)
	}
	if err != nil {
		return 0, err
	}
	return later.EstimateBlockCount(ctx, earlier)
}
