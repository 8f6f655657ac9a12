package migration

import (
	"context"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/migration/registry"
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
func (s *Service) stageSnapshots(ctx context.Context, move registry.Move) error {
	snapshots, err := s.listSourceSnapshots(ctx, move)
	if err != nil {
		return err
	}
	_, err = mapConcurrently(slices.Collect(slices.Chunk(snapshots, snapshotsPerTransaction)), func(batch []catalog.Snapshot) (id.Revision, error) {
		steps := []catalog.Option{s.Registry.RequireState(move.ID, registry.Warming)}
		for _, snapshot := range batch {
			if err := id.ValidateName(snapshot.Name); err != nil {
				return 0, fmt.Errorf("%w: %w", ErrRefused, err)
			}
			snapshot.Volume, snapshot.Imports = move.Volume, []id.Move{move.ID}
			steps = append(steps, catalog.SetSnapshot(snapshot))
		}
		return s.Catalog.Transact(ctx, steps...)
	})
	return err
}

func (s *Service) removeSnapshots(ctx context.Context, volumeID id.Volume) error {
	snapshots, err := s.Catalog.ListSnapshots(ctx, volumeID)
	if err != nil {
		return err
	}
	_, err = mapConcurrently(snapshots, func(snapshot catalog.Snapshot) (struct{}, error) {
		return struct{}{}, s.Catalog.RemoveSnapshot(ctx, volumeID, snapshot.Name)
	})
	return err
}
