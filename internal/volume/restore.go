package volume

import (
	"context"
	"fmt"
	"sync"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/volume/datapath"
	"github.com/varve-storage/varve/internal/volume/destage"
)

// restoreTarget is the progress of a restore for one volume.
type restoreTarget struct {
	source pinnedState
	result RestoreResult
}

// Restore rolls volumes back to one instant and leaves them detached. A restore is part
// of the history, so restoring to its UndoTime reverts it. A volume keeps its size.
//
// The instant is validated and pinned for all volumes before any is fenced. If that
// fails, Restore returns no results and has changed nothing. Otherwise it returns one
// result for each distinct name, and the errors of those results.
func (m *Manager) Restore(ctx context.Context, request RestoreRequest) ([]RestoreResult, error) {
	targets := listRestoreTargets(request.Names)
	if len(targets) == 0 || request.To == (Instant{}) {
		return nil, fmt.Errorf("%w: a restore needs at least one volume, and a time or a snapshot", ErrInvalidArgument)
	}
	defer func() {
		for _, target := range targets {
			if target.source.pin.ID != 0 {
				m.releasePin(target.source.pin)
			}
		}
	}()
	if err := runForEach(targets, func(target *restoreTarget) error { return m.prepareRestore(ctx, request, target) }); err != nil {
		return nil, err
	}

	execute := m.restoreVolume
	if request.DryRun {
		execute = m.previewRestore
	}
	var reportMutex sync.Mutex
	err := runForEach(targets, func(target *restoreTarget) error {
		if err := execute(ctx, request, target); err != nil {
			target.result.Err = fmt.Errorf("restore volume %q: %w", target.result.Name, err)
		}
		if request.OnResult != nil {
			reportMutex.Lock()
			defer reportMutex.Unlock()
			request.OnResult(target.result)
		}
		return target.result.Err
	})
	results := make([]RestoreResult, len(targets))
	for index, target := range targets {
		results[index] = target.result
	}
	return results, err
}

func listRestoreTargets(names []string) []*restoreTarget {
	var targets []*restoreTarget
	isListed := map[string]bool{}
	for _, name := range names {
		if !isListed[name] {
			isListed[name] = true
			targets = append(targets, &restoreTarget{result: RestoreResult{Name: name}})
		}
	}
	return targets
}

func (r RestoreRequest) checkVolume(volume *catalog.Volume) error {
	return checkTakeover(*volume, r.Preconditions[volume.Name], r.Force)
}

func (m *Manager) prepareRestore(ctx context.Context, request RestoreRequest, target *restoreTarget) (err error) {
	defer translateError(&err)
	volume, err := m.getVolume(ctx, target.result.Name)
	if err != nil {
		return err
	}
	if err := request.checkVolume(&volume); err != nil {
		return err
	}
	source, err := m.pinState(ctx, volume.Name, request.To, catalog.PinRestore)
	if err == nil {
		target.source, target.result.RestoredTo = source, source.time
	}
	return err
}

func (m *Manager) restoreVolume(ctx context.Context, request RestoreRequest, target *restoreTarget) (err error) {
	defer translateError(&err)
	view, err := m.openView(ctx, target.source)
	if err != nil {
		return err
	}
	volume, err := m.Fence(ctx, target.source.volume, request.checkVolume)
	if err != nil {
		return err
	}
	pin, options := target.source.pin, requireEpoch(volume.Epoch)
	options.ExtraImports = pin.Imports
	publisher, err := m.destage.OpenPublisher(ctx, volume, options)
	if err != nil {
		return err
	}
	defer publisher.Close()

	now := m.config.Clock.ReadInterval()
	stamp := max(volume.PublishedTime+1, now.Latest)
	restore := catalog.VolumeRestore{To: target.source.time, UndoTime: stamp - 1, Sequence: volume.PublishedSequence}
	// The state before a repeated restore is the restored one, so only the first one's undo time undoes anything.
	if last := volume.LastRestore; last.To == restore.To && last.Sequence == restore.Sequence && last.UndoTime >= volume.EarliestTime {
		restore = last
	}
	event := timeindex.Event{Time: stamp, Kind: timeindex.EventRestore, Detail: fmt.Sprintf("to %s; undo with %s", restore.To, restore.UndoTime)}
	isAmbiguous := false
	err = publisher.Publish(ctx, nil, destage.Change{
		Index:   timeindex.Change{Time: stamp, RestoreTo: view, Events: []timeindex.Event{event}},
		Options: []catalog.Option{catalog.RequirePin(pin.ID)},
		Mutate: func(volume *catalog.Volume) error {
			volume.LastRestore = restore
			volume.Imports = destage.MergeImports(volume.Imports, pin.Imports)
			_, isAmbiguous = datapath.MarkAmbiguousTimes(volume, now, stamp)
			return nil
		},
	})
	if err != nil {
		return err
	}
	target.result.UndoTime = restore.UndoTime
	if isAmbiguous {
		return nil
	}
	return clock.WaitUntilPast(ctx, m.config.Clock, stamp)
}

func (m *Manager) previewRestore(ctx context.Context, request RestoreRequest, target *restoreTarget) error {
	if !request.CountChanges {
		return nil
	}
	past, err := m.openView(ctx, target.source)
	if err != nil {
		return err
	}
	return m.useView(ctx, target.result.Name, Instant{}, catalog.PinRead, func(_ pinnedState, present *timeindex.View) (err error) {
		target.result.ChangedBytes, err = countChangedBytes(ctx, past, present)
		return err
	})
}

func countChangedBytes(ctx context.Context, a, b *timeindex.View) (byteCount uint64, err error) {
	err = timeindex.Diff(ctx, a, b, func(_ block.Index, count uint64) bool {
		byteCount += count * block.Size
		return true
	})
	return byteCount, err
}
