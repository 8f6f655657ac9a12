package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/catalog"
)

// Delete makes a volume unusable, if it is not deleted yet. It keeps its name and its
// whole history, and Undelete recovers it, until its retention has elapsed.
func (m *Manager) Delete(ctx context.Context, request DeleteRequest) error {
	volume, err := m.getVolume(ctx, request.Name)
	if err != nil {
		return err
	}
	if volume.DeletedAt != 0 {
		return errors.Join(m.removeEndedViews(ctx, volume), m.resumeFence(ctx, volume))
	}
	_, err = m.Fence(ctx, volume, func(volume *catalog.Volume) error {
		if volume.DeletedAt != 0 {
			return nil
		}
		err := checkTakeover(*volume, request.Precondition, request.Force)
		volume.DeletedAt = m.config.Clock.ReadInterval().Latest
		return err
	})
	return ignoreFullPool(err)
}

// Undelete recovers a deleted volume. It does nothing if the volume is not deleted.
func (m *Manager) Undelete(ctx context.Context, name string) (Info, error) {
	return m.updateVolume(ctx, name, func(volume *catalog.Volume) error {
		if isPurged(*volume) {
			return checkNotDeleted(*volume)
		}
		volume.DeletedAt = 0
		return nil
	})
}

// Purge destroys a deleted volume without waiting for its retention, and returns what still keeps
// its data. Its snapshots remain, and the name is free once it has none.
func (m *Manager) Purge(ctx context.Context, name string) (_ []Retainer, err error) {
	defer translateError(&err)
	volume, err := m.getVolume(ctx, name)
	if err != nil {
		return nil, err
	}
	if volume.DeletedAt == 0 {
		return nil, fmt.Errorf("%w: volume %q is not deleted; run `varve volume delete %s` first", ErrInvalidArgument, name, name)
	}
	if err := m.purgeVolume(ctx, volume); err != nil {
		return nil, err
	}
	if err := m.releaseMappedBlocks(ctx, volume.ID); err != nil {
		return nil, err
	}
	return m.listRetainers(ctx, volume)
}

// isPurged reports whether the record of a volume remains only for its snapshots.
func isPurged(volume catalog.Volume) bool { return volume.DeletedAt != 0 && volume.Root.IsZero() }

func (m *Manager) purgeVolume(ctx context.Context, volume catalog.Volume) error {
	if isPurged(volume) {
		return m.removeUnusedRecord(ctx, volume)
	}
	purged, err := m.config.Catalog.UpdateVolume(ctx, volume, func(current *catalog.Volume) error {
		if current.DeletedAt != volume.DeletedAt {
			return fmt.Errorf("%w: volume %q was undeleted", ErrPreconditionFailed, volume.Name)
		}
		// The new epoch stops a node that is still destaging the log.
		current.Epoch++
		current.Root, current.Segments, current.GCHold, current.Imports = block.Hash{}, nil, nil, nil
		return checkNotHeld(*current)
	}, m.retention.RequireNoHold(errClusterHeld), catalog.RequestErasure(volume.ID), catalog.RetireName(volume.Name))
	if errors.Is(err, catalog.ErrNotFound) {
		return nil // Another purge has finished.
	}
	if err != nil {
		return err
	}
	return m.removeUnusedRecord(ctx, purged)
}

// removeUnusedRecord ends the views of a purged volume, and frees its name if it has no snapshots.
func (m *Manager) removeUnusedRecord(ctx context.Context, volume catalog.Volume) error {
	if err := m.removeViews(ctx, volume.ID, 0); err != nil {
		return err
	}
	snapshots, err := m.config.Catalog.ListSnapshots(ctx, volume.ID)
	if err != nil || len(snapshots) > 0 {
		return err
	}
	if err := m.config.Catalog.RemoveVolume(ctx, volume); !errors.Is(err, catalog.ErrConflict) {
		return err
	}
	// No change of the record undoes a purge.
	switch volume, err = m.config.Catalog.GetVolume(ctx, volume.ID); {
	case errors.Is(err, catalog.ErrNotFound):
		return nil
	case err != nil:
		return err
	}
	return m.removeUnusedRecord(ctx, volume)
}
