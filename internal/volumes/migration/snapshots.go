package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	snapshotsPerPage        = 8192
	snapshotsPerTransaction = 256
)

// stageSnapshots stores the snapshots under the ID of a volume that does not exist yet, so that they appear together with it.
func (s *core) stageSnapshots(ctx context.Context, move registry.Move, snapshots []catalog.Snapshot) error {
	return s.storeSnapshots(ctx, move.Volume, snapshots, []id.Move{move.ID}, s.Registry.RequireState(move.ID, registry.Warming))
}

// storeSnapshots stores snapshots for another volume, in several transactions that each run condition.
func (s *core) storeSnapshots(ctx context.Context, volumeID id.Volume, snapshots []catalog.Snapshot, imports []id.Move, condition catalog.Option) error {
	_, err := mapConcurrently(slices.Collect(slices.Chunk(snapshots, snapshotsPerTransaction)), func(batch []catalog.Snapshot) (id.Revision, error) {
		steps := []catalog.Option{condition}
		for _, snapshot := range batch {
			if err := id.ValidateName(snapshot.Name); err != nil {
				return 0, fmt.Errorf("%w: %w", ErrRefused, err)
			}
			snapshot.Volume, snapshot.Imports = volumeID, imports
			steps = append(steps, catalog.SetSnapshot(snapshot))
		}
		return s.Catalog.Transact(ctx, steps...)
	})
	return err
}

// removeStagedSnapshots also removes them from the backups: first while they exist, so that
// an interrupted call is repeated, and then from a backup that has copied them in between.
func (s *core) removeStagedSnapshots(ctx context.Context, move registry.Move) error {
	if err := s.Catalog.ReleaseBackupImport(ctx, move.ID); err != nil {
		return err
	}
	if err := s.removeSnapshots(ctx, move.Volume); err != nil {
		return err
	}
	return s.Catalog.ReleaseBackupImport(ctx, move.ID)
}

// removeOrphanedSnapshots keeps the snapshots of a volume that a catalog restore has brought back.
func (s *core) removeOrphanedSnapshots(ctx context.Context, volumeID id.Volume) error {
	if _, err := s.Catalog.GetVolume(ctx, volumeID); !errors.Is(err, catalog.ErrNotFound) {
		return err
	}
	return s.removeSnapshots(ctx, volumeID)
}

func (s *core) removeSnapshots(ctx context.Context, volumeID id.Volume, conditions ...catalog.Option) error {
	snapshots, err := s.Catalog.ListSnapshots(ctx, volumeID)
	if err != nil {
		return err
	}
	return runConcurrently(snapshots, func(snapshot catalog.Snapshot) error {
		return s.Catalog.RemoveSnapshot(ctx, volumeID, snapshot.Name, conditions...)
	})
}
