package registry

import (
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// LostImport is an incoming move that a restore could not repeat completely. Field names are part of the stored format.
type LostImport struct {
	Name        string
	RestoreTime clock.Timestamp
	// CreatedAt is that of the volume, or zero if it is unknown.
	CreatedAt clock.Timestamp `cbor:",omitempty"`
	// CutOverTime is the time of the state that was handed over. Earlier releases store none.
	CutOverTime clock.Timestamp `cbor:",omitempty"`
	// Source is the peer of the move. Earlier releases store none.
	Source string `cbor:",omitempty"`
}

// SetLostImport is a transaction step that records that a restore lacks all or part of what a move has handed over.
func (r *Registry) SetLostImport(moveID id.Move, lost LostImport) catalog.Option {
	return r.lostImports.PutRecord(moveID.String(), lost)
}

// DeleteLostImport is a transaction step that reverts SetLostImport.
func (r *Registry) DeleteLostImport(moveID id.Move) catalog.Option {
	return r.lostImports.DeleteRecord(moveID.String())
}

// GroupLostImportsByName returns the losses of all restores, by volume name.
func (r *Registry) GroupLostImportsByName(ctx context.Context) (map[string][]LostImport, error) {
	records, err := r.lostImports.List(ctx, "")
	groups := map[string][]LostImport{}
	for _, record := range records {
		groups[record.Value.Name] = append(groups[record.Value.Name], record.Value)
	}
	return groups, err
}

// IsImportLost reports whether SetLostImport has recorded a loss of the move for restore.
func (r *Registry) IsImportLost(ctx context.Context, restore catalog.Restore, moveID id.Move) (bool, error) {
	record, err := r.lostImports.Get(ctx, moveID.String())
	if errors.Is(err, catalog.ErrNotFound) {
		return false, nil
	}
	return record.Value.RestoreTime == restore.Time, err
}

// ListLostImports returns the sorted names of the volumes that SetLostImport has recorded for restore.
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
