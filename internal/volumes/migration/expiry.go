package migration

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	outcomeExpiryInterval = time.Hour
	// keptOutcomeCount is how many closed moves with each peer stay listed although no restore needs them.
	keptOutcomeCount = 10_000
)

// expirer deletes the records of old moves.
type expirer struct {
	*core
	claimLog *claimLog
}

func (s *expirer) expireOutcomesPeriodically(ctx context.Context) error {
	for retry.Sleep(ctx, outcomeExpiryInterval) == nil {
		if !s.isCoordinator() {
			continue
		}
		if err := s.expireOutcomes(ctx, keptOutcomeCount); err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot expire the records of closed moves", "error", err)
		}
	}
	return nil
}

// expireOutcomes deletes, beyond the newest keptCount of each peer, the moves that
// both clusters had closed before any backup that either can be restored to.
func (s *expirer) expireOutcomes(ctx context.Context, keptCount int) error {
	moves, err := s.Registry.ListMoves(ctx, true)
	slices.SortFunc(moves, func(a, b registry.Move) int { return cmp.Compare(b.EndedAt, a.EndedAt) })
	closedByPeer := map[string][]id.Move{}
	for _, move := range moves {
		if move.State.IsFinal() {
			closedByPeer[move.Peer] = append(closedByPeer[move.Peer], move.ID)
		}
	}
	for peer, closed := range closedByPeer {
		for batch := range slices.Chunk(closed[min(keptCount, len(closed)):], movesPerPage) {
			err = errors.Join(err, s.expirePeerOutcomes(ctx, peer, batch))
		}
	}
	return err
}

func (s *expirer) expirePeerOutcomes(ctx context.Context, peer string, moveIDs []id.Move) error {
	moveIDs, err := s.selectExpirableMoves(ctx, peer, moveIDs)
	if err != nil || len(moveIDs) == 0 {
		return err
	}
	switch agreed, err := callPeer[[]id.Move](ctx, s.core, peer, expirableMethod, moveIDs); {
	case errors.Is(err, registry.ErrNotPaired):
		return nil // A former peer adds none.
	case err != nil:
		return err
	default:
		slices.Sort(agreed)
		return s.Registry.DeleteOutcomes(ctx, peer, slices.DeleteFunc(moveIDs, func(moveID id.Move) bool {
			_, isAgreed := slices.BinarySearch(agreed, moveID)
			return !isAgreed
		}))
	}
}

// selectExpirableMoves returns those of moveIDs that are open neither in this catalog nor in one of its backups, and that no backup predates.
func (s *expirer) selectExpirableMoves(ctx context.Context, peer string, moveIDs []id.Move) ([]id.Move, error) {
	restore, restoreErr := s.Catalog.GetRestore(ctx)
	moves, movesErr := s.Registry.ListPeerMoves(ctx, peer, true)
	backupTimes, backupsErr := s.Catalog.GetBackupTimes(ctx)
	if err := errors.Join(restoreErr, movesErr, backupsErr); err != nil || restore.IsUnconfirmed {
		return nil, err
	}
	isNeeded := map[id.Move]bool{}
	for _, move := range moves {
		isNeeded[move.ID] = !move.State.IsFinal() || backupTimes.Earliest != 0 && move.EndedAt >= backupTimes.Earliest
	}
	return slices.DeleteFunc(moveIDs, func(moveID id.Move) bool { return isNeeded[moveID] }), nil
}

// selectExpiredMoves is a handover.SelectExpiredFunc. The catalog has each move or event before its first handover record, unless it was restored since.
func (s *expirer) selectExpiredMoves(ctx context.Context, moveIDs []id.Move) ([]id.Move, error) {
	before, beforeErr := s.Catalog.GetRestore(ctx)
	unknown, unknownErr := s.Registry.SelectUnknownMoves(ctx, moveIDs)
	if unknownErr == nil {
		unknown, unknownErr = s.Standbys.Records.SelectUnknownEvents(ctx, unknown)
	}
	if unknownErr == nil {
		unknown, unknownErr = s.claimLog.events.SelectUnknown(ctx, unknown)
	}
	if len(unknown) == 0 {
		return nil, unknownErr
	}
	after, afterErr := s.Catalog.GetRestore(ctx)
	if err := errors.Join(beforeErr, unknownErr, afterErr); err != nil || before.IsUnconfirmed || before.Time != after.Time {
		return nil, err
	}
	return unknown, nil
}
