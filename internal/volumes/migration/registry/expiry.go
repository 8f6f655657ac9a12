package registry

import (
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const outcomesPerTransaction = 100

// DeleteOutcomes deletes closed moves with peer and their manifests. Each transaction raises the peer's expiry count.
func (r *Registry) DeleteOutcomes(ctx context.Context, peer string, moveIDs []id.Move) error {
	for batch := range slices.Chunk(moveIDs, outcomesPerTransaction) {
		_, err := r.expiryCounts.Update(ctx, peer, func(count *uint64, _ bool) error {
			*count++
			return nil
		}, func(tx *catalog.Transaction) error { return r.removeOutcomes(tx, peer, batch) })
		if err != nil {
			return err
		}
	}
	return r.deleteManifestPages(ctx, moveIDs)
}

func (r *Registry) removeOutcomes(tx *catalog.Transaction, peer string, moveIDs []id.Move) error {
	var refused []id.Move
	for _, moveID := range moveIDs {
		record, _, err := r.closed.Read(tx, moveID.String())
		if err := errors.Join(err, r.closed.Remove(tx, moveID.String()), r.manifests.Remove(tx, moveID.String())); err != nil {
			return err
		}
		if record.Value.Direction == Incoming && record.Value.State == Aborted {
			refused = append(refused, moveID)
		}
	}
	return r.subtractRefusals(tx, peer, refused)
}

// SelectUnknownMoves returns those of moveIDs that have no record.
func (r *Registry) SelectUnknownMoves(ctx context.Context, moveIDs []id.Move) ([]id.Move, error) {
	if len(moveIDs) == 1 {
		if _, err := r.GetCachedMove(ctx, moveIDs[0]); !errors.Is(err, ErrUnknownMove) {
			return nil, err
		}
		return moveIDs, nil
	}
	moves, err := r.ListMoves(ctx, true)
	if err != nil {
		return nil, err
	}
	isKnown := map[id.Move]bool{}
	for _, move := range moves {
		isKnown[move.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(moveIDs), func(moveID id.Move) bool { return isKnown[moveID] }), nil
}

// GetExpiryCount returns the number of transactions that have deleted moves with peer.
func (r *Registry) GetExpiryCount(ctx context.Context, peer string) (uint64, error) {
	record, err := r.expiryCounts.Get(ctx, peer)
	if errors.Is(err, catalog.ErrNotFound) {
		err = nil
	}
	return record.Value, err
}

// RequireExpiryCount fails a transaction with catalog.ErrConflict unless the expiry count of peer is expected.
func (r *Registry) RequireExpiryCount(peer string, expected uint64) catalog.Option {
	return func(tx *catalog.Transaction) error {
		record, _, err := r.expiryCounts.Read(tx, peer)
		if err == nil && record.Value != expected {
			return catalog.ErrConflict
		}
		return err
	}
}
