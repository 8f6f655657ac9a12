package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const earlierMovesInterval = 5 * time.Second

// earlierMoveRecorder gives handover records to the moves that releases before version.Cluster3 have made,
// so that a catalog that is restored to before such a move replays it like any other.
type earlierMoveRecorder struct {
	*core
	hydrator *hydrator
}

// recordEarlierMovesOnce returns when this node has recorded them all, or ctx has ended.
// Only a restore can add another such move, and that restarts the node.
func (s *earlierMoveRecorder) recordEarlierMovesOnce(ctx context.Context) error {
	failureLog := rate.Sometimes{Interval: time.Hour}
	for retry.Sleep(ctx, earlierMovesInterval) == nil {
		if !s.isCoordinator() || s.Members.GetSnapshot().GetClusterVersion() < version.Cluster3 {
			continue
		}
		switch err := s.recordEarlierMoves(ctx); {
		case err == nil:
			return nil
		case !errors.Is(err, ErrWrongState) && ctx.Err() == nil:
			failureLog.Do(func() { s.Logger.Warn("cannot record the moves of earlier releases", "error", err) })
		}
	}
	return nil
}

func (s *earlierMoveRecorder) recordEarlierMoves(ctx context.Context) error {
	restoreErr := s.checkRestoreConfirmed(ctx)
	backupTimes, backupsErr := s.Catalog.GetBackupTimes(ctx)
	if err := errors.Join(restoreErr, backupsErr); err != nil || backupTimes.Earliest == 0 {
		return err
	}
	moves, err := s.Registry.ListMoves(ctx, true)
	return errors.Join(err, runConcurrently(moves, func(move registry.Move) error {
		switch stage := handover.NewRecord(move).Stage; {
		case move.Epoch != 0, move.State.IsFinal() && (stage != handover.StageReleased || move.EndedAt < backupTimes.Earliest):
			return nil
		case !move.State.IsFinal():
			return fmt.Errorf("%w: move %s is open", ErrWrongState, move.ID)
		case move.Direction == registry.Incoming:
			if err := s.recordArrivedVolume(ctx, move); err != nil {
				return err
			}
		}
		return s.Handovers.SaveOutcome(ctx, move, handover.StageReleased)
	}))
}

func (s *earlierMoveRecorder) recordArrivedVolume(ctx context.Context, move registry.Move) error {
	manifest, err := s.Registry.GetManifest(ctx, move.ID)
	if manifest == nil && err == nil {
		manifest, err = s.storeCurrentManifest(ctx, move)
	}
	if manifest == nil || err != nil {
		return err
	}
	return s.Handovers.SaveIntent(ctx, move, manifest)
}

// storeCurrentManifest describes the volume as it is now, because release 0.1.0 neither kept nor pinned its state at the cut-over.
// It returns nil if the volume has left or is purged.
func (s *earlierMoveRecorder) storeCurrentManifest(ctx context.Context, move registry.Move) (*registry.Manifest, error) {
	snapshots, snapshotsErr := s.Catalog.ListSnapshots(ctx, move.Volume)
	record, err := s.Catalog.GetVolume(ctx, move.Volume)
	if errors.Is(err, catalog.ErrNotFound) || err == nil && record.Root.IsZero() {
		return nil, nil
	}
	if err := errors.Join(snapshotsErr, err); err != nil {
		return nil, err
	}
	move.Root = record.Root
	requireRoot := catalog.RequireVolume(record, func(current catalog.Volume) error {
		if current.Root != move.Root || current.Leaving != 0 {
			return fmt.Errorf("%w: volume %q has published or is leaving", ErrWrongState, record.Name)
		}
		return nil
	})
	manifest := registry.NewManifest(record, snapshots)
	if err := errors.Join(s.hydrator.retainRootsForBackups(ctx, move, requireRoot), s.Registry.StoreManifestPages(ctx, move.ID, manifest)); err != nil {
		return nil, err
	}
	_, err = s.Catalog.Transact(ctx, s.Registry.SetManifest(move.ID, manifest))
	return manifest, err
}
