package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// Lifecycle creates, clones, deletes and purges volumes.
type Lifecycle struct {
	config    *Config
	destage   *destage.Service
	retention *retention.Clock
	registry  *Registry
	pins      *pinner
	views     *Views
	fencer    *Fencer
}

// Create makes a thin volume that reads as zeros. If an identical request has made the
// volume already, Create returns that volume.
func (l *Lifecycle) Create(ctx context.Context, request CreateRequest) (info Info, err error) {
	defer translateError(&err)
	volume := catalog.Volume{
		ID: id.NewRandom[id.Volume](), Name: request.Name, Retention: cmp.Or(request.Retention, DefaultRetention), Labels: request.Labels, WriteLimits: request.WriteLimits,
	}
	if volume.SizeBytes, err = roundSize(request.SizeBytes); err != nil {
		return Info{}, err
	}
	sectorSize, err := block.NewSectorSize(uint64(cmp.Or(request.SectorSize, block.SectorSize512)))
	if err != nil {
		return Info{}, wrapInvalidArgument(err)
	}
	volume.Has512ByteSectors = sectorSize == block.SectorSize512
	event := timeindex.Event{Kind: timeindex.EventCreate, Detail: fmt.Sprintf("%d bytes", volume.SizeBytes)}
	info, err = l.createVolume(ctx, volume, nil, event, l.requireExclusiveVolume(ctx, request.Name, request.IsExclusive))
	if err == nil && request.SectorSize != 0 && info.SectorSize != request.SectorSize {
		return Info{}, fmt.Errorf("%w: volume %q already exists with sector size %d; choose another name", ErrExists, info.Name, info.SectorSize)
	}
	return info, err
}

// Clone makes a writable copy of a volume at an instant, while the source keeps running.
// If an identical request has made the clone and it was never attached, Clone returns it. For the present, checkCopyCurrent must accept it too.
func (l *Lifecycle) Clone(ctx context.Context, request CloneRequest) (info Info, err error) {
	err = l.pins.useView(ctx, request.Source, request.At, catalog.PinClone, func(source pinnedState, view *timeindex.View) error {
		sizeBytes, err := roundSize(cmp.Or(request.SizeBytes, view.SizeBytes()))
		if err != nil {
			return err
		}
		if sizeBytes < view.SizeBytes() {
			return fmt.Errorf("%w: size %d is less than the source's size %d", ErrInvalidArgument, sizeBytes, view.SizeBytes())
		}
		volume := catalog.Volume{
			ID: id.NewRandom[id.Volume](), Name: request.Name, SizeBytes: sizeBytes, Retention: cmp.Or(request.Retention, source.volume.Retention), Labels: request.Labels,
			Origin: fmt.Sprintf("%s/%d/%s", source.volume.ID, request.At.Time, request.At.Snapshot), Has512ByteSectors: source.volume.Has512ByteSectors,
			Imports: source.pin.Imports, OriginAge: request.At.Age, WriteRate: space.InheritRate(source.volume.WriteRate),
			OriginTime: source.time, Ancestors: source.volume.ListCloneAncestors(), RequestHash: catalog.GetAttempt(ctx).HashRequest(),
			HasAllAncestors: source.volume.IsAncestryComplete(),
		}
		event := timeindex.Event{Kind: timeindex.EventClone, Detail: fmt.Sprintf("of %s at %s", source.volume.Name, source.time)}
		info, err = l.createVolume(ctx, volume, view, event, catalog.RequirePin(source.pin.ID), l.requireExclusiveVolume(ctx, request.Name, request.IsExclusive))
		if err != nil || info.ID == volume.ID || request.At.Time != 0 || request.At.Snapshot != "" {
			return err
		}
		record, err := l.config.Catalog.GetVolume(ctx, info.ID)
		if err != nil {
			return err
		}
		existing := existingCopy{volume: record.Name, time: getSourceInstant(record).Time, requestHash: record.RequestHash}
		return l.pins.checkCopyCurrent(ctx, existing, source, view, sizeBytes)
	})
	return info, err
}

