package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// ErrDestroysInstant reports a snapshot whose instant cannot be restored from the history of its volume.
var ErrDestroysInstant = errors.New("deleting it destroys that instant; ask an administrator")

// DeleteSnapshot destroys a snapshot, if it exists. A hold or an unfinished restore protects snapshots too.
func (s *Snapshots) DeleteSnapshot(ctx context.Context, volumeName, name string) (err error) {
	defer translateError(&err)
	// The record of a purged volume is removed with its last snapshot.
	if purged, err := s.lifecycle.resumePurge(ctx, volumeName); err != nil || purged.ID != 0 {
		return err
	}
	volume, err := s.getSnapshotVolume(ctx, volumeName, name)
	if err != nil {
		return err
	}
	if err := s.removeSnapshot(ctx, volume, name, s.requireDeletionUnlocked(), s.plans.requireSnapshotOutsidePlans(ctx, volume, name)); !errors.Is(err, catalog.ErrNotFound) {
		return err
	}
	if isPurged(volume) {
		return s.lifecycle.removeUnusedRecord(ctx, volume)
	}
	return nil
}

func (s *Snapshots) requireDeletionUnlocked() catalog.Option {
	return requireUnlocked(s.retention, "delete a snapshot")
}

// DeleteRedundantSnapshot is DeleteSnapshot, but returns ErrDestroysInstant unless the snapshot's time remains restorable.
func (s *Snapshots) DeleteRedundantSnapshot(ctx context.Context, volumeName, name string) (err error) {
	defer translateError(&err)
	volume, err := s.getSnapshotVolume(ctx, volumeName, name)
	if err != nil {
		return err
	}
	clockState, err := s.retention.ReadState(ctx)
	if err != nil {
		return err
	}
	var current catalog.Volume
	readVolume := catalog.RequireVolume(volume, func(stored catalog.Volume) error {
		current = stored
		current.AmbiguousTimes = append(clockState.ListVolumeAmbiguities(stored), stored.AmbiguousTimes...)
		return nil
	})
	requireRestorable := catalog.RequireSnapshotState(catalog.Snapshot{Volume: volume.ID, Name: name}, func(snapshot catalog.Snapshot) error {
		if cmp.Or(checkInstant(current, snapshot.Time, snapshot.Time), checkOwnedAt(current, snapshot.Time)) != nil {
			return fmt.Errorf("the history of volume %q no longer has the time %s, so %w", volumeName, snapshot.Time, ErrDestroysInstant)
		}
		return nil
	})
	if err := s.removeSnapshot(ctx, volume, name, s.requireDeletionUnlocked(), readVolume, requireRestorable); !errors.Is(err, catalog.ErrNotFound) {
		return err
	}
	return nil
}

// SoftDeleteSnapshot makes a snapshot unusable, if it exists. It keeps its name and its
// blocks, and UndeleteSnapshot recovers it, until the volume's retention has elapsed.
func (s *Snapshots) SoftDeleteSnapshot(ctx context.Context, volumeName, name string) (err error) {
	defer translateError(&err)
	volume, err := s.getSnapshotVolume(ctx, volumeName, name)
	if err != nil {
		return err
	}
	now, err := clock.ReadConfirmed(ctx, s.config.Clock) // A stale reading would shorten the retention.
	if err != nil {
		return err
	}
	err = s.config.Catalog.UpdateSnapshot(ctx, volume.ID, name, func(snapshot *catalog.Snapshot) error {
		snapshot.DeletedAt = cmp.Or(snapshot.DeletedAt, now.Latest)
		return nil
	}, catalog.RequireVolume(volume, checkNotLeaving), catalog.RetireName(formatSnapshotPath(volumeName, name)))
	if errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	return err
}

// UndeleteSnapshot recovers a soft-deleted snapshot. It changes no other.
func (s *Snapshots) UndeleteSnapshot(ctx context.Context, volumeName, name string) (result Snapshot, err error) {
	defer translateError(&err)
	volume, err := s.getSnapshotVolume(ctx, volumeName, name)
	if err != nil {
		return Snapshot{}, err
	}
	err = s.config.Catalog.UpdateSnapshot(ctx, volume.ID, name, func(snapshot *catalog.Snapshot) error {
		snapshot.DeletedAt = 0
		return nil
	}, catalog.RequireVolume(volume, checkNotLeaving))
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return Snapshot{}, err
	}
	snapshot, err := s.registry.getSnapshot(ctx, volume, name)
	return newSnapshot(volumeName, snapshot), err
}

