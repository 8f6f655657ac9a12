package migration

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	reasonAborted           = "it was aborted by a command"
	abortListingConcurrency = 8
)

// Commands starts, commits and aborts the outgoing moves.
type Commands struct {
	*core
	admission *admission
	// abortListingSlots bounds the memory of concurrent calls of Abort.
	abortListingSlots *semaphore.Weighted
}

// Commit fences the writers of prepared moves, and returns once their destinations
// can attach the volumes. From the fence on, a move finishes without its caller.
func (s *Commands) Commit(ctx context.Context, moveIDs []id.Move) ([]registry.Move, error) {
	if len(moveIDs) > maxVolumeCount {
		return nil, fmt.Errorf("%w: %d moves exceed the limit of %d", volume.ErrInvalidArgument, len(moveIDs), maxVolumeCount)
	}
	moves, err := mapConcurrently(moveIDs, func(moveID id.Move) (registry.Move, error) { return s.checkCommit(ctx, moveID) })
	if err == nil {
		err = s.recheckKubernetesClaims(ctx, moves)
	}
	if err != nil {
		return nil, err
	}
	return mapConcurrently(moves, func(move registry.Move) (registry.Move, error) {
		if move.State == registry.Warming {
			s.Standbys.CatchUp(ctx, move.Name)
		}
		if err := s.markLeaving(ctx, move); err != nil {
			return move, err
		}
		move, err := s.waitForOutcome(ctx, move.ID)
		if err == nil && move.State == registry.Aborted {
			err = s.newAbortedError(move)
		}
		return move, err
	})
}

// checkCommit repeats the checks whose result may have changed during the warm-up.
func (s *Commands) checkCommit(ctx context.Context, moveID id.Move) (registry.Move, error) {
	move, err := s.Registry.GetMove(ctx, moveID)
	switch {
	case err != nil:
	case move.Direction != registry.Outgoing:
		err = fmt.Errorf("%w: move %s is incoming; commit it on cluster %q", ErrWrongState, moveID, move.Peer)
	case move.State == registry.Aborted:
		err = s.newAbortedError(move)
	case move.State == registry.Warming:
		s.Volumes.DrainForMove(ctx, move.Volume)
		err = errors.Join(s.Volumes.CheckNoRestorePlan(ctx, move.Name), s.admission.checkDestination(ctx, move.Peer, checkRequest{Names: []string{move.Name}}))
	}
	return move, err
}

func (s *Commands) newAbortedError(move registry.Move) error {
	return fmt.Errorf("%w: volume %q remains in cluster %q, because move %s has ended: %s", ErrWrongState, move.Name, s.Cluster, move.ID, move.Reason)
}

// markLeaving ends the warm-up. From then on no command changes or attaches the volume.
func (s *Commands) markLeaving(ctx context.Context, move registry.Move) error {
	if move.State != registry.Warming {
		return nil
	}
	leaving, isSwitchOver := catalog.Volume{ID: move.Volume, Name: move.Name}, false
	startLeaving := func(move *registry.Move) error {
		move.IsSwitchOver = isSwitchOver
		return newTransition(registry.Leaving, registry.Warming)(move)
	}
	_, err := s.Catalog.UpdateVolume(ctx, leaving, func(record *catalog.Volume) error {
		err := volume.CheckMovable(*record)
		if record.Name != move.Name {
			err = fmt.Errorf("%w: volume %q was renamed to %q, because its standby was promoted", ErrWrongState, move.Name, record.Name)
		}
		record.Leaving = move.ID
		return err
	}, s.Volumes.RequireNoRestorePlan(ctx, move.Name), s.Standbys.Records.CheckMove(leaving, move.Peer, &isSwitchOver), s.Registry.ChangeMove(move.ID, startLeaving))
	if err != nil {
		if current, getErr := s.Registry.GetMove(ctx, move.ID); getErr == nil && current.State != registry.Warming {
			return nil // A concurrent command has committed or aborted the move.
		}
	}
	return err
}

// Abort ends the outgoing move of a volume, if it has one, and returns once the volume can
// be attached here. After the fence that needs the destination, which may have imported the volume.
func (s *Commands) Abort(ctx context.Context, name string) error {
	// A concurrent Prepare either stores its move before the listing, or fails on this record.
	if err := s.Registry.RecordAbort(ctx, name, s.readTime()); err != nil {
		return err
	}
	moves, err := s.listMovesForAbort(ctx, name, false)
	if err != nil {
		return err
	}
	for _, move := range moves {
		if _, err := s.Registry.UpdateMove(ctx, move.ID, s.requestAbort); err != nil {
			return err
		}
		if _, err := s.waitForOutcome(ctx, move.ID); err != nil {
			return fmt.Errorf("wait until cluster %q has refused the move: %w", move.Peer, err)
		}
	}
	if _, err = s.Volumes.Get(ctx, name); err != nil {
		moves, _ := s.listMovesForAbort(ctx, name, true) // They only improve the message.
		if last := findLastOutgoingMove(moves, name); last.State.IsImported() {
			return fmt.Errorf("%w: cluster %q already owns volume %q; run `varve --cluster %s volume move %s --to %s` to move it back",
				ErrWrongState, last.Peer, name, last.Peer, name, s.Cluster)
		}
	}
	return err
}

// listMovesForAbort returns the outgoing moves of the volumes called name.
func (s *Commands) listMovesForAbort(ctx context.Context, name string, includeClosed bool) (selected []registry.Move, _ error) {
	if err := s.abortListingSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.abortListingSlots.Release(1)
	moves, err := s.Registry.ListMoves(ctx, includeClosed)
	for _, move := range moves {
		if move.Direction == registry.Outgoing && move.Name == name {
			selected = append(selected, move)
		}
	}
	return selected, err
}

// requestAbort needs no answer from the destination only if the volume was never offered.
func (s *Commands) requestAbort(move *registry.Move) error {
	if move.State == registry.Warming {
		return s.markAborted(move, reasonAborted)
	}
	return newTransition(registry.Aborting, registry.Leaving)(move)
}
