package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// Registry reads and describes the catalog records of volumes.
type Registry struct {
	config    *Config
	retention *retention.Clock
}

// DescribeRecord describes a volume record.
func (r *Registry) DescribeRecord(volume catalog.Volume) Info {
	info := Info{
		ID: volume.ID, Name: volume.Name, SizeBytes: volume.SizeBytes, SectorSize: volume.GetSectorSize(), Retention: volume.Retention, Labels: volume.Labels,
		Hold: volume.Hold, CreatedAt: volume.CreatedAt, EarliestTime: volume.EarliestTime, DeletedAt: volume.DeletedAt,
		Epoch: volume.Epoch, Hydrated: len(volume.Imports) == 0, WriteLimits: volume.WriteLimits, SourceInstant: getSourceInstant(volume),
		HasMoved: len(volume.FormerIDs) > 0, DetachCount: volume.DetachCount,
	}
	info.ExpiredTimes, info.LastExpiry, info.Usage = volume.ExpiredTimes, volume.LastExpiry, r.getUsage(volume)
	info.EarliestTime = max(info.EarliestTime, volume.FindExpiredTimes(volume.EarliestTime).To)
	if volume.Attachment != nil {
		info.AttachedNode, info.AttachmentID = volume.Attachment.Node, new(volume.Attachment.ID)
	}
	if count := len(volume.Segments); count > 0 && !volume.Segments[count-1].Closed {
		for _, member := range volume.Segments[count-1].Members {
			info.LogNodes = append(info.LogNodes, member.Node)
		}
	}
	return info
}

// Get describes a volume, deleted or not.
func (r *Registry) Get(ctx context.Context, name string) (Info, error) {
	volume, err := r.getVolume(ctx, name)
	return r.DescribeRecord(volume), err
}

// List describes the volumes, ordered by name.
func (r *Registry) List(ctx context.Context, request ListRequest) (infos []Info, err error) {
	var volumes []catalog.Volume
	if request.NamePrefix == "" {
		volumes, err = r.config.Catalog.ListVolumes(ctx)
	} else {
		volumes, err = r.config.Catalog.ListVolumesByPrefix(ctx, request.NamePrefix)
	}
	for _, volume := range volumes {
		if volume.DeletedAt == 0 || request.IncludeDeleted {
			infos = append(infos, r.DescribeRecord(volume))
		}
	}
	return infos, err
}

// getVolume returns the record of a volume, deleted or not.
func (r *Registry) getVolume(ctx context.Context, name string) (catalog.Volume, error) {
	if err := wrapInvalidArgument(id.ValidateName(name)); err != nil {
		return catalog.Volume{}, err
	}
	volume, err := r.config.Catalog.GetVolumeByName(ctx, name)
	if errors.Is(err, catalog.ErrNotFound) {
		return catalog.Volume{}, fmt.Errorf("volume %q %w; see `varve volume list`", name, ErrNotFound)
	}
	return volume, err
}

// updateVolume applies mutate to the record of a volume, deleted or not.
func (r *Registry) updateVolume(ctx context.Context, name string, mutate func(*catalog.Volume) error, options ...catalog.Option) (info Info, err error) {
	defer translateError(&err)
	volume, err := r.getVolume(ctx, name)
	if err != nil {
		return Info{}, err
	}
	volume, err = r.config.Catalog.UpdateVolume(ctx, volume, mutate, options...)
	return r.DescribeRecord(volume), err
}

func (r *Registry) getSnapshot(ctx context.Context, volume catalog.Volume, name string) (catalog.Snapshot, error) {
	var snapshot catalog.Snapshot
	existing, err := r.readResolvedSnapshots(ctx, func() (_ []catalog.Snapshot, err error) {
		snapshot, err = r.config.Catalog.GetSnapshot(ctx, volume.ID, name)
		return []catalog.Snapshot{snapshot}, err
	})
	if errors.Is(err, catalog.ErrNotFound) || err == nil && len(existing) == 0 {
		return catalog.Snapshot{}, fmt.Errorf("snapshot %q of volume %q %w; see `varve snapshot list`", name, volume.Name, ErrNotFound)
	}
	if snapshot.DeletedAt != 0 {
		return snapshot, fmt.Errorf("snapshot %q of volume %q %w: it is deleted; recover it with `varve snapshot undelete %s %s`",
			name, volume.Name, ErrNotFound, volume.Name, name)
	}
	return snapshot, err
}

// getVolumeForAttempt is getVolume for a change that the writer may commit, outside the attempt of ctx.
// It checks that attempt after the read, so a delayed one cannot select a later volume of the same name.
func (r *Registry) getVolumeForAttempt(ctx context.Context, name string) (catalog.Volume, error) {
	volume, err := r.getVolume(ctx, name)
	if err == nil && catalog.GetAttempt(ctx).Request != "" {
		_, err = r.config.Catalog.Transact(ctx)
	}
	return volume, err
}
