package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const reasonDestroyed = "the peer was declared destroyed"

// AbandonMoves ends the open moves with a peer that an administrator has declared destroyed.
func (s *Pairing) AbandonMoves(ctx context.Context, peer string) error {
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
func (s *Pairing) replayMovesOfDestroyedPeer(ctx context.Context, peer string) error {
	if err := s.Registry.StopWaitingForPeer(ctx, peer); err != nil {
		return err
	}
	restore, err := s.Catalog.GetRestore(ctx)
	if err != nil || !restore.IsReplaying() {
		return err
	}
	err = s.replayer.replayMoves(ctx, restore, peer)
	if isReplaying, stateErr := s.Registry.IsReplaying(ctx); isReplaying || stateErr != nil { // Another node may have finished first.
		return cmp.Or(err, stateErr)
	}
	return nil
}

func (s *Pairing) abandonMove(ctx context.Context, move registry.Move) error {
	switch {
	case move.Direction == registry.Incoming:
		if _, err := s.destination.refuseMove(ctx, move.Peer, move.ID, reasonDestroyed); err != nil {
			return err
		}
		_, err := s.waitForOutcome(ctx, move.ID)
		return err
	case move.State == registry.Hydrating:
		return s.source.recoverDepartedVolume(ctx, move, reasonDestroyed)
	default:
		return s.abandonOffer(ctx, move)
	}
}

// abandonOffer takes a volume back whose outcome is unknown.
func (s *Pairing) abandonOffer(ctx context.Context, move registry.Move) error {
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
	return ignoreUnchanged(s.source.takeVolumeBack(ctx, move, record, func(record *catalog.Volume) {
		if !move.Root.IsZero() { // The destination may have imported it and accepted writes.
			record.MarkLostWrites(now.Latest)
		}
	}, abortMove))
}

// abandonHydration requires that no root still lacks the source's blocks, since such a root stops garbage collection.
func (s *Pairing) abandonHydration(ctx context.Context, move registry.Move) error {
	all, err := s.hydrator.listDependents(ctx)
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
	if err := s.Catalog.ReleaseBackupImport(ctx, move.ID, s.Volumes.RequireUnlocked("remove a volume from a backup")); err != nil {
		return err
	}
	_, err = s.Catalog.Transact(ctx, append(steps, s.abortHydration(move.ID, reasonDestroyed))...)
	return ignoreUnchanged(err)
}
