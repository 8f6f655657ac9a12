package migration

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// keepDepartedCopy stores, for a hydrating move with KeepsCopy, the volume at its cut-over as a deleted one with its
// snapshots. It must precede the release. The copy gets another name, because the volume may return.
func (s *Service) keepDepartedCopy(ctx context.Context, move registry.Move) error {
	if !move.KeepsCopy || move.Departed == nil {
		return nil
	}
	if _, err := s.Catalog.GetVolume(ctx, move.Volume); !errors.Is(err, catalog.ErrNotFound) {
		return err
	}
	now, err := clock.ReadConfirmed(ctx, s.Clock)
	if err != nil {
		return err
	}
	record := newRecoveredVolume(move, *move.Departed, now.Latest)
	record.DeletedAt = now.Latest
	err = s.createRecoveredVolume(ctx, record, s.Registry.RequireState(move.ID, registry.Hydrating))
	if _, getErr := s.Catalog.GetVolume(ctx, move.Volume); getErr == nil {
		return nil // A concurrent release may have created it.
	}
	return err
}
