package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
)

// pollTimePerMove limits the polls of all hydrating moves together to 10 per second.
const pollTimePerMove = 100 * time.Millisecond

// source takes an outgoing move from its fence to its release.
type source struct {
	*core
}

// expireWarming keeps the log of the volume short, and aborts a move whose command has not come back. Its writer was never fenced.
func (s *source) expireWarming(ctx context.Context, move registry.Move) error {
	if remaining := move.ExpiresAt.Sub(s.readTime()); remaining > 0 {
		s.Volumes.DrainForMove(ctx, move.Volume)
		return retry.Sleep(ctx, min(remaining, volume.DrainInterval))
	}
	_, err := s.Registry.UpdateMove(ctx, move.ID, func(current *registry.Move) error {
		if current.State != registry.Warming || current.ExpiresAt != move.ExpiresAt {
			return registry.ErrUnchanged
		}
		return s.markAborted(current, "no command cut it over after its warm-up")
	})
	return err
}

// handOverVolume offers a leaving volume to the destination and applies the outcome.
func (s *source) handOverVolume(ctx context.Context, move registry.Move) error {
	if move.Root.IsZero() {
		return s.sealVolume(ctx, move)
	}
	defect.PauseAt(ctx, defect.PointMoveSealed)
	sealed, err := s.buildOffer(ctx, move)
	if err != nil {
		return err
	}
	decided, err := callPeer[outcome](ctx, s.core, move.Peer, importMethod, sealed)
	if err != nil {
		return err
	}
	defect.PauseAt(ctx, defect.PointMoveDecided)
	return s.applyOutcome(ctx, move, decided)
}

// sealVolume fences the writer, publishes its log, and pins the resulting root.
func (s *source) sealVolume(ctx context.Context, move registry.Move) error {
	defect.PauseAt(ctx, defect.PointMoveLeaving)
	requireLeaving := func(record *catalog.Volume) error {
		if record.Leaving != move.ID {
			return registry.ErrUnchanged
		}
		return nil
	}
	fenced, err := s.Volumes.Fence(ctx, catalog.Volume{ID: move.Volume, Name: move.Name}, requireLeaving)
	if err != nil {
		return ignoreUnchanged(err)
	}
	defect.PauseAt(ctx, defect.PointMoveFenced)
	pin := newSourcePin(move, id.NewRandom[id.Pin](), fenced.Root)
	fencedAt := s.Clock.ReadInterval().Earliest
	_, err = s.Catalog.UpdateVolume(ctx, fenced, func(record *catalog.Volume) error {
		if record.Root != pin.Root || record.Attachment != nil || len(record.Segments) > 0 || record.LeaseOutstanding {
			return fmt.Errorf("volume %q changed after its fence", record.Name)
		}
		record.PublishedTime = max(record.PublishedTime, fencedAt)
		datapath.MarkAmbiguousTimes(record, s.Clock.ReadInterval(), record.PublishedTime)
		return nil
	}, catalog.AddPin(pin), s.Registry.ChangeMove(move.ID, func(move *registry.Move) error {
		if !move.Root.IsZero() {
			return registry.ErrUnchanged
		}
		move.Root, move.Pins = pin.Root, append(move.Pins, pin.ID)
		move.SetOwnership(fenced)
		return requireState(move, registry.Leaving)
	}))
	return ignoreUnchanged(err)
}

// buildOffer saves the intent of a sealed move before it returns the volume.
func (s *source) buildOffer(ctx context.Context, move registry.Move) (offer, error) {
	result := offer{Move: move.ID, State: move.State, IsSwitchOver: move.IsSwitchOver}
	if move.State != registry.Leaving || move.Root.IsZero() {
		return result, nil
	}
	record, err := s.Volumes.GetRecordForMove(ctx, move.Volume)
	if err != nil {
		return offer{}, err
	}
	snapshots, snapshotsErr := s.Catalog.ListSnapshots(ctx, move.Volume)
	// After the outcome, both reads may have another state than the sealed one.
	if _, err := s.Catalog.Transact(ctx, s.Registry.RequireState(move.ID, registry.Leaving)); err != nil || snapshotsErr != nil {
		return offer{}, errors.Join(err, snapshotsErr)
	}
	// A restored catalog may refuse an arrival whose import is not recorded, which is wrong once the volume has moved on.
	for _, earlierID := range record.Imports {
		earlier, err := s.Registry.GetMove(ctx, earlierID)
		if earlier.State.IsImported() {
			err = s.Handovers.SaveOutcome(ctx, earlier, handover.StageImported)
		}
		if err != nil && !errors.Is(err, registry.ErrUnknownMove) {
			return offer{}, err
		}
	}
	record.Root = move.Root
	move.SetOwnership(record)
	result.Volume, result.HasSnapshots = &record, len(snapshots) > 0
	return result, s.Handovers.SaveIntent(ctx, move, registry.NewManifest(record, snapshots))
}

