package standby

import (
	"cmp"
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// lineageHistory is what a cluster knows about the handovers of one lineage.
type lineageHistory struct {
	// owner is zero unless this cluster has the volume.
	owner       id.Volume
	lastMove    registry.Move
	arrivalTime clock.Timestamp
	// end is the promotion or the supersession, or the zero event.
	end event
	// isAtFence means that the superseded volume still has the epoch of its fence, and so serves heads.
	isAtFence bool
}

// hasEndedGrant keeps the grant of a volume that was purged or lost, which shows where its data remains.
// A promotion needs no grant to confirm an earlier fence.
func (h lineageHistory) hasEndedGrant() bool {
	return h.owner == 0 && !h.isAtFence && (h.lastMove.Direction == registry.Outgoing || h.end.ID != 0)
}

func (h lineageHistory) hasEndedStandby(standby feed) bool {
	hasSwitchedBack := h.lastMove.Direction == registry.Outgoing && h.lastMove.IsSwitchOver && h.lastMove.Peer == standby.Peer
	// If a restore has lost the promoted volume, its standby can be promoted again.
	isPromoted := h.end.Kind == standbyPromoted && h.end.LossTime == 0 && h.end.Promotion.CreatedAt >= standby.CreatedAt
	return h.owner != 0 || h.end.Kind == volumeSuperseded || isPromoted || h.arrivalTime > standby.CreatedAt && !hasSwitchedBack
}

// ReconcileFeeds follows the selection of the owners. It points each grant to the volume with its lineage, because a replay gives an arrived
// volume another ID. It ends the grants and standbys that the backup or the nodes still have, although a promotion or one of moves has ended them.
func (s *Service) ReconcileFeeds(ctx context.Context, moves []registry.Move) error {
	r := s.Records
	grants, grantsErr := listValues(ctx, r.grants)
	standbys, standbysErr := listValues(ctx, r.standbys)
	histories, historiesErr := s.collectHistories(ctx, moves)
	if err := errors.Join(grantsErr, standbysErr, historiesErr); err != nil {
		return err
	}
	var steps []catalog.Option
	for name, grant := range grants {
		history, rebound := histories[grant.Lineage], grant
		rebound.Volume = cmp.Or(history.owner, grant.Volume)
		if isEnded := history.hasEndedGrant(); isEnded || rebound != grant {
			steps = append(steps, func(tx *catalog.Transaction) error {
				if err := requireFeed(r.grants, grant)(tx); err != nil || isEnded {
					return cmp.Or(err, r.deleteGrant(grant)(tx))
				}
				return r.grants.Write(tx, name, rebound)
			})
		}
	}
	for name, standby := range standbys {
		if !standby.IsPromoted && histories[standby.Lineage].hasEndedStandby(standby) {
			steps = append(steps, func(tx *catalog.Transaction) error {
				_, current, err := r.readStandby(tx, name)
				return cmp.Or(err, requireFeed(r.standbys, standby)(tx), s.retireStandby(tx, standby, current, false))
			})
		}
	}
	return runConcurrently(steps, func(step catalog.Option) error {
		_, err := s.Catalog.Transact(ctx, step)
		return err
	})
}

func (s *Service) collectHistories(ctx context.Context, moves []registry.Move) (map[id.Lineage]lineageHistory, error) {
	// A volume that is superseded in between counts as the owner.
	volumes, volumesErr := s.Catalog.ListVolumes(ctx)
	events, eventsErr := s.Records.events.ListAll(ctx, s.Handovers, false)
	histories, epochs := map[id.Lineage]lineageHistory{}, map[id.Volume]id.Epoch{}
	for _, record := range volumes {
		if epochs[record.ID] = record.Epoch; !record.Root.IsZero() { // A purged volume remains for its snapshots.
			histories[record.GetLineage()] = lineageHistory{owner: record.ID}
		}
	}
	for _, move := range moves {
		history := histories[move.Lineage]
		if move.State.IsImported() && move.Direction == registry.Incoming {
			history.arrivalTime = max(history.arrivalTime, move.ImportedAt)
		}
		if move.State.IsImported() && move.Epoch > history.lastMove.Epoch {
			history.lastMove = move
		}
		histories[move.Lineage] = history
	}
	for _, stored := range events {
		if history := histories[stored.Feed.Lineage]; stored.Kind == standbyPromoted || stored.Kind == volumeSuperseded {
			history.end, history.isAtFence = stored, stored.Kind == volumeSuperseded && epochs[stored.Feed.Volume] == stored.Epoch
			histories[stored.Feed.Lineage] = history
		}
	}
	return histories, errors.Join(volumesErr, eventsErr)
}
