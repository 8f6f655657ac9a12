package migration

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// checkCanKeepCopy refuses PrepareRequest.KeepsCopy while a node might drop it from the record of the move.
func (s *Service) checkCanKeepCopy(ctx context.Context) error {
	clusterVersion, err := s.Catalog.GetClusterVersion(ctx)
	if err == nil && clusterVersion < version.Cluster3 {
		return fmt.Errorf("%w: a move with the credential of a pairing needs cluster version 3; use a credential of cluster %q itself", ErrWrongState, s.Cluster)
	}
	return err
}

// keepDepartedCopy stores, for a hydrating move with KeepsCopy, the volume at its cut-over as a deleted one with its
// snapshots. It must precede the release. The copy gets another name, because the volume may return.
func (s *Service) keepDepartedCopy(ctx context.Context, move registry.Move) error {
	if !move.KeepsCopy || move.Departed == nil {
		return nil
	}
	if _, err := s.Catalog.GetVolume(ctx, move.Volume); !errors.Is(err, catalog.ErrNotFound) {
		return err
	}
	now := s.Clock.ReadInterval().Latest
	record := newRecoveredVolume(move, *move.Departed, now)
	record.DeletedAt = now
	err := s.createRecoveredVolume(ctx, record, s.Registry.RequireState(move.ID, registry.Hydrating))
	if _, getErr := s.Catalog.GetVolume(ctx, move.Volume); getErr == nil {
		return nil // A concurrent release may have created it.
	}
	return err
}
