package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/volume/destage"
)

// Attach makes a node the only writer of a volume, and returns once it serves I/O.
// Without Force, an attachment that the node already has is returned as it is.
func (m *Manager) Attach(ctx context.Context, request AttachRequest) (Attachment, error) {
	volume, err := m.getVolume(ctx, request.Name)
	if err != nil {
		return Attachment{}, err
	}
	if request.Node == "" && !request.Force && volume.Attachment != nil && m.isUp(volume.Attachment.Node) {
		request.Node = volume.Attachment.Node
	}
	request.Node = cmp.Or(request.Node, m.config.Self)
	if !isRepeatedAttach(volume, request) {
		if request, err = m.applyTakeoverDelay(ctx, volume, request); err != nil {
			return Attachment{}, err
		}
		if err := cmp.Or(m.checkTargetNode(request.Node), checkTakeover(volume, request.Precondition, request.Force)); err != nil {
			return Attachment{}, err
		}
	}
	return callTarget[Attachment](ctx, m, request.Node, attachMethod, request)
}

func isRepeatedAttach(volume catalog.Volume, request AttachRequest) bool {
	return !request.Force && volume.Attachment != nil && volume.Attachment.Node == request.Node
}

func (m *Manager) isUp(name id.Node) bool {
	node, exists := m.config.Members.GetSnapshot().GetNode(name)
	return exists && node.Up
}

func (m *Manager) attachLocally(ctx context.Context, request AttachRequest) (Attachment, error) {
	volume, err := m.getVolume(ctx, request.Name)
	if err != nil {
		return Attachment{}, err
	}
	if isRepeatedAttach(volume, request) {
		if volume.Formatting && !request.ForFormat {
			if err := m.FinishFormat(ctx, volume.Name, volume.Attachment.ID); err != nil {
				return Attachment{}, err
			}
		}
		return m.repeatAttach(ctx, volume, request.Device)
	}
	record := catalog.Attachment{ID: id.NewRandom[id.Attachment](), Node: m.config.Self, Boot: m.config.Boot, Device: request.Device}
	attachment, err := m.runClaim(ctx, volume.ID, func() (*localAttachment, error) {
		return m.claimVolume(ctx, volume, func(volume *catalog.Volume) error {
			if volume.Attachment != nil && volume.Attachment.ID == record.ID {
				return nil // The reply to this transaction was lost.
			}
			err := checkTakeover(*volume, request.Precondition, request.Force)
			volume.Attachment, volume.Formatting = &record, volume.Formatting && request.ForFormat
			return err
		})
	})
	if err != nil {
		return Attachment{}, err
	}
	if _, err := attachment.waitForWriter(ctx); err != nil {
		return Attachment{}, err
	}
	result, err := attachment.exportWriter(request.Device)
	if err != nil {
		return Attachment{}, errors.Join(err, m.detachLocally(ctx, writerID{Volume: volume.ID, Epoch: attachment.epoch}))
	}
	return result, nil
}

// repeatAttach returns this node's attachment of volume, with a block device added if needsDevice is set.
func (m *Manager) repeatAttach(ctx context.Context, volume catalog.Volume, needsDevice bool) (Attachment, error) {
	attachment, err := m.reconcileAttachment(ctx, volume.ID)
	if err != nil {
		return Attachment{}, err
	}
	if attachment == nil {
		return Attachment{}, newDetachedError(volume.Name)
	}
	writer, err := attachment.waitForWriter(ctx)
	if err == nil && writer.GetSize() < volume.SizeBytes { // It was starting or unreachable during the resize.
		err = writer.Flush(ctx, destage.Change{})
	}
	if err != nil {
		return Attachment{}, err
	}
	result, err := attachment.exportWriter(needsDevice)
	if err != nil || !needsDevice || volume.Attachment.Device {
		return result, err
	}
	_, err = m.config.Catalog.UpdateVolume(ctx, volume, func(volume *catalog.Volume) error {
		if volume.Attachment == nil || volume.Attachment.ID != result.ID {
			return newDetachedError(volume.Name)
		}
		volume.Attachment.Device = true
		return nil
	})
	return result, err
}

func newDetachedError(name string) error {
	return fmt.Errorf("%w: another command detached volume %q; run the command again", ErrPreconditionFailed, name)
}

// Detach ends the attachment of a volume, if it has one. A writer that does not answer is fenced.
func (m *Manager) Detach(ctx context.Context, request DetachRequest) error {
	volume, err := m.getVolume(ctx, request.Name)
	if err != nil {
		return err
	}
	if volume.Attachment == nil {
		return m.resumeFence(ctx, volume)
	}
	if request.Node != "" && request.Node != volume.Attachment.Node {
		return nil
	}
	if err := checkMutable(volume, request.Precondition); err != nil {
		return err
	}
	if request.TakeoverDelay > 0 {
		return m.fenceDeadWriter(ctx, volume, request.TakeoverDelay)
	}
	err = callWriter(ctx, m, volume.Attachment.Node, detachMethod, getWriterID(volume))
	if !isWriterAbsent(err) {
		return err
	}
	var ended catalog.Volume
	errAttachmentEnded := errors.New("attachment has ended")
	_, err = m.Fence(ctx, volume, func(current *catalog.Volume) error {
		if current.Attachment == nil || current.Attachment.ID != volume.Attachment.ID {
			ended = *current
			return errAttachmentEnded
		}
		return nil
	})
	if errors.Is(err, errAttachmentEnded) {
		return m.resumeFence(ctx, ended)
	}
	return ignoreFullPool(err)
}

func (m *Manager) detachLocally(ctx context.Context, target writerID) error {
	attachment, writer, err := m.findWriter(ctx, target.Volume, target.Epoch)
	if err != nil {
		return err
	}
	if err := m.checkDeviceUnused(ctx, attachment.getExport()); err != nil {
		return err
	}
	attachment.unexportWriter()
	// The export is gone, so the detach must complete even if its caller leaves.
	err = writer.Close(m.ctx, destage.Change{
		Index: timeindex.Change{Events: m.newEvents(timeindex.EventDetach, "node "+string(m.config.Self))},
		Mutate: func(volume *catalog.Volume) error {
			volume.Attachment = nil
			return nil
		},
	})
	if err != nil {
		return fmt.Errorf("%w: %s", errNoWriter, err.Error())
	}
	m.pruneDevices()
	return notify.Wait(ctx, attachment.removed)
}
