package migration

import (
	"context"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/migration/registry"
)

const (
	reasonDestroyed = "the peer was declared destroyed"
	// maxRecoveredPrefixLength leaves room in a name for the ID of a move.
	maxRecoveredPrefixLength = 200
)

// AbandonMoves ends the open moves with a peer that an administrator has declared destroyed.
func (s *Service) AbandonMoves(ctx context.Context, peer string) error {
	if s.CheckPeer(ctx, peer) == nil {
		return fmt.Errorf("%w: cluster %q answers, so it is not destroyed", ErrWrongState, peer)
	}
	moves, err := s.Registry.ListMoves(ctx, false)
	for _, move := range moves {
		if err == nil && move.Peer == peer && move.State.NeedsSource() {
			err = s.abandonMove(ctx, move)
		}
	}
	return err
}

func (s *Service) abandonMove(ctx context.Context, move registry.Move) error {
	endHydration := s.Registry.ChangeMove(move.ID, func(move *registry.Move) error {
		move.Reason, move.EndedAt = reasonDestroyed, s.readTime()
		return newTransition(registry.Aborted, registry.Hydrating)(move)
	})
	switch {
	case move.Direction == registry.Incoming && move.State == registry.Hydrating:
		return s.abandonHydration(ctx, move, endHydration)
	case move.Direction == registry.Incoming:
		if _, err := s.refuseMove(ctx, move.Peer, move.ID, reasonDestroyed); err != nil {
			return err
		}
		_, err := s.waitForOutcome(ctx, move.ID)
		return err
	case move.State == registry.Hydrating && move.Departed == nil: // The move was rebuilt after a restore of the catalog.
		_, err := s.Catalog.Transact(ctx, endHydration)
		return err
	case move.State == registry.Hydrating:
		// The state at the cut-over may be the only copy left. It gets another name, because the volume may have moved on.
		record := *move.Departed
		record.Name, record.Leaving = fmt.Sprintf("%.*s-%s", maxRecoveredPrefixLength, move.Name, move.ID), 0
		record.MarkLostWrites(s.Clock.ReadInterval().Latest)
		_, err := s.Catalog.CreateVolume(ctx, record, endHydration)
		return err
	case move.State == registry.Warming:
		_, err := s.Registry.UpdateMove(ctx, move.ID, s.requestAbort)
		return err
	default:
		return s.applyOutcome(ctx, move, outcome{State: registry.Aborted, Reason: reasonDestroyed})
	}
}

// abandonHydration requires that no root still lacks the source's blocks, since such a root stops garbage collection.
func (s *Service) abandonHydration(ctx context.Context, move registry.Move, endHydration catalog.Option) error {
	roots, err := s.Catalog.ListRoots(ctx)
	if err != nil {
		return err
	}
	for _, record := range roots.Volumes {
		if slices.Contains(record.Imports, move.ID) || slices.ContainsFunc(roots.Snapshots, func(snapshot catalog.Snapshot) bool {
			return snapshot.Volume == record.ID && slices.Contains(snapshot.Imports, move.ID)
		}) {
			return fmt.Errorf("%w: volume %q lacks blocks of cluster %q; copy what is readable, then delete and purge it and its snapshots",
				ErrWrongState, record.Name, move.Peer)
		}
	}
	_, err = s.Catalog.Transact(ctx, endHydration)
	return err
}
