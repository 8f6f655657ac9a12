package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// deviceSet checks and removes the block devices of this node's writers and views.
type deviceSet struct {
	config      *Config
	tasks       *taskGroup
	viewRecords viewStore
}

// checkDeviceUnused returns ErrDeviceInUse if export has a block device on this node that is mounted or open.
func (d *deviceSet) checkDeviceUnused(ctx context.Context, export Export) error {
	user, err := d.config.Exporter.FindDeviceUser(ctx, export)
	if user != "" {
		return fmt.Errorf("%w: on node %s, %s; unmount or close it, and then detach volume %q", ErrDeviceInUse, d.config.Self, user, export.Name)
	}
	return err
}

// confirmDeviceUnused runs checkDeviceUnused on node. Only a node that is down and gives no answer cannot object.
func (p *peerClient) confirmDeviceUnused(ctx context.Context, node id.Node, export Export) error {
	// The check waits for the device's write-back. That may never end on a node that is cut off from the catalog, but answers probes.
	waitUntilDown := func(ctx context.Context) {
		for retry.Sleep(ctx, writerProgressTimeout) == nil {
			if !p.isUp(node) {
				return
			}
		}
	}
	for deadline := time.Now().Add(targetTimeout); ; {
		if err := p.callWithWatch(ctx, node, checkDeviceMethod, export, waitUntilDown); !isWriterAbsent(err) {
			return err
		}
		if !p.isUp(node) {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: %s is up, but has not reported whether the block device of volume %q is in use; "+
				"see `varve cluster status`, and repeat the detach", ErrNodeUnavailable, node, export.Name)
		}
		if err := retry.Sleep(ctx, writerRetryInterval); err != nil {
			return err
		}
	}
}

// pruneDevices removes the block devices of ended attachments. Only the catalog decides that:
// a writer also stops when its attachment continues in a new epoch or process.
func (d *deviceSet) pruneDevices() {
	prune := func() error {
		err := d.config.Exporter.PruneDevices(d.hasAttachmentEnded)
		d.tasks.logFailure(d.tasks.ctx, err, "cannot remove a block device; retrying")
		return err
	}
	if prune() != nil {
		d.tasks.startTask(func() { _ = retry.UntilSuccess(d.tasks.ctx, prune) }) // It fails only after Close.
	}
}

func (d *deviceSet) hasAttachmentEnded(volumeID id.Volume, attachment id.Attachment) (bool, error) {
	volume, err := d.config.Catalog.GetVolume(d.tasks.ctx, volumeID)
	if err == nil && (volume.Attachment == nil || volume.Attachment.ID != attachment) {
		_, err = d.viewRecords.Get(d.tasks.ctx, getViewPrefix(d.config.Self)+attachment.String())
	}
	if errors.Is(err, catalog.ErrNotFound) {
		return true, nil
	}
	return false, err
}
