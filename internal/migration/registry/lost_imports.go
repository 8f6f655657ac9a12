package registry

import (
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
)

// lostImport is an incoming move that a restore could not repeat completely. Field names are part of the stored format.
type lostImport struct {
	Name        string
	RestoreTime clock.Timestamp
}

// SetImportLost is a transaction step that records whether restore lacks all or part of what move has handed over.
func (r *Registry) SetImportLost(restore catalog.Restore, move Move, isLost bool) catalog.Option {
	if !isLost {
		return r.lostImports.DeleteRecord(move.ID.String())
	}
	return r.lostImports.PutRecord(move.ID.String(), lostImport{Name: move.Name, RestoreTime: restore.Time})
}

// IsImportLost reports whether SetImportLost has recorded a loss of the move for restore.
func (r *Registry) IsImportLost(ctx context.Context, restore catalog.Restore, moveID id.Move) (bool, error) {
	record, err := r.lostImports.Get(ctx, moveID.String())
	if errors.Is(err, catalog.ErrNotFound) {
		return false, nil
	}
	return record.Value.RestoreTime == restore.Time, err
}

// ListLostImports returns the sorted names of the volumes that SetImportLost has recorded for restore.
func (r *Registry) ListLostImports(ctx context.Context, restore catalog.Restore) (names []string, _ error) {
	records, err := r.lostImports.List(ctx, "")
	for _, record := range records {
		if record.Value.RestoreTime == restore.Time {
			names = append(names, record.Value.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
