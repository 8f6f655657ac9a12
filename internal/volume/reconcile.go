package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/volume/datapath"
	"github.com/varve-storage/varve/internal/volume/destage"
)

// writerRestartDelay keeps a writer that fails repeatedly from loading the catalog.
const writerRestartDelay = time.Second

func (m *Manager) getAttachment(volumeID id.Volume) *localAttachment {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.attachments[volumeID]
}

// findWriter returns this node's writer of an epoch, once its takeover is complete, or errNoWriter.
func (m *Manager) findWriter(ctx context.Context, volumeID id.Volume, epoch id.Epoch) (*localAttachment, *datapath.Writer, error) {
	attachment := m.getAttachment(volumeID)
	if attachment == nil || attachment.epoch != epoch {
		return nil, nil, errNoWriter
	}
	writer, err := attachment.waitForWriter(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %s", errNoWriter, err.Error())
	}
	return attachment, writer, nil
}

// observeAttachments reconciles the volumes whose local state differs from attached, which may be stale.
func (m *Manager) observeAttachments(attached []catalog.AttachedVolume) {
	epochs := map[id.Volume]id.Epoch{}
	for _, entry := range attached {
		epochs[entry.Volume] = entry.Epoch
	}
	m.mutex.Lock()
	for volumeID, attachment := range m.attachments {
		if epochs[volumeID] == attachment.epoch {
			delete(epochs, volumeID)
		} else {
			epochs[volumeID] = attachment.epoch
		}
	}
	m.mutex.Unlock()
	for volumeID := range epochs {
		m.startTask(func() { m.reconcileInBackground(volumeID) })
	}
}

func (m *Manager) reconcileInBackground(volumeID id.Volume) {
	attachment, err := m.reconcileAttachment(m.ctx, volumeID)
	if attachment == nil {
		m.pruneDevices()
	}
	m.logFailure(m.ctx, err, "cannot resume attachment", "volume_id", volumeID)
}

// reconcileAttachment makes this node run a writer if and only if the catalog attaches
// the volume here. It returns nil if the catalog does not.
func (m *Manager) reconcileAttachment(ctx context.Context, volumeID id.Volume) (*localAttachment, error) {
	return m.runClaim(ctx, volumeID, func() (*localAttachment, error) {
		for {
			volume, err := m.config.Catalog.GetVolume(ctx, volumeID)
			if err != nil && !errors.Is(err, catalog.ErrNotFound) {
				return nil, err
			}
			existing := m.getAttachment(volumeID)
			if existing != nil && existing.epoch != volume.Epoch {
				existing.cancel()
				existing = nil
			}
			if volume.Attachment == nil || volume.Attachment.Node != m.config.Self {
				return nil, nil
			}
			if existing != nil || volume.Leaving == catalog.UnconfirmedMove { // The confirmation raises the epoch.
				return existing, nil
			}
			attachment, err := m.claimVolume(ctx, volume, func(current *catalog.Volume) error {
				if current.Epoch != volume.Epoch || current.Attachment == nil {
					return datapath.ErrFenced
				}
				current.Attachment.Boot = m.config.Boot
				return nil
			})
			if !isFenced(err) {
				return attachment, err
			}
		}
	})
}

func (m *Manager) runClaim(ctx context.Context, volumeID id.Volume, claim func() (*localAttachment, error)) (*localAttachment, error) {
	lock := m.claimLocks[uint64(volumeID)%uint64(len(m.claimLocks))]
	if err := lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer lock.Release(1)
	return claim()
}

// claimVolume raises the epoch for this node and starts the takeover, which does not end with ctx.
func (m *Manager) claimVolume(ctx context.Context, volume catalog.Volume, mutate func(*catalog.Volume) error) (*localAttachment, error) {
	taken, err := m.raiseEpoch(ctx, volume, mutate)
	if err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosing {
		return nil, fmt.Errorf("%w: %s is shutting down; attach with --force on another node", ErrNodeUnavailable, m.config.Self)
	}
	attachmentContext, cancel := context.WithCancel(m.ctx)
	attachment := &localAttachment{
		name: volume.Name, node: m.config.Self, epoch: taken.volume.Epoch, exporter: m.config.Exporter, cancel: cancel,
		predecessorStopped: make(chan struct{}), attempted: make(chan struct{}), stopped: make(chan struct{}), removed: make(chan struct{}),
		export: Export{Volume: volume.ID, Attachment: taken.volume.Attachment.ID, Name: volume.Name, Device: taken.volume.Attachment.Device},
	}
	predecessor := m.attachments[volume.ID]
	m.attachments[volume.ID] = attachment
	m.tasks.Go(func() {
		stopPredecessor(predecessor, attachment)
		m.runWriter(attachmentContext, attachment, taken)
		m.removeAttachment(volume.ID, attachment)
	})
	return attachment, nil
}

func stopPredecessor(predecessor, successor *localAttachment) {
	defer close(successor.predecessorStopped)
	if predecessor == nil {
		return
	}
	predecessor.cancel()
	<-predecessor.stopped
	if predecessor.export.Attachment == successor.export.Attachment {
		<-predecessor.removed
	}
}

// runWriter opens and exports the writer of attachment, and returns once it has stopped.
func (m *Manager) runWriter(ctx context.Context, attachment *localAttachment, taken takeover) {
	defer close(attachment.stopped)
	name := taken.volume.Name
	err := retry.UntilSuccess(ctx, func() error {
		writer, err := m.openWriter(ctx, taken)
		if err != nil && (isFenced(err) || ctx.Err() != nil) {
			return retry.Permanent(err)
		}
		attachment.setWriter(writer, err)
		m.logFailure(ctx, err, "takeover failed and will be retried", "volume", name)
		return err
	})
	if err != nil {
		attachment.setWriter(nil, newDetachedError(name))
		return
	}
	writer := attachment.getWriter()
	defer context.AfterFunc(ctx, writer.Abort)()
	_, err = attachment.exportWriter(false)
	m.logFailure(ctx, err, "export failed; attach the volume again to retry", "volume", name)
	// Flush fails only if the writer stops or the pool's reserve is full, and the event is informative.
	_ = writer.Flush(ctx, destage.Change{Index: timeindex.Change{Events: m.newEvents(timeindex.EventAttach, "node "+string(m.config.Self))}})
	<-writer.Stopped()
}

func (m *Manager) openWriter(ctx context.Context, taken takeover) (*datapath.Writer, error) {
	volume, waitForLease, err := m.closeLog(ctx, taken)
	if err != nil {
		return nil, err
	}
	return datapath.OpenWriter(ctx, m.datapath, volume, waitForLease)
}

// removeAttachment forgets a stopped writer, and starts another if the catalog still attaches the volume here.
func (m *Manager) removeAttachment(volumeID id.Volume, attachment *localAttachment) {
	attachment.cancel()
	m.mutex.Lock()
	isClosing := m.isClosing
	m.mutex.Unlock()
	if !isClosing {
		attachment.unexportWriter()
	}
	m.mutex.Lock()
	if m.attachments[volumeID] == attachment {
		delete(m.attachments, volumeID)
	}
	m.mutex.Unlock()
	close(attachment.removed)
	m.pruneDevices()
	if retry.Sleep(m.ctx, writerRestartDelay) == nil {
		m.startTask(func() { m.reconcileInBackground(volumeID) })
	}
}
