package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/volume/datapath"
	"github.com/varve-storage/varve/internal/volume/tail"
)

// viewRecord is the catalog record of a read-only attachment. Field names are part of the stored format.
type viewRecord struct {
	Attachment Attachment
	Volume     id.Volume
	Name       string
	Device     bool
	// Pin has no owner, so that the view survives a restart of its node.
	Pin      id.Pin
	IsNewest bool
}

func (r viewRecord) getKey() string {
	return getViewPrefix(r.Attachment.Node) + r.Attachment.ID.String()
}

func (r viewRecord) getExport() Export {
	return Export{Volume: r.Volume, Attachment: r.Attachment.ID, Name: r.Name, Device: r.Device}
}

func getViewPrefix(node id.Node) string { return string(node) + "/" }

// viewSet holds the read-only attachments of this node.
type viewSet struct {
	records *catalog.Collection[viewRecord]
	// lock guards exports, and makes an export and the write of its record one step.
	lock    *semaphore.Weighted
	exports map[id.Attachment]exportedView
}

type exportedView struct {
	export Export
	info   ExportInfo
}

func newViewSet(c *catalog.Catalog) viewSet {
	return viewSet{records: catalog.NewCollection[viewRecord](c, "volume-view"), lock: semaphore.NewWeighted(1), exports: map[id.Attachment]exportedView{}}
}

// AttachAt exports a read-only view of an instant, beside the volume's writer. The view
// keeps that instant beyond the retention, until DetachView or the removal of its node. An identical view is reused.
func (m *Manager) AttachAt(ctx context.Context, request AttachAtRequest) (Attachment, error) {
	request.Node = cmp.Or(request.Node, m.config.Self)
	if err := m.checkTargetNode(request.Node); err != nil {
		return Attachment{}, err
	}
	return callNode[Attachment](ctx, m, request.Node, targetTimeout, attachAtMethod, request)
}

func (m *Manager) attachViewLocally(ctx context.Context, request AttachAtRequest) (Attachment, error) {
	state, err := m.pinState(ctx, request.Name, request.At, catalog.PinRead)
	if err != nil {
		return Attachment{}, err
	}
	defer m.releasePin(state.pin)
	if err := m.views.lock.Acquire(ctx, 1); err != nil {
		return Attachment{}, err
	}
	defer m.views.lock.Release(1)
	existing, err := m.listViewRecords(ctx, getViewPrefix(m.config.Self), state.volume.ID)
	if err != nil {
		return Attachment{}, err
	}
	for _, record := range existing {
		exported, isExported := m.views.exports[record.Attachment.ID]
		if record.Attachment.Time == state.time && record.Device == request.Device && isExported {
			record.Attachment.ExportInfo = exported.info
			return record.Attachment, nil
		}
	}

	pin := state.pin
	pin.ID, pin.Owner = id.NewRandom[id.Pin](), catalog.Member{}
	record := viewRecord{
		Attachment: Attachment{ID: id.NewRandom[id.Attachment](), Node: m.config.Self, Time: state.time},
		Volume:     state.volume.ID, Name: request.Name, Device: request.Device, Pin: pin.ID, IsNewest: state.isNewest,
	}
	info, err := m.exportView(ctx, record, state)
	if err != nil {
		return Attachment{}, err
	}
	record.Attachment.URI = info.URI // The device is not recorded, because it changes with a reboot.
	// The export exists, so the record must be written even if the caller leaves.
	_, err = m.config.Catalog.Transact(m.ctx, catalog.RequirePin(state.pin.ID), catalog.RequireVolume(state.volume, checkNotDeleted),
		catalog.AddPin(pin), m.views.records.PutRecord(record.getKey(), record))
	if err != nil {
		m.unexportView(record.getExport())
	}
	record.Attachment.ExportInfo = info
	return record.Attachment, err
}

// ListViews returns the read-only attachments of a volume.
func (m *Manager) ListViews(ctx context.Context, name string) ([]Attachment, error) {
	volume, err := m.getVolume(ctx, name)
	if err != nil {
		return nil, err
	}
	records, err := m.listViewRecords(ctx, "", volume.ID)
	var views []Attachment
	for _, record := range records {
		views = append(views, record.Attachment)
	}
	return views, err
}

