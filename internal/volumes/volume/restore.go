package volume

import (
	"cmp"
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// Restorer rolls volumes back.
type Restorer struct {
	config   *Config
	destage  *destage.Service
	registry *Registry
	plans    *RestorePlans
	pins     *pinner
	fencer   *Fencer
}

// Restore rolls a volume back to an instant and leaves it detached. A restore is part
// of the history, so restoring to its UndoTime reverts it. The volume keeps its size.
// The instant is validated and pinned before the writer is fenced.
// A request whose Precondition or PlanID shows that it has taken effect returns that result.
func (r *Restorer) Restore(ctx context.Context, request RestoreRequest) (RestoreResult, error) {
	plan, err := r.plans.newPlanGuard(ctx, request.PlanID)
	if err != nil {
		return RestoreResult{}, err
	}
	result, err := r.executeRestore(ctx, request, plan)
	if err != nil && !request.DryRun {
		return r.findCompletedRestore(ctx, request, plan, err)
	}
	return result, err
}

// findCompletedRestore returns the last restore of the volume if it satisfies request, and otherwise restoreErr.
func (r *Restorer) findCompletedRestore(ctx context.Context, request RestoreRequest, plan *planGuard, restoreErr error) (RestoreResult, error) {
	volume, err := r.registry.getVolume(ctx, request.Name)
	if err != nil {
		return RestoreResult{}, restoreErr
	}
	last, instant := volume.LastRestore, request.To.Time
	if request.To.Snapshot != "" {
		snapshot, _ := r.registry.getSnapshot(ctx, volume, request.To.Snapshot) // restoreErr is reported instead.
		instant = snapshot.Time
	}
	isRepetition := volume.Epoch > last.FencedEpoch && request.Precondition == Precondition{Volume: volume.ID, Epoch: last.FencedEpoch}
	if last.Time == 0 || last.To != instant || !isRepetition && !plan.isRestoredSinceRequest(volume) {
		return RestoreResult{}, restoreErr
	}
	result := RestoreResult{RestoredTo: last.To, UndoTime: last.UndoTime, IsAlreadyRestored: !isRepetition}
	return result, clock.WaitUntilPast(ctx, r.config.Clock, min(last.Time, r.config.Clock.ReadInterval().Latest))
}

func (r *Restorer) executeRestore(ctx context.Context, request RestoreRequest, plan *planGuard) (RestoreResult, error) {
	source, err := r.pinRestoreSource(ctx, request)
	if err != nil {
		return RestoreResult{}, err
	}
	defer r.pins.releasePin(source.pin)

	result := RestoreResult{RestoredTo: source.time}
	if !request.DryRun {
		result.UndoTime, err = r.restoreVolume(ctx, request, plan, source)
	} else if request.CountChanges {
		result.ChangedBytes, err = r.previewRestore(ctx, request.Name, source)
	}
	if err != nil {
		return RestoreResult{}, fmt.Errorf("restore volume %q: %w", request.Name, err)
	}
	return result, nil
}

// checkVolume also accepts the state that an interrupted attempt of the request has left. instant is zero until it is resolved.
func (r RestoreRequest) checkVolume(volume *catalog.Volume, instant clock.Timestamp) error {
	fence, precondition := volume.RestoreFence, r.Precondition
	isOwnFence := fence.To != 0 && fence.RequestEpoch == precondition.Epoch && (instant == 0 || instant == fence.To)
	if isOwnFence && volume.Attachment == nil && volume.Epoch == fence.FencedEpoch+1 {
		precondition.Epoch = volume.Epoch
	}
	return checkTakeover(*volume, precondition, r.Force)
}

// getEpoch returns the epoch that identifies the request, whose fence ends that of unfenced.
func (r RestoreRequest) getEpoch(unfenced catalog.Volume) id.Epoch {
	if r.Precondition.Volume == 0 {
		return unfenced.Epoch
	}
	return r.Precondition.Epoch
}

func (r *Restorer) pinRestoreSource(ctx context.Context, request RestoreRequest) (_ pinnedState, err error) {
	defer translateError(&err)
	if request.To == (Instant{}) {
		return pinnedState{}, fmt.Errorf("%w: a restore needs a time or a snapshot", ErrInvalidArgument)
	}
	volume, err := r.registry.getVolume(ctx, request.Name)
	if err != nil {
		return pinnedState{}, err
	}
	if err := request.checkVolume(&volume, 0); err != nil {
		return pinnedState{}, err
	}
	return r.pins.pinState(ctx, volume.Name, request.To, catalog.PinRestore)
}

func (r *Restorer) restoreVolume(ctx context.Context, request RestoreRequest, plan *planGuard, source pinnedState) (undoTime clock.Timestamp, err error) {
	defer translateError(&err)
	view, err := r.pins.openView(ctx, source)
	if err != nil {
		return 0, err
	}
	var unfenced catalog.Volume
	requirePlan := func(tx *catalog.Transaction) error { return plan.checkPending(tx, unfenced, source.time) }
	volume, err := r.fencer.fenceWithConditions(ctx, source.volume, func(volume *catalog.Volume) error {
		unfenced = *volume
		err := request.checkVolume(volume, source.time)
		volume.RestoreFence = catalog.RestoreFence{RequestEpoch: request.getEpoch(unfenced), FencedEpoch: unfenced.Epoch, To: source.time}
		return err
	}, requirePlan)
	if err != nil {
		return 0, err
	}
	restore := catalog.VolumeRestore{
		To: source.time, FencedEpoch: request.getEpoch(unfenced), PlanID: request.PlanID, RequestRevision: cmp.Or(plan.record.Revision, volume.Revision),
	}
	err = r.fencer.flusher.publishWithTimestamp(ctx, volume, func(volume catalog.Volume) (err error) {
		undoTime, err = r.publishRestore(ctx, volume, restore, source.pin, view, requirePlan)
		return err
	})
	return undoTime, err
}

// publishRestore timestamps and publishes restore, or returns errTimestampRevoked.
func (r *Restorer) publishRestore(
	ctx context.Context, volume catalog.Volume, restore catalog.VolumeRestore, pin catalog.Pin, view *timeindex.View, requirePlan catalog.Option,
) (undoTime clock.Timestamp, err error) {
	pending, options := volume.PendingStamp, requireEpoch(volume.Epoch)
	options.ExtraImports = pin.Imports
	publisher, err := r.destage.OpenPublisher(ctx, volume, options)
	if err != nil {
		return 0, err
	}
	defer publisher.Close()

	now, err := clock.ReadConfirmed(ctx, r.config.Clock)
	if err != nil {
		return 0, err
	}
	timestamp := max(volume.PublishedTime+1, now.Latest)
	restore.Time, restore.UndoTime, restore.Sequence = timestamp, timestamp-1, volume.PublishedSequence
	// The state before a repeated restore is the restored one, so only the first one's undo time undoes anything.
	last := volume.LastRestore
	isUndoRetained := last.UndoTime >= volume.EarliestTime && volume.FindExpiredTimes(last.UndoTime).IsZero()
	if last.To == restore.To && last.Sequence == restore.Sequence && isUndoRetained {
		restore.UndoTime = last.UndoTime
	}
	event := timeindex.Event{Time: timestamp, Kind: timeindex.EventRestore, Detail: "to " + restore.To.String() + formatUndoDetail(restore.UndoTime)}
	isAmbiguous := false
	err = publisher.Publish(ctx, nil, destage.Change{
		Index:   timeindex.Change{Time: timestamp, RestoreTo: view, Events: []timeindex.Event{event}},
		Options: []catalog.Option{catalog.RequirePin(pin.ID), requirePlan},
		Mutate: func(volume *catalog.Volume) error {
			// The record has restore already if the reply to this transaction was lost.
			if err := commitTimestamp(volume, pending, timestamp); err != nil && volume.LastRestore != restore {
				return err
			}
			volume.LastRestore, volume.RestoreFence = restore, catalog.RestoreFence{}
			volume.Imports = destage.MergeImports(volume.Imports, pin.Imports)
			_, isAmbiguous = datapath.MarkAmbiguousTimes(volume, now, timestamp)
			return nil
		},
	})
	if err != nil {
		return 0, err
	}
	if isAmbiguous {
		return restore.UndoTime, nil
	}
	return restore.UndoTime, clock.WaitUntilPast(ctx, r.config.Clock, timestamp)
}

func (r *Restorer) previewRestore(ctx context.Context, name string, source pinnedState) (changedBytes uint64, err error) {
	past, err := r.pins.openView(ctx, source)
	if err != nil {
		return 0, err
	}
	err = r.pins.useView(ctx, name, Instant{}, catalog.PinRead, func(_ pinnedState, present *timeindex.View) (err error) {
		changedBytes, err = countChangedBytes(ctx, past, present)
		return err
	})
	return changedBytes, err
}

func countChangedBytes(ctx context.Context, a, b *timeindex.View) (byteCount uint64, err error) {
	err = timeindex.Diff(ctx, a, b, func(_ block.Index, count uint64) bool {
		byteCount += count * block.Size
		return true
	})
	return byteCount, err
}
