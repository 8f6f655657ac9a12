package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// maxRecoveredPrefixLength leaves room in a name for the ID of a move.
const maxRecoveredPrefixLength = 200

// keepDepartedCopy stores, for a hydrating move with KeepsCopy, the volume at its cut-over as a deleted one with its
// snapshots. It must precede the release. The copy gets another name, because the volume may return.
func (s *source) keepDepartedCopy(ctx context.Context, move registry.Move) error {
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

// recoverDepartedVolume aborts a hydrating move whose destination has lost the volume. The state at the
// cut-over may be the only copy left. It gets another name, because the volume may have moved on.
func (s *source) recoverDepartedVolume(ctx context.Context, move registry.Move, reason string) error {
	abortMove := s.abortHydration(move.ID, reason)
	move.IsIncomplete = true
	now, err := clock.ReadConfirmed(ctx, s.Clock)
	if err := cmp.Or(err, s.Handovers.SaveOutcome(ctx, move, handover.StageReleased)); err != nil {
		return err
	}
	// A restore by an earlier release may have created the record.
	if _, err = s.Catalog.GetVolume(ctx, move.Volume); errors.Is(err, catalog.ErrNotFound) && move.Departed != nil {
		err = s.createRecoveredVolume(ctx, newRecoveredVolume(move, *move.Departed, now.Latest), abortMove)
	} else if err == nil || errors.Is(err, catalog.ErrNotFound) {
		_, err = s.Catalog.Transact(ctx, abortMove)
	}
	return ignoreUnchanged(err)
}

// newRecoveredVolume returns the record of a volume in its state at the cut-over of move, whose later writes until lossTime are lost.
func newRecoveredVolume(move registry.Move, sealed catalog.Volume, lossTime clock.Timestamp) catalog.Volume {
	record := newDetachedCopy(sealed, move.Volume, formatRecoveredName(move.Name, move.ID))
	record.StartLineage()
	record.MarkLostWrites(lossTime)
	return record
}

func formatRecoveredName(name string, moveID id.Move) string {
	return fmt.Sprintf("%.*s-%s", maxRecoveredPrefixLength, name, moveID)
}

// createRecoveredVolume stores record without the imports whose hydration has completed since its departure.
func (s *source) createRecoveredVolume(ctx context.Context, record catalog.Volume, steps ...catalog.Option) error {
	departedImports := record.Imports
	record.Imports = nil
	for _, moveID := range departedImports {
		earlier, err := s.Registry.GetMove(ctx, moveID)
		if err != nil && !errors.Is(err, registry.ErrUnknownMove) {
			return err
		}
		switch earlier.State {
		case registry.Hydrating:
			record.Imports, steps = append(record.Imports, moveID), append(steps, s.Registry.RequireState(moveID, registry.Hydrating))
		case registry.Aborted:
			record.Imports = append(record.Imports, moveID)
		}
	}
	_, err := s.Catalog.CreateVolume(ctx, record, steps...)
	if errors.Is(err, catalog.ErrExists) { // Another volume may have the name. Nobody can predict the new lineage.
		record.Name = formatRecoveredName(record.Name, id.Move(record.Lineage))
		_, err = s.Catalog.CreateVolume(ctx, record, steps...)
	}
	return err
}
