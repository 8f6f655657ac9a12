package registry

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	// refusalShardCount divides the counter of a peer by move ID, so that concurrent refusals rarely conflict.
	refusalShardCount   = 64
	maxRefusalsPerShard = 256
)

// ErrTooManyRefusals rejects a new incoming move, because a peer can keep the records of refused moves from expiring.
var ErrTooManyRefusals = transport.NewError(0x0803, "too many refused moves")

func (r *Registry) getRefusalCounts(peer string) *catalog.Collection[int] {
	return catalog.NewCollection[int](r.catalog, "move-refusals/"+peer)
}

// enforceRefusalLimit counts a refusal, and rejects the creation of an incoming move at the limit.
func (r *Registry) enforceRefusalLimit(tx *catalog.Transaction, previous State, move Move) error {
	isNew, isRefusal := previous == "", move.State == Aborting && previous != Aborting
	if move.Direction != Incoming || (!isNew && !isRefusal) {
		return nil
	}
	counts, key := r.getRefusalCounts(move.Peer), getRefusalShard(move.ID)
	count, _, err := counts.Read(tx, key)
	switch {
	case err != nil:
		return err
	case isNew && count.Value >= maxRefusalsPerShard:
		return fmt.Errorf("%w from cluster %q; run `varve cluster pair` again to reset the count", ErrTooManyRefusals, move.Peer)
	case isRefusal:
		return counts.Write(tx, key, count.Value+1)
	}
	return nil
}

func getRefusalShard(moveID id.Move) string { return fmt.Sprint(uint64(moveID) % refusalShardCount) }

// subtractRefusals stops counting refused moves of peer whose records tx deletes.
func (r *Registry) subtractRefusals(tx *catalog.Transaction, peer string, refused []id.Move) error {
	counts, deletedCounts := r.getRefusalCounts(peer), map[string]int{}
	for _, moveID := range refused {
		deletedCounts[getRefusalShard(moveID)]++
	}
	for key, deletedCount := range deletedCounts {
		count, _, err := counts.Read(tx, key)
		if err := errors.Join(err, counts.Write(tx, key, max(0, count.Value-deletedCount))); err != nil {
			return err
		}
	}
	return nil
}

// ResetRefusalCounts lets a peer that has reached the limit of refusals start moves again.
func (r *Registry) ResetRefusalCounts(ctx context.Context, peer string) error {
	counts := r.getRefusalCounts(peer)
	records, err := counts.List(ctx, "")
	for _, record := range records {
		if err := counts.Delete(ctx, record.Key); err != nil {
			return err
		}
	}
	return err
}
