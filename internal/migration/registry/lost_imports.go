package registry

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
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
