package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// Snapshots creates, lists, deletes and expires snapshots.
type Snapshots struct {
	config    *Config
	destage   *destage.Service
	retention *retention.Clock
	registry  *Registry
	plans     *RestorePlans
	pins      *pinner
	lifecycle *Lifecycle
}

// CreateSnapshot names an instant and keeps it beyond the retention. A snapshot has its
// own root and record, so their number does not affect the volume. If the snapshot exists
// and at is its instant, CreateSnapshot returns the existing one. For the present, checkCopyCurrent decides.
func (s *Snapshots) CreateSnapshot(ctx context.Context, volumeName, name string, at Instant, options ...catalog.Option) (Snapshot, error) {
	return s.createSnapshot(ctx, catalog.Snapshot{Name: name}, volumeName, at, options...)
}

// createSnapshot takes Name, Group, Origin and Expiry from template. With a Group, it only stages the snapshot.
func (s *Snapshots) createSnapshot(ctx context.Context, template catalog.Snapshot, volumeName string, at Instant, options ...catalog.Option) (result Snapshot, err error) {
	name := template.Name
	if err := wrapInvalidArgument(id.ValidateName(name)); err != nil {
		return Snapshot{}, err
	}
	err = s.pins.useView(ctx, volumeName, at, catalog.PinSnapshot, func(source pinnedState, view *timeindex.View) error {
		snapshot := catalog.Snapshot{Volume: source.volume.ID, Name: name, Time: source.time, SizeBytes: view.SizeBytes(), Imports: source.pin.Imports}
		snapshot.RequestedAge, snapshot.RequestHash = at.Age, catalog.GetAttempt(ctx).HashRequest()
		snapshot.Group, snapshot.Origin, snapshot.Expiry = template.Group, template.Origin, template.Expiry
		change := timeindex.Change{Time: source.time, RestoreTo: view}
		err := s.destage.CreateRoot(ctx, snapshot.Imports, change, func(root block.Hash, requireFloor catalog.Option) error {
			snapshot.Root = root
			requireMutable := catalog.RequireVolume(source.volume, func(volume catalog.Volume) error { return checkMutable(volume, Precondition{}) })
			return s.storeSnapshot(ctx, snapshot, append([]catalog.Option{requireFloor, requireMutable, catalog.RequirePin(source.pin.ID)}, options...)...)
		})
		if errors.Is(err, catalog.ErrExists) {
			snapshot, err = s.registry.getSnapshot(ctx, source.volume, name)
			if snapshot.DeletedAt != 0 {
				return fmt.Errorf("%w: deleted snapshot %q of volume %q keeps its name for the retention; undelete it, or choose another name", ErrExists, name, volumeName)
			}
			if err == nil && at != (Instant{}) && snapshot.Time != source.time {
				return fmt.Errorf("%w: snapshot %q of volume %q already exists at %s; delete it, or choose another name", ErrExists, name, volumeName, snapshot.Time)
			}
			if err == nil && at == (Instant{}) {
				existing := existingCopy{volume: volumeName, snapshot: name, time: snapshot.Time, requestHash: snapshot.RequestHash}
				err = s.pins.checkCopyCurrent(ctx, existing, source, view, view.SizeBytes())
			}
		}
		result = newSnapshot(volumeName, snapshot)
		return err
	})
	// The instant of a repeated request may have expired since. After a clock step, a snapshot
	// of the present can have an ambiguous or future time, and need not be the state of that instant.
	if errors.Is(err, ErrTimeOutOfRange) && s.hasInstantExpired(ctx, volumeName, at.Time) {
		snapshots, _ := s.ListSnapshots(ctx, volumeName) // err is reported instead.
		for _, existing := range snapshots {
			if existing.Name == name && existing.Time == at.Time && existing.DeletedAt == 0 {
				return existing, nil
			}
		}
	}
	return result, err
}

// storeSnapshot returns catalog.ErrExists only for a snapshot that is not staged. It aborts an undecided group that has the name.
func (s *Snapshots) storeSnapshot(ctx context.Context, snapshot catalog.Snapshot, options ...catalog.Option) error {
	for {
		existsErr := s.config.Catalog.CreateSnapshot(ctx, snapshot, options...)
		if !errors.Is(existsErr, catalog.ErrExists) {
			return existsErr
		}
		existing, err := s.config.Catalog.GetSnapshot(ctx, snapshot.Volume, snapshot.Name)
		switch {
		case errors.Is(err, catalog.ErrNotFound):
		case err != nil || !existing.IsStaged():
			return cmp.Or(err, existsErr)
		default:
			if err := s.registry.decideSnapshot(ctx, existing); err != nil {
				return err
			}
		}
	}
}

func (s *Snapshots) hasInstantExpired(ctx context.Context, volumeName string, instant clock.Timestamp) bool {
	volume, err := s.registry.getVolume(ctx, volumeName)
	return err == nil && (instant < volume.EarliestTime || !volume.FindExpiredTimes(instant).IsZero())
}

// ListSnapshots returns the snapshots of a volume, or of all volumes if volumeName is
// empty, ordered by volume and time. It includes those that are soft-deleted.
func (s *Snapshots) ListSnapshots(ctx context.Context, volumeName string) ([]Snapshot, error) {
	var (
		selected catalog.Volume
		volumes  []catalog.Volume
		err      error
	)
	if volumeName == "" {
		volumes, err = s.config.Catalog.ListVolumes(ctx)
	} else {
		selected, err = s.registry.getVolume(ctx, volumeName)
		volumes = []catalog.Volume{selected}
	}
	if err != nil {
		return nil, err
	}
	names := map[id.Volume]string{}
	for _, volume := range volumes {
		names[volume.ID] = volume.Name
	}
	records, err := s.registry.listSnapshots(ctx, selected.ID)
	var snapshots []Snapshot
	for _, record := range records {
		if name, isListed := names[record.Volume]; isListed {
			snapshots = append(snapshots, newSnapshot(name, record))
		}
	}
	slices.SortFunc(snapshots, func(a, b Snapshot) int {
		return cmp.Or(cmp.Compare(a.Volume, b.Volume), cmp.Compare(a.Time, b.Time), cmp.Compare(a.Name, b.Name))
	})
	return snapshots, err
}

func newSnapshot(volumeName string, record catalog.Snapshot) Snapshot {
	return Snapshot{
		Volume: volumeName, Name: record.Name, Time: record.Time, SizeBytes: record.SizeBytes,
		Origin: record.Origin, RequestedAge: record.RequestedAge, DeletedAt: record.DeletedAt,
	}
}
