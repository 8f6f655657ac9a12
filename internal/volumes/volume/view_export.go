package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// viewSet holds the read-only attachments of this node.
type viewSet struct {
	config  *Config
	destage *destage.Service
	tasks   *taskGroup
	devices *deviceSet
	pins    *pinner
	records viewStore

	// lock guards exports, and makes a change of it one step with the read or write of the records.
	// It is not held while a view is opened, which waits for as long as its blocks are unreachable.
	lock    *semaphore.Weighted
	exports map[id.Attachment]*localView
	stalls  viewStallDetector
}

// localView is a view that this node exports, or is resuming.
type localView struct {
	record viewRecord
	// resumed is closed when no resumption is running. exported is then constant, and zero if the view ended first.
	resumed          chan struct{}
	cancelResumption context.CancelFunc
	exported         viewExport
}

// viewExport is the result of exportView.
type viewExport struct {
	info    ExportInfo
	backend Backend
}

func (v *localView) getAttachment() Attachment {
	attachment := v.record.Attachment
	attachment.ExportInfo = v.exported.info
	return attachment
}

// findIdenticalLocked returns a view with the volume, instant and kind of export of requested, or nil.
func (s *viewSet) findIdenticalLocked(requested viewRecord) *localView {
	for _, view := range s.exports {
		if r := view.record; r.Volume == requested.Volume && r.Attachment.Time == requested.Attachment.Time && r.Device == requested.Device {
			return view
		}
	}
	return nil
}

func newExportedView(record viewRecord, exported viewExport) *localView {
	view := &localView{record: record, exported: exported, resumed: make(chan struct{}), cancelResumption: func() {}}
	close(view.resumed)
	return view
}

func (s *viewSet) watchViews(ctx context.Context) error {
	return s.records.Watch(ctx, getViewPrefix(s.config.Self), func(map[string]catalog.Record[viewRecord]) {
		_ = retry.UntilSuccess(ctx, func() error { // It fails only when ctx ends.
			err := s.syncViews(ctx)
			s.tasks.logFailure(ctx, err, "cannot list read-only views; retrying")
			return err
		})
	})
}

// syncViews ends the exports of this node that have no view record, and starts to resume the missing ones.
func (s *viewSet) syncViews(ctx context.Context) error {
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.lock.Release(1)
	records, err := s.records.listViewRecords(ctx, getViewPrefix(s.config.Self), 0)
	if err != nil {
		return err
	}
	removed := maps.Clone(s.exports)
	for _, record := range records {
		delete(removed, record.Attachment.ID)
		if s.exports[record.Attachment.ID] == nil {
			s.exports[record.Attachment.ID] = s.startViewResumption(record)
		}
	}
	for attachment, view := range removed {
		view.cancelResumption()
		s.unexportView(view.record.getExport())
		delete(s.exports, attachment)
	}
	return nil
}

// startViewResumption exports the view of an earlier process, and retries until that succeeds or is canceled.
func (s *viewSet) startViewResumption(record viewRecord) *localView {
	ctx, cancel := context.WithCancel(s.tasks.ctx)
	view := &localView{record: record, resumed: make(chan struct{}), cancelResumption: cancel}
	s.tasks.startTask(func() {
		defer close(view.resumed)
		failureLog := rate.Sometimes{Interval: s.config.MaintenanceInterval}
		_ = retry.UntilSuccess(ctx, func() (err error) { // It fails only when ctx ends.
			if view.exported, err = s.resumeView(ctx, record); err != nil {
				failureLog.Do(func() {
					s.tasks.logFailure(ctx, err, "cannot export a read-only view; retrying", "volume", record.Name)
				})
			}
			return err
		})
		if ctx.Err() != nil && s.tasks.ctx.Err() == nil { // The export may have followed the unexportView of syncViews.
			view.exported = viewExport{}
			s.unexportView(record.getExport())
		}
	})
	return view
}

func (s *viewSet) resumeView(ctx context.Context, record viewRecord) (viewExport, error) {
	pin, err := s.config.Catalog.GetPin(ctx, record.Pin)
	if err != nil {
		return viewExport{}, err
	}
	return s.exportView(ctx, ctx, record, pinnedState{pin: pin, time: record.Attachment.Time, isNewest: record.IsNewest})
}

// exportView opens the view under ctx, and creates its socket and device under exportContext.
func (s *viewSet) exportView(ctx, exportContext context.Context, record viewRecord, state pinnedState) (viewExport, error) {
	view, err := s.pins.openView(ctx, state)
	if err != nil {
		return viewExport{}, err
	}
	backend := datapath.NewPastView(s.tasks.ctx, tail.Image{View: view, Reader: s.destage.OpenReader(state.pin.Imports)})
	s.stalls.addView(record.getExport(), backend)
	info, err := s.config.Exporter.Export(exportContext, record.getExport(), backend)
	if err != nil {
		s.unexportView(record.getExport())
		return viewExport{}, fmt.Errorf("export a view of volume %q on node %s: %w", record.Name, s.config.Self, err)
	}
	return viewExport{info: info, backend: backend}, nil
}

