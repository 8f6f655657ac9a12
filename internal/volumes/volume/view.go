package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// viewSyncTimeout bounds the wait for a node to end the export of a removed view.
const viewSyncTimeout = writerProgressTimeout

var errIdenticalView = errors.New("a concurrent request has created the same view")

// Views creates, lists and ends the read-only attachments of all nodes.
type Views struct {
	config   *Config
	peers    *peerClient
	tasks    *taskGroup
	registry *Registry
	records  viewStore
}

// AttachAt exports a read-only view of an instant, beside the volume's writer. The view
// keeps that instant beyond the retention, until DetachView, the deletion or move of the volume, or the
// removal of its node. An identical view on that node is reused. A repeated attempt ends any other view that its request has created.
func (v *Views) AttachAt(ctx context.Context, request AttachAtRequest) (view Attachment, err error) {
	defer func() { err = cmp.Or(err, v.removeSupersededViews(ctx, request.Attempt, view.ID)) }()
	request.Node = cmp.Or(request.Node, v.config.Self)
	if err := v.peers.checkTargetNode(request.Node); err != nil {
		return Attachment{}, err
	}
	return callAttachTarget(ctx, v.peers, v.tasks, request.Node, request.Attempt, attachAtMethod, request)
}

// removeSupersededViews removes the views of the earlier attempts of a request, except result and those that another request has reused.
func (v *Views) removeSupersededViews(ctx context.Context, attempt catalog.Attempt, result id.Attachment) error {
	if attempt.Number == 0 {
		return nil
	}
	records, err := v.records.listViewRecords(ctx, "", 0)
	if err != nil {
		return err
	}
	for _, record := range records {
		if record.RequestHash != attempt.HashRequest() || record.Attachment.ID == result {
			continue
		}
		err := v.removeView(ctx, record, v.config.Catalog.RequireLatestAttempt(attempt), v.records.requireRequestHash(record))
		if err != nil && !errors.Is(err, errViewChanged) {
			return err
		}
	}
	return nil
}

// FindViewNode returns a node that answers and has a view that AttachAt would reuse for request, or the empty name.
// If candidates is not empty, the node is one of them.
func (v *Views) FindViewNode(ctx context.Context, request AttachAtRequest, candidates []id.Node) (id.Node, error) {
	volume, err := v.registry.getVolume(ctx, request.Name)
	if err != nil {
		return "", err
	}
	instant := request.At.Time
	if request.At.Snapshot != "" {
		snapshot, err := v.registry.getSnapshot(ctx, volume, request.At.Snapshot)
		if err != nil {
			return "", err
		}
		instant = snapshot.Time
	}
	records, err := v.records.listViewRecords(ctx, "", volume.ID)
	for _, record := range records {
		node := record.Attachment.Node
		if record.Attachment.Time != instant || record.Device != request.Device || len(candidates) > 0 && !slices.Contains(candidates, node) {
			continue
		}
		member, _ := v.config.Members.GetSnapshot().GetNode(node)
		if member.CanCoordinate() && v.peers.checkTargetNode(node) == nil && v.peers.callOptionalNode(ctx, node, pingMethod, empty{}) == nil {
			return node, nil
		}
	}
	return "", err
}

// checkViewable accepts a volume that may have views: one that is not deleted, and that no move has fenced.
func checkViewable(volume catalog.Volume) error {
	if volume.Leaving == catalog.UnconfirmedMove {
		return checkNotDeleted(volume)
	}
	return checkMutable(volume, Precondition{})
}

// DetachView ends a read-only attachment of a volume, if it exists, or all of them if view is zero.
func (v *Views) DetachView(ctx context.Context, name string, view id.Attachment) error {
	volume, err := v.registry.getVolume(ctx, name)
	if err != nil {
		return err
	}
	if err := v.checkViewsUnused(ctx, volume.ID, view); err != nil {
		return err
	}
	return v.removeViews(ctx, volume.ID, view)
}

// DetachViews ends the pending attach requests of a volume, and its views on node or, if that is empty, on all nodes.
func (v *Views) DetachViews(ctx context.Context, name string, node id.Node) error {
	volume, err := v.registry.getVolume(ctx, name)
	if err != nil {
		return err
	}
	if _, err := v.registry.cancelPendingAttaches(ctx, volume); err != nil {
		return err
	}
	views, err := v.ListViews(ctx, name)
	for _, view := range views {
		if err == nil && (node == "" || view.Node == node) {
			err = v.DetachView(ctx, name, view.ID)
		}
	}
	return err
}

// removeEndedViews removes the views of a volume that may have none.
func (v *Views) removeEndedViews(ctx context.Context, volume catalog.Volume) error {
	if checkViewable(volume) == nil {
		return nil
	}
	return v.removeViews(ctx, volume.ID, 0)
}

func (v *Views) removeViews(ctx context.Context, volumeID id.Volume, view id.Attachment) error {
	records, err := v.records.listViewRecords(ctx, "", volumeID)
	if err != nil {
		return err
	}
	records = slices.DeleteFunc(records, func(record viewRecord) bool { return view != 0 && record.Attachment.ID != view })
	return runForEach(records, func(record viewRecord) error { return v.removeView(ctx, record) })
}

func (v *Views) removeView(ctx context.Context, record viewRecord, conditions ...catalog.Option) error {
	if err := v.records.deleteViewRecord(ctx, record, conditions...); err != nil {
		return err
	}
	// A node that does not answer, or that cannot read the catalog, learns of the change from its watch.
	ctx, cancel := context.WithTimeout(ctx, viewSyncTimeout)
	defer cancel()
	_ = v.peers.callOptionalNode(ctx, record.Attachment.Node, syncViewsMethod, empty{})
	return nil
}

// removeLeakedViews is removeEndedViews for all volumes, including those without a record. It finds
// what an interrupted command, a catalog restore or release 0.1.0 has left.
func (v *Views) removeLeakedViews(ctx context.Context) error {
	records, err := v.records.listViewRecords(ctx, "", 0)
	if err != nil {
		return err
	}
	return runForEach(records, func(record viewRecord) error {
		volume, err := v.config.Catalog.GetVolume(ctx, record.Volume)
		if errors.Is(err, catalog.ErrNotFound) || err == nil && checkViewable(volume) != nil {
			return v.removeView(ctx, record)
		}
		return err
	})
}

// checkViewsUnused is confirmDeviceUnused for the views that DetachView selects.
func (v *Views) checkViewsUnused(ctx context.Context, volumeID id.Volume, view id.Attachment) error {
	records, err := v.records.listViewRecords(ctx, "", volumeID)
	if err != nil {
		return err
	}
	return runForEach(records, func(record viewRecord) error {
		if !record.Device || view != 0 && record.Attachment.ID != view {
			return nil
		}
		return v.peers.confirmDeviceUnused(ctx, record.Attachment.Node, record.getExport())
	})
}

// View describes a read-only attachment.
type View struct {
	Attachment
	VolumeName string
	HasDevice  bool
}

// ListViews returns the views of a volume, or of all volumes if name is empty.
func (v *Views) ListViews(ctx context.Context, name string) (views []View, err error) {
	var volume catalog.Volume
	if name != "" {
		if volume, err = v.registry.getVolume(ctx, name); err != nil {
			return nil, err
		}
	}
	records, err := v.records.listViewRecords(ctx, "", volume.ID)
	for _, record := range records {
		views = append(views, View{Attachment: record.Attachment, VolumeName: record.Name, HasDevice: record.Device})
	}
	return views, err
}
