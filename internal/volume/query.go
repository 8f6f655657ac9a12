package volume

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/timeindex"
)

const defaultBucketCount = 60

// DescribeRecord describes a volume record.
func (m *Manager) DescribeRecord(volume catalog.Volume) Info {
	info := Info{
		ID: volume.ID, Name: volume.Name, SizeBytes: volume.SizeBytes, Retention: volume.Retention, Labels: volume.Labels,
		Hold: volume.Hold, CreatedAt: volume.CreatedAt, EarliestTime: volume.EarliestTime, DeletedAt: volume.DeletedAt,
		Epoch: volume.Epoch, Hydrated: len(volume.Imports) == 0, WriteLimits: volume.WriteLimits, SourceInstant: getSourceInstant(volume),
	}
	info.ExpiredTimes, info.LastExpiry, info.Usage = volume.ExpiredTimes, volume.LastExpiry, m.getUsage(volume)
	info.EarliestTime = max(info.EarliestTime, volume.FindExpiredTimes(volume.EarliestTime).To)
	if volume.Attachment != nil {
		info.AttachedNode = volume.Attachment.Node
	}
	if count := len(volume.Segments); count > 0 && !volume.Segments[count-1].Closed {
		for _, member := range volume.Segments[count-1].Members {
			info.LogNodes = append(info.LogNodes, member.Node)
		}
	}
	return info
}

// Get describes a volume, deleted or not.
func (m *Manager) Get(ctx context.Context, name string) (Info, error) {
	volume, err := m.getVolume(ctx, name)
	return m.DescribeRecord(volume), err
}

// List describes the volumes, ordered by name.
func (m *Manager) List(ctx context.Context, request ListRequest) (infos []Info, err error) {
	var volumes []catalog.Volume
	if request.NamePrefix == "" {
		volumes, err = m.config.Catalog.ListVolumes(ctx)
	} else {
		volumes, err = m.config.Catalog.ListVolumesByPrefix(ctx, request.NamePrefix)
	}
	for _, volume := range volumes {
		if volume.DeletedAt == 0 || request.IncludeDeleted {
			infos = append(infos, m.DescribeRecord(volume))
		}
	}
	return infos, err
}

// Diff visits the ranges from start on that differ between two instants, until visit returns false.
func (m *Manager) Diff(ctx context.Context, name string, from, to Instant, start block.Offset, visit func(Range) bool) error {
	return m.useView(ctx, name, from, catalog.PinRead, func(_ pinnedState, fromView *timeindex.View) error {
		return m.useView(ctx, name, to, catalog.PinRead, func(_ pinnedState, toView *timeindex.View) error {
			return timeindex.Diff(ctx, fromView, toView, func(first block.Index, count uint64) bool {
				offset, end := max(first.Offset(), start), (first + block.Index(count)).Offset()
				return end <= offset || visit(Range{Offset: offset, Length: uint64(end - offset)})
			})
		})
	})
}

// ReadHistory returns the write activity and the events in the retained part of a range.
func (m *Manager) ReadHistory(ctx context.Context, request HistoryRequest) (history History, err error) {
	err = m.useIndex(ctx, request.Name, func(state pinnedState, index *timeindex.Index) error {
		if history, err = selectHistoryRange(request, state); err != nil {
			return err
		}
		if history.History, err = index.ReadHistory(ctx, history.From, history.To, history.Bucket); err != nil {
			return err
		}
		snapshots, err := m.config.Catalog.ListSnapshots(ctx, state.volume.ID)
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

// useIndex calls use with an index that has all acknowledged writes, and is pinned during the call.
func (m *Manager) useIndex(ctx context.Context, name string, use func(pinnedState, *timeindex.Index) error) (err error) {
	defer translateError(&err)
	state, err := m.pinLocalState(ctx, name, Instant{}, catalog.PinRead)
	if err != nil {
		return err
	}
	defer m.releasePin(state.pin)
	index, err := m.destage.OpenIndex(ctx, state.pin.Root, state.pin.Imports)
	if err != nil {
		return err
	}
	defer index.Close()
	return use(state, index)
}