func (s *viewSet) unexportView(view Export) {
	s.stalls.removeView(view)
	s.config.Exporter.Unexport(view)
	s.devices.pruneDevices()
}

func (s *viewSet) attachViewLocally(ctx context.Context, request AttachAtRequest) (Attachment, error) {
	state, err := s.pins.pinState(ctx, request.Name, request.At, catalog.PinRead)
	if err != nil {
		return Attachment{}, err
	}
	defer s.pins.releasePin(state.pin)
	if request.At.Snapshot == "" {
		// A view must also open on a full pool, so it then keeps the root with the history.
		isolated, err := s.pins.pinWithoutHistory(ctx, state)
		if err == nil {
			defer s.pins.releasePin(isolated.pin)
			state = isolated
		} else if !errors.Is(err, pool.ErrFull) {
			return Attachment{}, err
		}
	}
	record := viewRecord{
		Attachment: Attachment{ID: id.NewRandom[id.Attachment](), Node: s.config.Self, Time: state.time},
		Volume:     state.volume.ID, Name: request.Name, Device: request.Device, Pin: id.NewRandom[id.Pin](), IsNewest: state.isNewest,
		SectorSize: state.volume.GetSectorSize(), RequestHash: request.Attempt.HashRequest(),
	}
	for {
		existing, err := s.findIdenticalView(ctx, record)
		if err == nil && existing.ID != 0 {
			if _, err = s.config.Catalog.Transact(ctx, s.records.markViewReused(existing, request.Attempt)); errors.Is(err, errViewChanged) {
				continue
			}
		}
		if err != nil || existing.ID != 0 {
			return existing, err
		}
		created, err := s.createView(ctx, record, state, request)
		if !errors.Is(err, errIdenticalView) {
			return created, err
		}
	}
}

// findIdenticalView returns the zero Attachment if this node has no view that is identical to requested.
func (s *viewSet) findIdenticalView(ctx context.Context, requested viewRecord) (Attachment, error) {
	if err := s.syncViews(ctx); err != nil {
		return Attachment{}, err
	}
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return Attachment{}, err
	}
	view := s.findIdenticalLocked(requested)
	s.lock.Release(1)
	if view == nil {
		return Attachment{}, nil
	}
	if err := notify.Wait(ctx, view.resumed); err != nil || view.exported.backend == nil {
		return Attachment{}, err
	}
	return s.restoreSocket(ctx, view)
}

// restoreSocket replaces the socket of a resumed view if it was deleted. It returns the zero Attachment if the view has ended.
func (s *viewSet) restoreSocket(ctx context.Context, view *localView) (Attachment, error) {
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return Attachment{}, err
	}
	defer s.lock.Release(1)
	export := view.record.getExport()
	if s.exports[export.Attachment] != view {
		return Attachment{}, nil
	}
	export.Device = false // The device stays as it is.
	if _, err := s.config.Exporter.Export(ctx, export, view.exported.backend); err != nil {
		return Attachment{}, fmt.Errorf("export a view of volume %q on node %s: %w", export.Name, s.config.Self, err)
	}
	return view.getAttachment(), nil
}

// createView exports a view and then stores its record and pin.
func (s *viewSet) createView(ctx context.Context, record viewRecord, state pinnedState, request AttachAtRequest) (_ Attachment, err error) {
	exported, err := s.exportView(ctx, s.tasks.ctx, record, state)
	if err != nil {
		return Attachment{}, err
	}
	defer func() {
		if err != nil {
			s.unexportView(record.getExport())
		}
	}()
	// The export may have taken long, so the record is written even if the caller has left. A repeated request finds it.
	if err := s.lock.Acquire(s.tasks.ctx, 1); err != nil {
		return Attachment{}, err
	}
	defer s.lock.Release(1)
	if s.findIdenticalLocked(record) != nil {
		return Attachment{}, errIdenticalView
	}
	record.Attachment.URI = exported.info.URI // The device is not recorded, because it changes with a reboot.
	pin := state.pin
	pin.ID, pin.Owner = record.Pin, catalog.Member{}
	checkVolume := func(volume catalog.Volume) error {
		return cmp.Or(checkViewable(volume), checkDetachCount(volume, request.DetachCount))
	}
	_, err = s.config.Catalog.Transact(s.tasks.ctx, catalog.RequirePin(state.pin.ID), catalog.RequireVolume(state.volume, checkVolume),
		s.config.Catalog.RequireLatestAttempt(request.Attempt), catalog.AddPin(pin), s.records.PutRecord(record.getKey(), record))
	if err != nil {
		return Attachment{}, err
	}
	view := newExportedView(record, exported)
	s.exports[record.Attachment.ID] = view
	return view.getAttachment(), nil
}
