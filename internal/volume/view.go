package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/pool"
)

// viewSyncTimeout bounds the wait for a node to end the export of a removed view.
const viewSyncTimeout = writerProgressTimeout

var errIdenticalView = errors.New("a concurrent request has created the same view")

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

// AttachAt exports a read-only view of an instant, beside the volume's writer. The view
// keeps that instant beyond the retention, until DetachView, the deletion or move of the volume, or the
// removal of its node. An identical view is reused.
func (m *Manager) AttachAt(ctx context.Context, request AttachAtRequest) (Attachment, error) {
	request.Node = cmp.Or(request.Node, m.config.Self)
	if err := m.checkTargetNode(request.Node); err != nil {
		return Attachment{}, err
	}
	return callTarget[Attachment](ctx, m, request.Node, attachAtMethod, request)
}

func (m *Manager) attachViewLocally(ctx context.Context, request AttachAtRequest) (Attachment, error) {
	state, err := m.pinState(ctx, request.Name, request.At, catalog.PinRead)
	if err != nil {
		return Attachment{}, err
	}
	defer m.releasePin(state.pin)
	if request.At.Snapshot == "" {
		// A view must also open on a full pool, so it then keeps the root with the history.
		isolated, err := m.pinWithoutHistory(ctx, state)
		if err == nil {
			defer m.releasePin(isolated.pin)
			state = isolated
		} else if !errors.Is(err, pool.ErrFull) {
			return Attachment{}, err
		}
	}
	record := viewRecord{
		Attachment: Attachment{ID: id.NewRandom[id.Attachment](), Node: m.config.Self, Time: state.time},
		Volume:     state.volume.ID, Name: request.Name, Device: request.Device, Pin: id.NewRandom[id.Pin](), IsNewest: state.isNewest,
	}
	for {
		existing, err := m.findIdenticalView(ctx, record)
		if err != nil || existing.ID != 0 {
			return existing, err
		}
		created, err := m.createView(ctx, record, state)
		if !errors.Is(err, errIdenticalView) {
			return created, err
		}
	}
}

// findIdenticalView returns the zero Attachment if this node has no view that is identical to requested.
func (m *Manager) findIdenticalView(ctx context.Context, requested viewRecord) (Attachment, error) {
	if err := m.syncViews(ctx); err != nil {
		return Attachment{}, err
	}
	if err := m.views.lock.Acquire(ctx, 1); err != nil {
		return Attachment{}, err
	}
	view := m.views.findIdenticalLocked(requested)
	m.views.lock.Release(1)
	if view == nil {
		return Attachment{}, nil
	}
	if err := notify.Wait(ctx, view.resumed); err != nil || view.info == (ExportInfo{}) {
		return Attachment{}, err
	}
	return view.getAttachment(), nil
}

// createView exports a view and then stores its record and pin.
func (m *Manager) createView(ctx context.Context, record viewRecord, state pinnedState) (_ Attachment, err error) {
	info, err := m.exportView(ctx, record, state)
	if err != nil {
		return Attachment{}, err
	}
	defer func() {
		if err != nil {
			m.unexportView(record.getExport())
		}
	}()
	// The export may have taken long, so the record is written even if the caller has left. A repeated request finds it.
	if err := m.views.lock.Acquire(m.ctx, 1); err != nil {
		return Attachment{}, err
	}
	defer m.views.lock.Release(1)
	if m.views.findIdenticalLocked(record) != nil {
		return Attachment{}, errIdenticalView
	}
	record.Attachment.URI = info.URI // The device is not recorded, because it changes with a reboot.
	pin := state.pin
	pin.ID, pin.Owner = record.Pin, catalog.Member{}
	_, err = m.config.Catalog.Transact(m.ctx, catalog.RequirePin(state.pin.ID), catalog.RequireVolume(state.volume, checkViewable),
		catalog.AddPin(pin), m.views.records.PutRecord(record.getKey(), record))
	if err != nil {
		return Attachment{}, err
	}
	view := newExportedView(record, info)
	m.views.exports[record.Attachment.ID] = view
	return view.getAttachment(), nil
}

// checkViewable accepts a volume that may have views: one that is not deleted, and that no move has fenced.
func checkViewable(volume catalog.Volume) error {
	if volume.Leaving == catalog.UnconfirmedMove {
		return checkNotDeleted(volume)
	}
	return checkMutable(volume, Precondition{})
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

// removeEndedViews removes the views of a volume that may have none.
func (m *Manager) removeEndedViews(ctx context.Context, volume catalog.Volume) error {
	if checkViewable(volume) == nil {
		return nil
	}
	return m.removeViews(ctx, volume.ID, 0)
}

func (m *Manager) removeViews(ctx context.Context, volumeID id.Volume, view id.Attachment) error {
	records, err := m.listViewRecords(ctx, "", volumeID)
	if err != nil {
		return err
	}
	records = slices.DeleteFunc(records, func(record viewRecord) bool { return view != 0 && record.Attachment.ID != view })
	return runForEach(records, func(record viewRecord) error { return m.removeView(ctx, record) })
}

func (m *Manager) removeView(ctx context.Context, record viewRecord) error {
	if err := m.deleteViewRecord(ctx, record); err != nil {
		return err
	}
	// A node that does not answer, or that cannot read the catalog, learns of the change from its watch.
	ctx, cancel := context.WithTimeout(ctx, viewSyncTimeout)
	defer cancel()
	_, _ = callNode[empty](ctx, m, record.Attachment.Node, writerTimeout, syncViewsMethod, empty{})
	return nil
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

// removeLeakedViews is removeEndedViews for all volumes, including those without a record. It finds
// what an interrupted command, a catalog restore or release 0.1.0 has left.
func (m *Manager) removeLeakedViews(ctx context.Context) error {
	records, err := m.listViewRecords(ctx, "", 0)
	if err != nil {
		return err
	}
	return runForEach(records, func(record viewRecord) error {
		volume, err := m.config.Catalog.GetVolume(ctx, record.Volume)
		if errors.Is(err, catalog.ErrNotFound) || err == nil && checkViewable(volume) != nil {
			return m.removeView(ctx, record)
		}
		return err
	})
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
