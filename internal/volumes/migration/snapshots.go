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

// handleSnapshots returns one page of the snapshots of a sealed volume, which no longer change.
func (s *Service) handleSnapshots(ctx context.Context, peer string, request snapshotsRequest) ([]catalog.Snapshot, error) {
	move, err := s.getPeerMove(ctx, peer, request.Move, registry.Outgoing)
	if err != nil {
		return nil, err
	}
	if move.State == registry.Releasing || move.State == registry.Completed {
		return nil, nil // The destination has stored them all, and its catalog was restored since.
	}
	if move.Root.IsZero() || !move.State.NeedsSource() {
		return nil, fmt.Errorf("%w: move %s is %s", ErrWrongState, move.ID, move.State)
	}
	snapshots, err := s.Catalog.ListSnapshots(ctx, move.Volume)
	snapshots = snapshots[min(request.Offset, uint(len(snapshots))):]
	return snapshots[:min(snapshotsPerPage, len(snapshots))], err
}

// listSourceSnapshots also returns those that were deleted here since, because a clone may still need their blocks.
func (s *Service) listSourceSnapshots(ctx context.Context, move registry.Move) (snapshots []catalog.Snapshot, err error) {
	for {
		page, err := callPeer[[]catalog.Snapshot](ctx, s, move.Peer, snapshotsMethod, snapshotsRequest{Move: move.ID, Offset: uint(len(snapshots))})
		if snapshots = append(snapshots, page...); err != nil || len(page) < snapshotsPerPage {
			return snapshots, err
		}
	}
}

// stageSnapshots stores the snapshots under the ID of a volume that does not exist yet, so that they appear together with it.
func (s *Service) stageSnapshots(ctx context.Context, move registry.Move, snapshots []catalog.Snapshot) error {
	return s.storeSnapshots(ctx, move.Volume, snapshots, []id.Move{move.ID}, s.Registry.RequireState(move.ID, registry.Warming))
}

// storeSnapshots stores snapshots for another volume, in several transactions that each run condition.
func (s *Service) storeSnapshots(ctx context.Context, volumeID id.Volume, snapshots []catalog.Snapshot, imports []id.Move, condition catalog.Option) error {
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
func (s *Service) removeStagedSnapshots(ctx context.Context, move registry.Move) error {
	if err := s.Catalog.ReleaseBackupImport(ctx, move.ID); err != nil {
		return err
	}
	if err := s.removeSnapshots(ctx, move.Volume); err != nil {
		return err
	}
	return s.Catalog.ReleaseBackupImport(ctx, move.ID)
}

// removeOrphanedSnapshots keeps the snapshots of a volume that a catalog restore has brought back.
func (s *Service) removeOrphanedSnapshots(ctx context.Context, volumeID id.Volume) error {
	if _, err := s.Catalog.GetVolume(ctx, volumeID); !errors.Is(err, catalog.ErrNotFound) {
		return err
	}
	return s.removeSnapshots(ctx, volumeID)
}

func (s *Service) removeSnapshots(ctx context.Context, volumeID id.Volume, conditions ...catalog.Option) error {
	snapshots, err := s.Catalog.ListSnapshots(ctx, volumeID)
	if err != nil {
		return err
	}
	return runConcurrently(snapshots, func(snapshot catalog.Snapshot) error {
		return s.Catalog.RemoveSnapshot(ctx, volumeID, snapshot.Name, conditions...)
	})
}