// getSnapshotVolume validates snapshotName, applies decideSnapshot to it, and returns the named volume.
func (s *Snapshots) getSnapshotVolume(ctx context.Context, volumeName, snapshotName string) (catalog.Volume, error) {
	if err := wrapInvalidArgument(id.ValidateName(snapshotName)); err != nil {
		return catalog.Volume{}, err
	}
	volume, err := s.registry.getVolume(ctx, volumeName)
	if err != nil {
		return volume, err
	}
	return volume, s.registry.decideSnapshotByName(ctx, volume.ID, snapshotName)
}

func (s *Snapshots) removeSnapshot(ctx context.Context, volume catalog.Volume, name string, options ...catalog.Option) error {
	options = append(options, s.retention.RequireNoHold(errClusterHeld),
		catalog.RequireVolume(volume, checkNotHeld), catalog.RequireVolume(volume, checkNotLeaving))
	if isPurged(volume) {
		options = append(options, catalog.RecordPurgeRequest(catalog.GetAttempt(ctx), volume))
	}
	if err := s.config.Catalog.RemoveSnapshot(ctx, volume.ID, name, options...); err != nil || !isPurged(volume) {
		return err
	}
	return s.lifecycle.removeUnusedRecord(ctx, volume)
}

// expireSnapshots destroys the soft-deleted snapshots of volumes whose retention, and any unlock delay, has elapsed since the deletion,
// the scheduled ones that have expired, and the staged ones of aborted groups.
func (s *Snapshots) expireSnapshots(ctx context.Context, volumes []catalog.Volume, state retention.State) error {
	if err := s.registry.finishAbandonedGroups(ctx); err != nil {
		return err
	}
	snapshots, err := s.registry.listSnapshots(ctx, 0)
	if err != nil {
		return err
	}
	byVolume := map[id.Volume][]catalog.Snapshot{}
	for _, snapshot := range snapshots {
		byVolume[snapshot.Volume] = append(byVolume[snapshot.Volume], snapshot)
	}
	return runForEach(volumes, func(volume catalog.Volume) error {
		expired := selectExpiredSnapshots(volume, byVolume[volume.ID], state.GetHorizon)
		for _, snapshot := range byVolume[volume.ID] {
			if snapshot.DeletedAt != 0 && snapshot.DeletedAt < min(state.GetVolumeHorizon(volume), state.GetLockHorizon()) {
				expired = append(expired, snapshot)
			}
		}
		for _, snapshot := range expired {
			if err := s.expireSnapshot(ctx, volume, snapshot); err != nil {
				return fmt.Errorf("snapshot %q of volume %q: %w", snapshot.Name, volume.Name, err)
			}
		}
		return nil
	})
}

// expireSnapshot leaves a snapshot or volume that a command changed in the meantime to the next pass.
func (s *Snapshots) expireSnapshot(ctx context.Context, volume catalog.Volume, snapshot catalog.Snapshot) error {
	checkUnchanged := func(isUnchanged bool) error {
		if !isUnchanged {
			return ErrPreconditionFailed
		}
		return nil
	}
	err := s.removeSnapshot(ctx, volume, snapshot.Name,
		s.retention.RequireState(func(state retention.State) error {
			return checkUnchanged(snapshot.DeletedAt == 0 || snapshot.DeletedAt < state.GetLockHorizon())
		}),
		catalog.RequireSnapshotState(snapshot, func(current catalog.Snapshot) error {
			return checkUnchanged(current.DeletedAt == snapshot.DeletedAt && current.Time == snapshot.Time && (current.Expiry == nil) == (snapshot.Expiry == nil))
		}),
		s.plans.requireSnapshotOutsidePlans(ctx, volume, snapshot.Name),
		catalog.RequireVolume(volume, func(current catalog.Volume) error {
			return checkUnchanged(current.Retention == volume.Retention && current.Leaving == 0)
		}))
	translateError(&err)
	if errors.Is(err, ErrHeld) || errors.Is(err, ErrRestoreUnfinished) || errors.Is(err, ErrPreconditionFailed) {
		return nil
	}
	return err
}
