package volume

import (
	"context"
	"fmt"
	"maps"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/volume/datapath"
	"github.com/varve-storage/varve/internal/volume/tail"
)

// viewSet holds the read-only attachments of this node.
type viewSet struct {
	records *catalog.Collection[viewRecord]
	// lock guards exports, and makes a change of it one step with the read or write of the records.
	// It is not held while a view is opened, which waits for as long as its blocks are unreachable.
	lock    *semaphore.Weighted
	exports map[id.Attachment]*localView
	stalls  viewStallDetector
}

// localView is a view that this node exports, or is resuming.
type localView struct {
	record viewRecord
	// resumed is closed when no resumption is running. info is then constant, and zero if the view ended first.
	resumed          chan struct{}
	cancelResumption context.CancelFunc
	info             ExportInfo
}

func newViewSet(c *catalog.Catalog) viewSet {
	return viewSet{records: catalog.NewCollection[viewRecord](c, catalog.ViewCollection), lock: semaphore.NewWeighted(1), exports: map[id.Attachment]*localView{}}
}

func (v *localView) getAttachment() Attachment {
	attachment := v.record.Attachment
	attachment.ExportInfo = v.info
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

func newExportedView(record viewRecord, info ExportInfo) *localView {
	view := &localView{record: record, info: info, resumed: make(chan struct{}), cancelResumption: func() {}}
	close(view.resumed)
	return view
}

func (m *Manager) watchViews(ctx context.Context) error {
	return m.views.records.Watch(ctx, getViewPrefix(m.config.Self), func(map[string]catalog.Record[viewRecord]) {
		_ = retry.UntilSuccess(ctx, func() error { // It fails only when ctx ends.
			err := m.syncViews(ctx)
			m.logFailure(ctx, err, "cannot list read-only views; retrying")
			return err
		})
	})
}

// syncViews ends the exports of this node that have no view record, and starts to resume the missing ones.
func (m *Manager) syncViews(ctx context.Context) error {
	if err := m.views.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.views.lock.Release(1)
	records, err := m.listViewRecords(ctx, getViewPrefix(m.config.Self), 0)
	if err != nil {
		return err
	}
	removed := maps.Clone(m.views.exports)
	for _, record := range records {
		delete(removed, record.Attachment.ID)
		if m.views.exports[record.Attachment.ID] == nil {
			m.views.exports[record.Attachment.ID] = m.startViewResumption(record)
		}
	}
	for attachment, view := range removed {
		view.cancelResumption()
		m.unexportView(view.record.getExport())
		delete(m.views.exports, attachment)
	}
	return nil
}

// startViewResumption exports the view of an earlier process, and retries until that succeeds or is canceled.
func (m *Manager) startViewResumption(record viewRecord) *localView {
	ctx, cancel := context.WithCancel(m.ctx)
	view := &localView{record: record, resumed: make(chan struct{}), cancelResumption: cancel}
	m.startTask(func() {
		defer close(view.resumed)
		failureLog := rate.Sometimes{Interval: m.config.MaintenanceInterval}
		_ = retry.UntilSuccess(ctx, func() (err error) { // It fails only when ctx ends.
			if view.info, err = m.resumeView(ctx, record); err != nil {
				failureLog.Do(func() { m.logFailure(ctx, err, "cannot export a read-only view; retrying", "volume", record.Name) })
			}
			return err
		})
		if ctx.Err() != nil && m.ctx.Err() == nil { // The export may have followed the unexportView of syncViews.
			view.info = ExportInfo{}
			m.unexportView(record.getExport())
		}
	})
	return view
}

func (m *Manager) resumeView(ctx context.Context, record viewRecord) (ExportInfo, error) {
	pin, err := m.config.Catalog.GetPin(ctx, record.Pin)
	if err != nil {
		return ExportInfo{}, err
	}
	return m.exportView(ctx, record, pinnedState{pin: pin, time: record.Attachment.Time, isNewest: record.IsNewest})
}

func (m *Manager) exportView(ctx context.Context, record viewRecord, state pinnedState) (ExportInfo, error) {
	view, err := m.openView(ctx, state)
	if err != nil {
		return ExportInfo{}, err
	}
	backend := datapath.NewPastView(m.ctx, tail.Image{View: view, Reader: m.destage.OpenReader(state.pin.Imports)})
	m.views.stalls.addView(record.getExport(), backend)
	info, err := m.config.Exporter.Export(record.getExport(), backend)
	if err != nil {
		m.unexportView(record.getExport())
		return ExportInfo{}, fmt.Errorf("export a view of volume %q on node %s: %w", record.Name, m.config.Self, err)
	}
	return info, nil
}

func (m *Manager) unexportView(view Export) {
	m.views.stalls.removeView(view)
	m.config.Exporter.Unexport(view)
	m.pruneDevices()
}
