package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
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
	if err := s.replayMovesOfDestroyedPeer(ctx, peer); err != nil {
		return err
	}
	moves, err := s.Registry.ListMoves(ctx, false)
	var hydrations []registry.Move
	for _, move := range moves {
		switch {
		case err != nil || move.Peer != peer || !move.State.NeedsSource():
		case move.Direction == registry.Incoming && move.State == registry.Hydrating:
			hydrations = append(hydrations, move) // The volumes that the other moves return may read through it.
		default:
			err = s.abandonMove(ctx, move)
		}
	}
	for _, move := range hydrations {
		if err == nil {
			err = s.abandonHydration(ctx, move)
		}
	}
	return err
}

// replayMovesOfDestroyedPeer keeps a restored catalog from abandoning a move that has advanced since the backup. The restore
// no longer waits for peer, because an unconfirmed volume cannot be purged, and the unpair may need that.
func (s *Service) replayMovesOfDestroyedPeer(ctx context.Context, peer string) error {
	if err := s.Registry.StopWaitingForPeer(ctx, peer); err != nil {
		return err
	}
	restore, err := s.Catalog.GetRestore(ctx)
	if err != nil || !restore.IsReplaying() {
		return err
	}
	err = s.replayMoves(ctx, restore, peer)
	if isReplaying, stateErr := s.Registry.IsReplaying(ctx); isReplaying || stateErr != nil { // Another node may have finished first.
		return cmp.Or(err, stateErr)
	}
	return nil
}

func (s *Service) abandonMove(ctx context.Context, move registry.Move) error {
	switch {
	case move.Direction == registry.Incoming:
		if _, err := s.refuseMove(ctx, move.Peer, move.ID, reasonDestroyed); err != nil {
			return err
		}
		_, err := s.waitForOutcome(ctx, move.ID)
		return err
	case move.State == registry.Hydrating:
		return s.recoverDepartedVolume(ctx, move, reasonDestroyed)
	default:
		return s.abandonOffer(ctx, move)
	}
}

// abandonOffer takes a volume back whose outcome is unknown.
func (s *Service) abandonOffer(ctx context.Context, move registry.Move) error {
	record, err := s.Catalog.GetVolume(ctx, move.Volume)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return err
	}
	isLeaving := record.Leaving == move.ID
	abortMove := s.Registry.ChangeMove(move.ID, func(current *registry.Move) error {
		if current.State != move.State || current.Root != move.Root {
			return fmt.Errorf("%w: move %s has advanced meanwhile; run the command again", ErrWrongState, move.ID)
		}
		if isLeaving {
			current.SetOwnership(record)
		}
		return s.markAborted(current, reasonDestroyed)
	})
	if !isLeaving {
		_, err = s.Catalog.Transact(ctx, abortMove)
		return ignoreUnchanged(err)
	}
	now, err := clock.ReadConfirmed(ctx, s.Clock)
	if err != nil {
		return err
	}
	return ignoreUnchanged(s.takeVolumeBack(ctx, move, record, func(record *catalog.Volume) {
		if !move.Root.IsZero() { // The destination may have imported it and accepted writes.
			record.MarkLostWrites(now.Latest)
		}
	}, abortMove))
}

func (s *Service) abortHydration(moveID id.Move, reason string) catalog.Option {
	return s.Registry.ChangeMove(moveID, func(move *registry.Move) error {
		move.Reason, move.EndedAt, move.IsIncomplete = reason, s.readTime(), true
		return newTransition(registry.Aborted, registry.Hydrating)(move)
	})
}

// recoverDepartedVolume aborts a hydrating move whose destination has lost the volume. The state at the
// cut-over may be the only copy left. It gets another name, because the volume may have moved on.
func (s *Service) recoverDepartedVolume(ctx context.Context, move registry.Move, reason string) error {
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
func (s *Service) createRecoveredVolume(ctx context.Context, record catalog.Volume, steps ...catalog.Option) error {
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
	return err
}

// abandonHydration requires that no root still lacks the source's blocks, since such a root stops garbage collection.
func (s *Service) abandonHydration(ctx context.Context, move registry.Move) error {
	all, err := s.listDependents(ctx)
	if err != nil {
		return err
	}
	selected, steps := all.selectForMove(move)
	for _, record := range all.Volumes {
		if slices.Contains(record.Imports, move.ID) || slices.ContainsFunc(selected.Snapshots, func(snapshot catalog.Snapshot) bool { return snapshot.Volume == record.ID }) {
			return fmt.Errorf("%w: volume %q lacks blocks of cluster %q; copy what is readable, then delete and purge it and its snapshots",
				ErrWrongState, record.Name, move.Peer)
		}
	}
	if len(selected.moves) > 0 {
		later := selected.moves[0]
		return fmt.Errorf("%w: volume %q lacks blocks of cluster %q, and its move to cluster %q is %s; "+
			"there, purge it with its snapshots and clones and release the backups, or abort the move", ErrWrongState, later.Name, move.Peer, later.Peer, later.State)
	}
	if slices.ContainsFunc(selected.Pins, mayCopyImports) {
		return fmt.Errorf("%w: a clone, restore or snapshot of volume %q is in progress; run the command again after it", ErrWrongState, move.Name)
	}
	if err := s.Catalog.ReleaseBackupImport(ctx, move.ID); err != nil {
		return err
	}
	_, err = s.Catalog.Transact(ctx, append(steps, s.abortHydration(move.ID, reasonDestroyed))...)
	return ignoreUnchanged(err)
}