func (s *source) handleOffer(ctx context.Context, peer string, moveID id.Move) (offer, error) {
	move, err := s.getPeerMove(ctx, peer, moveID, registry.Outgoing)
	if err != nil {
		return offer{}, err
	}
	return s.buildOffer(ctx, move)
}

// requestRefusal asks the destination to refuse an aborting move, and applies the outcome.
func (s *source) requestRefusal(ctx context.Context, move registry.Move) error {
	if defect.IsEnabled(defect.AbortWithoutRefusal) {
		return s.applyOutcome(ctx, move, outcome{State: registry.Aborted})
	}
	decided, err := callPeer[outcome](ctx, s.core, move.Peer, refuseMethod, move.ID)
	if err != nil {
		return err
	}
	return s.applyOutcome(ctx, move, decided)
}

// applyOutcome removes an imported volume from this cluster, or takes a refused one back.
// The snapshots of a removed volume remain, unlisted, until the release.
// It ignores an outcome if the destination's catalog was restored after move was read.
func (s *source) applyOutcome(ctx context.Context, move registry.Move, decided outcome) error {
	changeMove := func(mutate func(*registry.Move) error) catalog.Option {
		return s.Registry.ChangeMove(move.ID, func(current *registry.Move) error {
			if current.RestoreTime != move.RestoreTime {
				return fmt.Errorf("%w: cluster %q was restored after it decided move %s", ErrWrongState, move.Peer, move.ID)
			}
			return mutate(current)
		})
	}
	record, err := s.Volumes.GetRecordForMove(ctx, move.Volume)
	switch {
	case errors.Is(err, catalog.ErrNotFound), err == nil && record.Leaving != move.ID:
		return nil // Another node has applied it.
	case err != nil:
	case decided.State.IsImported():
		steps := []catalog.Option{changeMove(func(move *registry.Move) error {
			move.SetOwnership(record)
			move.ImportedAt, move.Departed = max(s.readTime(), record.PublishedTime+1), &record
			return newTransition(registry.Hydrating, registry.Leaving, registry.Aborting)(move)
		})}
		if move.IsSwitchOver {
			steps = append(steps, s.Standbys.NewDepartureStep(move.Peer, record))
		}
		err = s.Catalog.RemoveVolume(ctx, record, steps...)
	case decided.State == registry.Aborted:
		err = s.takeVolumeBack(ctx, move, record, func(*catalog.Volume) {}, changeMove(func(move *registry.Move) error {
			move.SetOwnership(record)
			return s.markAborted(move, decided.Reason)
		}))
	default:
		err = fmt.Errorf("cluster %q returned state %q, which is no outcome", move.Peer, decided.State)
	}
	return ignoreUnchanged(err)
}

// takeVolumeBack records the abort of move, and gives its leaving volume an epoch above the offered one. abortMove is a step of that transaction.
func (s *source) takeVolumeBack(ctx context.Context, move registry.Move, leaving catalog.Volume, edit func(*catalog.Volume), abortMove catalog.Option) error {
	move.SetOwnership(leaving)
	if err := s.Handovers.SaveOutcome(ctx, move, handover.StageAborted); err != nil {
		return err
	}
	_, err := s.Catalog.UpdateVolume(ctx, catalog.Volume{ID: leaving.ID}, func(record *catalog.Volume) error {
		record.Leaving, record.Lineage, record.OwnershipEpoch = 0, move.Lineage, move.Epoch+1
		edit(record)
		return nil
	}, abortMove)
	return err
}

// followDestination records the import, and ends a hydrating move for which no release will arrive, because one of the catalogs was restored.
func (s *source) followDestination(ctx context.Context, move registry.Move) error {
	if err := s.saveOutcome(ctx, move, handover.StageImported); err != nil {
		return err
	}
	open, _ := s.Registry.ListCachedMoves()
	if err := retry.Sleep(ctx, max(offerPollInterval, time.Duration(len(open))*pollTimePerMove)); err != nil {
		return err
	}
	// The request changes nothing at a destination that has imported the volume.
	switch decided, err := callPeer[outcome](ctx, s.core, move.Peer, refuseMethod, move.ID); decided.State {
	case registry.Releasing, registry.Completed:
		_, err = s.handleRelease(ctx, move.Peer, move.ID)
		return err
	case registry.Aborted:
		return s.recoverDepartedVolume(ctx, move, "the destination's catalog has lost the import")
	default:
		return err
	}
}