// getSourceInstant parses the Origin that Clone has stored.
func getSourceInstant(volume catalog.Volume) Instant {
	fields := strings.Split(volume.Origin, "/")
	if len(fields) != 3 {
		return Instant{}
	}
	if fields[2] != "" {
		return Instant{Snapshot: fields[2]}
	}
	nanoseconds, _ := strconv.ParseInt(fields[1], 10, 64) // It is zero for a clone of the present.
	return Instant{Time: cmp.Or(clock.Timestamp(nanoseconds), volume.OriginTime, volume.CreatedAt), Age: volume.OriginAge}
}

// createVolume stores volume with the content of source, or with zeros if source is nil.
func (l *Lifecycle) createVolume(
	ctx context.Context, volume catalog.Volume, source *timeindex.View, event timeindex.Event, options ...catalog.Option,
) (Info, error) {
	err := cmp.Or(wrapInvalidArgument(cmp.Or(id.ValidateName(volume.Name), labels.Validate(volume.Labels))), checkRetention(volume.Retention))
	if err != nil {
		return Info{}, err
	}
	reading, err := clock.ReadConfirmed(ctx, l.config.Clock)
	if err != nil {
		return Info{}, err
	}
	now := reading.Earliest
	volume.CreatedAt, volume.EarliestTime, volume.PublishedTime = now, now, now
	if source == nil {
		volume.Usage = &catalog.VolumeUsage{}
	}
	event.Time = now
	change := timeindex.Change{Time: now, SizeBytes: volume.SizeBytes, RestoreTo: source, Events: []timeindex.Event{event}}
	err = l.destage.CreateRoot(ctx, volume.Imports, change, func(root block.Hash, requireFloor catalog.Option) error {
		volume.Root = root
		_, err := l.config.Catalog.CreateVolume(ctx, volume, append([]catalog.Option{requireFloor}, options...)...)
		return err
	})
	if errors.Is(err, catalog.ErrExists) {
		return l.getIdenticalVolume(ctx, volume)
	}
	return l.registry.DescribeRecord(volume), err
}

// hasOtherSnapshot reports whether two clones with one Origin are of different snapshots that had the same name.
func hasOtherSnapshot(existing, requested catalog.Volume) bool {
	if getSourceInstant(requested).Snapshot == "" {
		return false
	}
	if existing.OriginTime == 0 {
		return requested.OriginTime > existing.CreatedAt
	}
	return requested.OriginTime != existing.OriginTime
}

// getIdenticalVolume returns the existing volume of requested.Name if the same request made it, or ErrExists.
func (l *Lifecycle) getIdenticalVolume(ctx context.Context, requested catalog.Volume) (Info, error) {
	existing, err := l.registry.getVolume(ctx, requested.Name)
	switch {
	case err != nil:
		return Info{}, err
	case isPurged(existing):
		return Info{}, fmt.Errorf("%w: deleted volume %q still has snapshots; delete them, or choose another name", ErrExists, existing.Name)
	case existing.DeletedAt != 0:
		return Info{}, fmt.Errorf("%w: deleted volume %q is still recoverable; undelete or purge it, or choose another name", ErrExists, existing.Name)
	case existing.Origin != requested.Origin || existing.Origin != "" && existing.Epoch != 0 || hasOtherSnapshot(existing, requested):
		return Info{}, fmt.Errorf("%w: volume %q already exists with other content; choose another name", ErrExists, existing.Name)
	case existing.SizeBytes != requested.SizeBytes || existing.Retention != requested.Retention || !maps.Equal(existing.Labels, requested.Labels):
		return Info{}, fmt.Errorf("%w: volume %q already exists with size %d, retention %s and %d labels; choose another name",
			ErrExists, existing.Name, existing.SizeBytes, existing.Retention, len(existing.Labels))
	case requested.WriteLimits != catalog.WriteLimits{} && existing.WriteLimits != requested.WriteLimits:
		return Info{}, fmt.Errorf("%w: volume %q already exists with other write limits; run `varve volume set-limits`", ErrExists, existing.Name)
	}
	return l.registry.DescribeRecord(existing), nil
}
