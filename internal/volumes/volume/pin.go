package volume

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/coalesce"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// pinnedState is one instant of a volume in a pinned root.
type pinnedState struct {
	volume catalog.Volume
	pin    catalog.Pin
	time   clock.Timestamp
	// isNewest means that the state is the last one of the root.
	isNewest bool
}

// pinner keeps the states that commands read from being collected.
type pinner struct {
	config    *Config
	destage   *destage.Service
	retention *retention.Clock
	tasks     *taskGroup
	registry  *Registry
	epochs    *Epochs
	flusher   *Flusher
	// presentReader is shared by the heads that are requested together.
	presentReader coalesce.Reader[clock.Timestamp]
}

// pinState pins a root that has the state of a volume at an instant. releasePin must follow.
func (p *pinner) pinState(ctx context.Context, name string, at Instant, purpose catalog.PinPurpose) (pinnedState, error) {
	state, err := p.pinLocalState(ctx, name, at, purpose)
	if err != nil || at.Snapshot != "" {
		return state, err
	}
	if err = checkOwnedAt(state.volume, at.Time); err != nil {
		p.releasePin(state.pin)
	}
	return state, err
}

// pinLocalState is pinState without regard to the writes that another cluster may have accepted.
func (p *pinner) pinLocalState(ctx context.Context, name string, at Instant, purpose catalog.PinPurpose) (state pinnedState, err error) {
	if at.Time != 0 && at.Snapshot != "" {
		return state, fmt.Errorf("%w: both time %s and snapshot %q are set", ErrInvalidArgument, at.Time, at.Snapshot)
	}
	volume, err := p.registry.getVolume(ctx, name)
	if err != nil {
		return state, err
	}
	pin := catalog.Pin{
		ID: id.NewRandom[id.Pin](), Volume: volume.ID, Purpose: purpose,
		Owner: catalog.Member{Node: p.config.Self, Boot: p.config.Boot},
	}
	if at.Snapshot != "" {
		state, err = p.pinSnapshot(ctx, volume, at.Snapshot, pin)
	} else {
		state, err = p.pinTime(ctx, volume, at.Time, pin)
	}
	if err != nil {
		p.releasePin(pin)
	}
	return state, err
}

func (p *pinner) pinSnapshot(ctx context.Context, volume catalog.Volume, name string, pin catalog.Pin) (pinnedState, error) {
	if _, err := p.registry.getSnapshot(ctx, volume, name); err != nil {
		return pinnedState{}, err
	}
	pin, snapshot, err := p.config.Catalog.PinSnapshot(ctx, pin, name)
	return pinnedState{volume: volume, pin: pin, time: snapshot.Time, isNewest: true}, err
}

// pinTime pins the state at instant, or the present state if instant is zero.
func (p *pinner) pinTime(ctx context.Context, volume catalog.Volume, instant clock.Timestamp, pin catalog.Pin) (pinnedState, error) {
	// A node that has missed a step back would take instant for its first pass.
	reading, err := clock.ReadConfirmed(ctx, p.config.Clock)
	if err != nil {
		return pinnedState{}, err
	}
	now := reading.Latest
	if volume.LostTail != nil {
		volume.AmbiguousTimes = nil // The publish below may shrink a range. The pinned record is checked again.
	}
	// An undo time selects the state before its restore, even if a clock step has made it ambiguous or put it in the future.
	checkUndoTime := func(volume catalog.Volume) error {
		volume.AmbiguousTimes = nil
		return checkInstant(volume, instant, max(now, instant))
	}
	mayBeUndoTime := instant != 0 && instant <= volume.LastRestore.UndoTime
	if err := checkInstant(volume, instant, now); err != nil && (!mayBeUndoTime || checkUndoTime(volume) != nil) {
		return pinnedState{}, err
	}
	// The barrier must start after every acknowledgement that precedes the instant.
	if err := clock.WaitUntilPast(ctx, p.config.Clock, min(cmp.Or(instant, now), now)); err != nil {
		return pinnedState{}, err
	}
	if instant == 0 || instant > volume.PublishedTime {
		// A restore or resize that is not pending now takes a timestamp after the instant.
		if err := p.flusher.resolvePendingStamp(ctx, volume.ID); err != nil {
			return pinnedState{}, err
		}
		if err := p.flusher.flushVolume(ctx, flushRequest{Volume: volume.ID}); err != nil {
			return pinnedState{}, err
		}
	}
	// An ambiguity moves from this state to the volume record, so the state is read first.
	clockState, err := p.retention.ReadState(ctx)
	if err != nil {
		return pinnedState{}, err
	}
	pin, volume, err = p.config.Catalog.PinVolume(ctx, pin)
	if err != nil {
		return pinnedState{}, err
	}
	state := pinnedState{volume: volume, pin: pin, time: cmp.Or(instant, max(now, volume.PublishedTime)), isNewest: instant == 0}
	p.epochs.closeLoss(&volume)
	volume.AmbiguousTimes = append(clockState.ListVolumeAmbiguities(volume), volume.AmbiguousTimes...)
	refusal := checkInstant(volume, instant, now)
	if refusal != nil && mayBeUndoTime && checkUndoTime(volume) == nil {
		if isUndoTime, err := p.isUndoTime(ctx, state); err != nil || isUndoTime {
			return state, err
		}
	}
	return state, refusal
}

