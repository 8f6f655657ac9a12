package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// Delete makes a volume unusable, if it is not deleted yet. It keeps its name and its
// whole history, and Undelete recovers it, until its retention has elapsed.
func (l *Lifecycle) Delete(ctx context.Context, request DeleteRequest) error {
	volume, err := l.registry.getVolume(ctx, request.Name)
	if err != nil {
		return err
	}
	if volume.DeletedAt != 0 {
		return errors.Join(l.views.removeEndedViews(ctx, volume), l.fencer.resumeFence(ctx, volume))
	}
	now, err := clock.ReadConfirmed(ctx, l.config.Clock) // A stale reading would shorten the retention.
	if err != nil {
		return err
	}
	_, err = l.fencer.Fence(ctx, volume, func(volume *catalog.Volume) error {
		if volume.DeletedAt != 0 {
			return nil
		}
		err := checkTakeover(*volume, request.Precondition, request.Force)
		volume.DeletedAt = now.Latest
		return err
	})
	return ignoreFullPool(err)
}

// Undelete recovers a deleted volume. It does nothing if the volume is not deleted.
func (l *Lifecycle) Undelete(ctx context.Context, name string) (Info, error) {
	return l.registry.updateVolume(ctx, name, func(volume *catalog.Volume) error {
		if isPurged(*volume) {
			return checkNotDeleted(*volume)
		}
		volume.DeletedAt = 0
		return nil
	})
}

// Purge destroys a deleted volume without waiting for its retention, and returns what still keeps
// its data. Its snapshots remain, and the name is free once it has none. A repeated attempt finishes the purge of an earlier one.
func (l *Lifecycle) Purge(ctx context.Context, name string) (_ []Retainer, err error) {
	defer translateError(&err)
	volume, err := l.resumePurge(ctx, name)
	if err == nil && volume.ID == 0 {
		volume, err = l.purgeByName(ctx, name)
	}
	if err != nil {
		return nil, err
	}
	if err := l.pins.releaseMappedBlocks(ctx, volume.ID); err != nil {
		return nil, err
	}
	return l.listRetainers(ctx, volume)
}

// purgeByName returns the record from before the purge.
func (l *Lifecycle) purgeByName(ctx context.Context, name string) (catalog.Volume, error) {
	volume, err := l.registry.getVolume(ctx, name)
	if err != nil {
		return volume, err
	}
	if volume.DeletedAt == 0 {
		return volume, fmt.Errorf("%w: volume %q is not deleted; run `varve volume delete %s` first", ErrInvalidArgument, name, name)
	}
	recordRequest := catalog.RecordPurgeRequest(catalog.GetAttempt(ctx), volume)
	if isPurged(volume) {
		if _, err := l.config.Catalog.Transact(ctx, recordRequest); err != nil {
			return volume, err
		}
	}
	return volume, l.purgeVolume(ctx, volume, requireUnlocked(l.retention, "purge a volume"), recordRequest)
}

// resumePurge returns the result of Catalog.FindPurgedVolume for the attempt of ctx, and applies removeUnusedRecord to that volume.
func (l *Lifecycle) resumePurge(ctx context.Context, name string) (catalog.Volume, error) {
	purged, err := l.config.Catalog.FindPurgedVolume(ctx, catalog.GetAttempt(ctx), name)
	if err != nil || purged.ID == 0 {
		return purged, err
	}
	current, err := l.config.Catalog.GetVolume(ctx, purged.ID)
	switch {
	case errors.Is(err, catalog.ErrNotFound):
		return purged, nil
	case err != nil || !isPurged(current):
		return catalog.Volume{}, err
	}
	return purged, l.removeUnusedRecord(ctx, current)
}

// isPurged reports whether the record of a volume remains only for its snapshots.
func isPurged(volume catalog.Volume) bool { return volume.DeletedAt != 0 && volume.Root.IsZero() }

// purgeVolume runs options in the transaction that drops the history, unless volume is purged already.
func (l *Lifecycle) purgeVolume(ctx context.Context, volume catalog.Volume, options ...catalog.Option) error {
	if isPurged(volume) {
		return l.removeUnusedRecord(ctx, volume)
	}
	options = append(options, l.retention.RequireNoHold(errClusterHeld), catalog.RequestErasure(volume.ID), catalog.RetireName(volume.Name))
	purged, err := l.config.Catalog.UpdateVolume(ctx, volume, func(current *catalog.Volume) error {
		if current.DeletedAt != volume.DeletedAt {
			return fmt.Errorf("%w: volume %q was undeleted", ErrPreconditionFailed, volume.Name)
		}
		// The new epoch stops a node that is still destaging the log.
		current.Epoch++
		current.Root, current.Segments, current.GCHold, current.Imports = block.Hash{}, nil, nil, nil
		return checkNotHeld(*current)
	}, options...)
	if errors.Is(err, catalog.ErrNotFound) {
		return nil // Another purge has finished.
	}
	if err != nil {
		return err
	}
	return l.removeUnusedRecord(ctx, purged)
}

// removeUnusedRecord ends the views of a purged volume, and frees its name if it has no snapshots.
func (l *Lifecycle) removeUnusedRecord(ctx context.Context, volume catalog.Volume) error {
	if err := l.views.removeViews(ctx, volume.ID, 0); err != nil {
		return err
	}
	if err := l.registry.decideSnapshots(ctx, volume.ID); err != nil {
		return err
	}
	snapshots, err := l.config.Catalog.ListSnapshots(ctx, volume.ID)
	if err != nil || len(snapshots) > 0 {
		return err
	}
	if err := l.transferAncestors(ctx, volume); err != nil {
		return err
	}
	if err := l.config.Catalog.RemoveVolume(ctx, volume); !errors.Is(err, catalog.ErrConflict) {
		return err
	}
	// No change of the record undoes a purge.
	switch volume, err = l.config.Catalog.GetVolume(ctx, volume.ID); {
	case errors.Is(err, catalog.ErrNotFound):
		return nil
	case err != nil:
		return err
	}
	return l.removeUnusedRecord(ctx, volume)
}
