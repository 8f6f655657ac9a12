package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/retry"
)

// checkDeviceUnused returns ErrDeviceInUse if export has a block device on this node that is mounted or open.
func (m *Manager) checkDeviceUnused(ctx context.Context, export Export) error {
	user, err := m.config.Exporter.FindDeviceUser(ctx, export)
	if user != "" {
		return fmt.Errorf("%w: on node %s, %s; unmount or close it, and then detach volume %q", ErrDeviceInUse, m.config.Self, user, export.Name)
	}
	return err
}

// checkViewsUnused is checkDeviceUnused for the views that DetachView selects. A node that does not answer cannot object.
func (m *Manager) checkViewsUnused(ctx context.Context, volumeID id.Volume, view id.Attachment) error {
	records, err := m.listViewRecords(ctx, "", volumeID)
	if err != nil {
		return err
	}
	return runForEach(records, func(record viewRecord) error {
		if !record.Device || view != 0 && record.Attachment.ID != view {
			return nil
		}
		if _, err := callNode[empty](ctx, m, record.Attachment.Node, writerTimeout, checkDeviceMethod, record.getExport()); !errors.Is(err, ErrNodeUnavailable) {
			return err
		}
		return nil
	})
}

// pruneDevices removes the block devices of ended attachments. Only the catalog decides that:
// a writer also stops when its attachment continues in a new epoch or process.
func (m *Manager) pruneDevices() {
	prune := func() error {
		err := m.config.Exporter.PruneDevices(m.hasAttachmentEnded)
		m.logFailure(m.ctx, err, "cannot remove a block device; retrying")
		return err
	}
	if prune() != nil {
		m.startTask(func() { _ = retry.UntilSuccess(m.ctx, prune) }) // It fails only after Close.
	}
}

func (m *Manager) hasAttachmentEnded(volumeID id.Volume, attachment id.Attachment) (bool, error) {
	volume, err := m.config.Catalog.GetVolume(m.ctx, volumeID)
	if err == nil && (volume.Attachment == nil || volume.Attachment.ID != attachment) {
		_, err = m.views.records.Get(m.ctx, getViewPrefix(m.config.Self)+attachment.String())
	}
	if errors.Is(err, catalog.ErrNotFound) {
		return true, nil
	}
	return false, err
}