// handleRelease returns once nothing of the move is a GC root here.
func (s *source) handleRelease(ctx context.Context, peer string, moveID id.Move) (struct{}, error) {
	move, err := s.getPeerMove(ctx, peer, moveID, registry.Outgoing)
	if err != nil {
		return struct{}{}, err
	}
	if move.Root.IsZero() {
		return struct{}{}, fmt.Errorf("%w: move %s was not offered", ErrWrongState, moveID)
	}
	// The release may overtake the reply to the import.
	if err := s.applyOutcome(ctx, move, outcome{State: registry.Releasing}); err != nil {
		return struct{}{}, err
	}
	move, err = s.startRelease(ctx, moveID)
	if err == nil && move.State == registry.Releasing {
		err = s.finishRelease(ctx, move)
	}
	return struct{}{}, err
}

const releaseAction = "release a moved volume without a copy"

// startRelease deletes the pins of a hydrating move, and keeps its manifest. A locked cluster keeps a copy of the volume.
func (s *source) startRelease(ctx context.Context, moveID id.Move) (registry.Move, error) {
	move, err := s.Registry.GetMove(ctx, moveID)
	if err != nil || move.State != registry.Hydrating {
		return move, err
	}
	var conditions []catalog.Option
	switch err := s.Volumes.CheckUnlocked(ctx, releaseAction); {
	case errors.Is(err, volume.ErrLocked):
		move.KeepsCopy = true
	case err != nil:
		return move, err
	case !move.KeepsCopy: // After a concurrent lock, the destination repeats the release.
		conditions = append(conditions, s.Volumes.RequireUnlocked(releaseAction))
	}
	if err := s.keepDepartedCopy(ctx, move); err != nil {
		return move, err
	}
	manifest, err := s.loadManifest(ctx, move)
	if err == nil {
		err = cmp.Or(s.Registry.StoreManifestPages(ctx, moveID, manifest), s.saveOutcome(ctx, move, handover.StageReleased))
	}
	if err != nil {
		return move, err
	}
	return s.Registry.UpdateMove(ctx, moveID, func(current *registry.Move) error {
		current.KeepsCopy = move.KeepsCopy
		return newTransition(registry.Releasing, registry.Hydrating)(current)
	}, append(conditions, s.Registry.SetManifest(moveID, manifest))...)
}

// loadManifest returns nil if the catalog does not know what move hands over.
func (s *source) loadManifest(ctx context.Context, move registry.Move) (*registry.Manifest, error) {
	// The release stores the manifest before it removes the snapshots, so they are read first.
	snapshots, snapshotsErr := s.Catalog.ListSnapshots(ctx, move.Volume)
	stored, storedErr := s.Registry.GetManifest(ctx, move.ID)
	if err := errors.Join(snapshotsErr, storedErr); err != nil || stored != nil {
		return stored, err
	}
	sealed, err := s.buildOffer(ctx, move)
	if record := cmp.Or[*catalog.Volume](move.Departed, sealed.Volume); record != nil && err == nil {
		return registry.NewManifest(*record, snapshots), nil
	}
	return nil, err
}

func (s *source) finishRelease(ctx context.Context, move registry.Move) error {
	if err := s.removeOrphanedSnapshots(ctx, move.Volume); err != nil {
		return err
	}
	return s.completeMove(ctx, move)
}

// handleSnapshots returns one page of the snapshots of a sealed volume, which no longer change.
func (s *source) handleSnapshots(ctx context.Context, peer string, request snapshotsRequest) ([]catalog.Snapshot, error) {
	move, err := s.getPeerMove(ctx, peer, request.Move, registry.Outgoing)
	if err != nil {
		return nil, err
	}
	if move.State == registry.Releasing || move.State == registry.Completed {
		return nil, nil // The destination has stored them all, and its catalog was restored since.
	}
	if move.Root.IsZero() || !move.State.NeedsSource() {
		return nil, fmt.Errorf("%w: move %s is %s", ErrWrongState, move.ID, move.State)
	}
	snapshots, err := s.Catalog.ListSnapshots(ctx, move.Volume)
	snapshots = snapshots[min(request.Offset, uint(len(snapshots))):]
	return snapshots[:min(snapshotsPerPage, len(snapshots))], err
}