// DetachView ends a read-only attachment of a volume, if it exists, or all of them if view is zero.
func (m *Manager) DetachView(ctx context.Context, name string, view id.Attachment) error {
	volume, err := m.getVolume(ctx, name)
	if err != nil {
		return err
	}
	if err := m.checkViewsUnused(ctx, volume.ID, view); err != nil {
		return err
	}
	return m.removeViews(ctx, volume.ID, view)
}

func (m *Manager) removeViews(ctx context.Context, volumeID id.Volume, view id.Attachment) error {
	records, err := m.listViewRecords(ctx, "", volumeID)
	if err != nil {
		return err
	}
	return runForEach(records, func(record viewRecord) error {
		if view != 0 && record.Attachment.ID != view {
			return nil
		}
		if err := m.deleteViewRecord(ctx, record); err != nil {
			return err
		}
		// A node that does not answer learns of the change from its watch.
		_, _ = callNode[empty](ctx, m, record.Attachment.Node, writerTimeout, syncViewsMethod, empty{})
		return nil
	})
}

func (m *Manager) deleteViewRecord(ctx context.Context, record viewRecord) error {
	return m.views.records.Delete(ctx, record.getKey(), catalog.DeletePin(record.Pin))
}

// listOrphanedViews returns, by pin, the views whose node was drained or declared destroyed.
func (m *Manager) listOrphanedViews(ctx context.Context, members *membership.Snapshot) (map[id.Pin]viewRecord, error) {
	records, err := m.listViewRecords(ctx, "", 0)
	orphaned := map[id.Pin]viewRecord{}
	for _, record := range records {
		if node, exists := members.GetNode(record.Attachment.Node); !exists || node.State == membership.Destroyed {
			orphaned[record.Pin] = record
		}
	}
	return orphaned, err
}

// listViewRecords returns the records under keyPrefix, of all volumes if volumeID is zero.
func (m *Manager) listViewRecords(ctx context.Context, keyPrefix string, volumeID id.Volume) ([]viewRecord, error) {
	records, err := m.views.records.List(ctx, keyPrefix)
	var selected []viewRecord
	for _, record := range records {
		if volumeID == 0 || record.Value.Volume == volumeID {
			selected = append(selected, record.Value)
		}
	}
	return selected, err
}

func (m *Manager) watchViews(ctx context.Context) error {
	return m.views.records.Watch(ctx, getViewPrefix(m.config.Self), func(map[string]catalog.Record[viewRecord]) {
		m.logFailure(ctx, m.syncViews(ctx), "cannot export read-only views")
	})
}

// syncViews makes the exports of this node match its view records.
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
		if _, isExported := m.views.exports[record.Attachment.ID]; !isExported {
			err = errors.Join(err, m.resumeView(ctx, record))
		}
	}
	for _, view := range removed {
		m.unexportView(view.export)
	}
	return err
}

func (m *Manager) resumeView(ctx context.Context, record viewRecord) error {
	pin, err := m.config.Catalog.GetPin(ctx, record.Pin)
	if err == nil {
		_, err = m.exportView(ctx, record, pinnedState{pin: pin, time: record.Attachment.Time, isNewest: record.IsNewest})
	}
	return err
}

// exportView requires m.views.lock.
func (m *Manager) exportView(ctx context.Context, record viewRecord, state pinnedState) (ExportInfo, error) {
	view, err := m.openView(ctx, state)
	if err != nil {
		return ExportInfo{}, err
	}
	backend := datapath.NewPastView(m.ctx, tail.Image{View: view, Reader: m.destage.OpenReader(state.pin.Imports)})
	info, err := m.config.Exporter.Export(record.getExport(), backend)
	if err != nil {
		m.unexportView(record.getExport())
		return ExportInfo{}, fmt.Errorf("export a view of volume %q on node %s: %w", record.Name, m.config.Self, err)
	}
	m.views.exports[record.Attachment.ID] = exportedView{export: record.getExport(), info: info}
	return info, nil
}

// unexportView requires m.views.lock.
func (m *Manager) unexportView(view Export) {
	m.config.Exporter.Unexport(view)
	delete(m.views.exports, view.Attachment)
	m.pruneDevices()
}
