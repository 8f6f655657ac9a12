package volume

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

const defaultBucketCount = 60

// HistoryReader answers queries about the past states of volumes.
type HistoryReader struct {
	config  *Config
	destage *destage.Service
	pins    *pinner
}

// Diff visits the ranges from start on that differ between two instants, until visit returns false.
func (h *HistoryReader) Diff(ctx context.Context, name string, from, to Instant, start block.Offset, visit func(Range) bool) error {
	return h.pins.useView(ctx, name, from, catalog.PinRead, func(fromState pinnedState, fromView *timeindex.View) error {
		return h.pins.useView(ctx, name, to, catalog.PinRead, func(toState pinnedState, toView *timeindex.View) error {
			images := [2]tail.Image{h.pins.openImage(fromState, fromView), h.pins.openImage(toState, toView)}
			return diffImages(ctx, images, start.Index(), func(first block.Index, count uint64) bool {
				offset, end := max(first.Offset(), start), (first + block.Index(count)).Offset()
				return end <= offset || visit(Range{Offset: offset, Length: uint64(end - offset)})
			})
		})
	})
}

// ReadHistory returns the write activity and the events in the retained part of a range.
func (h *HistoryReader) ReadHistory(ctx context.Context, request HistoryRequest) (history History, err error) {
	err = h.pins.useIndex(ctx, request.Name, func(state pinnedState, index *timeindex.Index) error {
		if history, err = selectHistoryRange(request, state); err != nil {
			return err
		}
		if history.History, err = index.ReadHistory(ctx, history.From, history.To, history.Bucket); err != nil {
			return err
		}
		snapshots, err := h.pins.registry.listSnapshots(ctx, state.volume.ID)
		for _, snapshot := range snapshots {
			if snapshot.DeletedAt == 0 && history.From <= snapshot.Time && snapshot.Time < history.To {
				history.Events = append(history.Events, timeindex.Event{Time: snapshot.Time, Kind: timeindex.EventSnapshot, Detail: snapshot.Name})
			}
		}
		slices.SortStableFunc(history.Events, func(a, b timeindex.Event) int { return cmp.Compare(a.Time, b.Time) })
		return err
	})
	return history, err
}

func selectHistoryRange(request HistoryRequest, present pinnedState) (History, error) {
	earliest, end := present.volume.EarliestTime, present.time+1
	history := History{From: max(request.From, earliest), To: min(cmp.Or(request.To, end), end)}
	if history.From >= history.To {
		return History{}, fmt.Errorf("%w: the range is empty; volume %q has history from %s to %s", ErrTimeOutOfRange, request.Name, earliest, present.time)
	}
	duration := history.To.Sub(history.From)
	history.Bucket = cmp.Or(request.Bucket, ((duration-1)/defaultBucketCount).Truncate(time.Second)+time.Second)
	if minBucket := (duration-1)/timeindex.MaxBucketCount + 1; history.Bucket < minBucket {
		return History{}, fmt.Errorf("%w: bucket %s gives more than %d buckets; use at least %s", ErrInvalidArgument, history.Bucket, timeindex.MaxBucketCount, minBucket)
	}
	return history, nil
}

// UseTimeline calls use with the timeline of volume.Root. It takes no pin, so
// it writes nothing to the catalog, and may fail once that root is superseded. Its gets bypass the block cache.
func (h *HistoryReader) UseTimeline(ctx context.Context, volume catalog.Volume, use func(context.Context, *timeindex.Timeline) error) error {
	options := pool.GetOptions{BypassesCache: true, AbsenceCheck: destage.NewRootCheck(h.config.Catalog, volume)}
	timeline, err := h.config.Index.WithGetOptions(options).OpenTimeline(ctx, h.destage.OpenReader(volume.Imports), volume.Root)
	if err != nil {
		return err
	}
	return use(ctx, timeline)
}