// isUndoTime reports whether state.time is the undo time of a restore in the history of state.
func (p *pinner) isUndoTime(ctx context.Context, state pinnedState) (bool, error) {
	if state.time == state.volume.LastRestore.UndoTime {
		return true, nil
	}
	index, err := p.destage.OpenIndex(ctx, state.pin.Root, state.pin.Imports, pool.GetOptions{})
	if err != nil {
		return false, err
	}
	defer index.Close()
	// The time of an event is raised to that of the previous one, so only its detail identifies the instant.
	suffix := formatUndoDetail(state.time)
	return index.HasEventAfter(ctx, state.time, func(event timeindex.Event) bool {
		return event.Kind == timeindex.EventRestore && strings.HasSuffix(event.Detail, suffix)
	})
}

// formatUndoDetail returns the end of the detail of a restore event. It must match the stored events of all releases.
func formatUndoDetail(undoTime clock.Timestamp) string { return "; undo with " + undoTime.String() }

// pinWithoutHistory pins a new root that retains no instant but that of source. releasePin must follow.
func (p *pinner) pinWithoutHistory(ctx context.Context, source pinnedState) (pinnedState, error) {
	view, err := p.openView(ctx, source)
	if err != nil {
		return pinnedState{}, err
	}
	state := source
	state.pin.ID, state.isNewest = id.NewRandom[id.Pin](), true
	change := timeindex.Change{Time: source.time, RestoreTo: view}
	err = p.destage.CreateRoot(ctx, source.pin.Imports, change, func(root block.Hash, requireFloor catalog.Option) error {
		state.pin.Root = root
		_, err := p.config.Catalog.CreatePin(ctx, state.pin, requireFloor, catalog.RequirePin(source.pin.ID))
		return err
	})
	if err != nil {
		p.releasePin(state.pin)
	}
	return state, err
}

// checkInstant accepts a restorable instant, or zero for the present.
func checkInstant(volume catalog.Volume, instant, now clock.Timestamp) error {
	if err := checkNotDeleted(volume); err != nil || instant == 0 {
		return err
	}
	newError := func(reason string) error {
		return fmt.Errorf("%w: %s is %s; volume %q has history from %s to %s", ErrTimeOutOfRange, instant, reason, volume.Name, volume.EarliestTime, now)
	}
	if instant > now {
		return newError("in the future")
	}
	if instant < volume.EarliestTime {
		return newError("before the retention window")
	}
	if expired := volume.FindExpiredTimes(instant); !expired.IsZero() {
		return newError(fmt.Sprintf("expired, like all instants after %s and before %s", expired.From, expired.To))
	}
	for _, ambiguous := range volume.AmbiguousTimes {
		if ambiguous.Contains(instant) {
			return fmt.Errorf("%w: the instants of volume %q from %s to %s are ambiguous, because cluster time stepped or writes were lost with a log, a catalog or a cluster; "+
				"choose another time, such as %[5]s, or a snapshot, or run `varve volume salvage %[2]s --accept-inexact-times`",
				ErrTimeOutOfRange, volume.Name, ambiguous.Earliest, ambiguous.Latest, ambiguous.Earliest-1)
		}
	}
	return nil
}

// releasePin deletes pin in the background, so that a canceled command does not leak it.
func (p *pinner) releasePin(pin catalog.Pin) {
	p.tasks.startTask(func() {
		p.tasks.logFailure(p.tasks.ctx, p.config.Catalog.RemovePin(p.tasks.ctx, pin.ID), "cannot delete pin", "pin", pin.ID)
	})
}

// openView returns the view of state, which is readable while the pin exists.
func (p *pinner) openView(ctx context.Context, state pinnedState) (*timeindex.View, error) {
	index, err := p.destage.OpenIndex(ctx, state.pin.Root, state.pin.Imports, pool.GetOptions{})
	if err != nil {
		return nil, err
	}
	defer index.Close()
	if state.isNewest {
		return index.GetView(), nil
	}
	if defect.IsEnabled(defect.RestoreOffByOne) {
		return getViewBeforeLastWrite(ctx, index, state.volume.EarliestTime, state.time)
	}
	return index.GetViewAt(ctx, state.time)
}

// useView calls use with the state of a volume at an instant, which is pinned during the call.
func (p *pinner) useView(
	ctx context.Context, name string, at Instant, purpose catalog.PinPurpose, use func(pinnedState, *timeindex.View) error,
) (err error) {
	defer translateError(&err)
	state, err := p.pinState(ctx, name, at, purpose)
	if err != nil {
		return err
	}
	defer p.releasePin(state.pin)
	view, err := p.openView(ctx, state)
	if err != nil {
		return err
	}
	return use(state, view)
}

// useIndex calls use with an index that has all acknowledged writes, and is pinned during the call.
func (p *pinner) useIndex(ctx context.Context, name string, use func(pinnedState, *timeindex.Index) error) (err error) {
	defer translateError(&err)
	state, err := p.pinLocalState(ctx, name, Instant{}, catalog.PinRead)
	if err != nil {
		return err
	}
	defer p.releasePin(state.pin)
	index, err := p.destage.OpenIndex(ctx, state.pin.Root, state.pin.Imports, pool.GetOptions{})
	if err != nil {
		return err
	}
	defer index.Close()
	return use(state, index)
}
