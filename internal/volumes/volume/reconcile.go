package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// writerRestartDelay keeps a writer that fails repeatedly from loading the catalog.
const writerRestartDelay = time.Second

func (w *Writers) getAttachment(volumeID id.Volume) *localAttachment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.attachments[volumeID]
}

// findWriter returns this node's writer of an epoch, once its takeover is complete, or errNoWriter.
func (w *Writers) findWriter(ctx context.Context, volumeID id.Volume, epoch id.Epoch) (*localAttachment, *datapath.Writer, error) {
	attachment := w.getAttachment(volumeID)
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
func (w *Writers) observeAttachments(attached []catalog.AttachedVolume) {
	epochs := map[id.Volume]id.Epoch{}
	for _, entry := range attached {
		epochs[entry.Volume] = entry.Epoch
		w.observeWriteLimits(entry)
	}
	w.mutex.Lock()
	for volumeID, attachment := range w.attachments {
		if epochs[volumeID] == attachment.epoch {
			delete(epochs, volumeID)
		} else {
			epochs[volumeID] = attachment.epoch
		}
	}
	w.mutex.Unlock()
	for volumeID := range epochs {
		w.queueReconciliation(volumeID)
	}
}

// observeWriteLimits reaches a writer that a command has missed. One that is still starting reads its record afterwards.
func (w *Writers) observeWriteLimits(entry catalog.AttachedVolume) {
	if attachment := w.getAttachment(entry.Volume); attachment != nil {
		if writer := attachment.getWriter(); writer != nil {
			writer.ObserveWriteLimits(entry.WriteLimits)
		}
	}
}

// queueReconciliation starts a reconciliation of volumeID, unless one has yet to read the catalog.
func (w *Writers) queueReconciliation(volumeID id.Volume) {
	if _, isQueued := w.queuedReconciliations.LoadOrStore(volumeID, nil); !isQueued {
		w.tasks.startTask(func() { w.reconcileInBackground(volumeID) })
	}
}

func (w *Writers) reconcileInBackground(volumeID id.Volume) {
	attachment, err := w.runClaim(w.tasks.ctx, volumeID, func() (*localAttachment, error) {
		w.queuedReconciliations.Delete(volumeID) // Before the read, so that a later change queues another task.
		return w.reconcileLocked(w.tasks.ctx, volumeID)
	})
	if attachment == nil {
		w.devices.pruneDevices()
	}
	w.tasks.logFailure(w.tasks.ctx, err, "cannot resume attachment", "volume_id", volumeID)
}

// reconcileAttachment makes this node run a writer if and only if the catalog attaches
// the volume here. It returns nil if the catalog does not.
func (w *Writers) reconcileAttachment(ctx context.Context, volumeID id.Volume) (*localAttachment, error) {
	return w.runClaim(ctx, volumeID, func() (*localAttachment, error) { return w.reconcileLocked(ctx, volumeID) })
}

// reconcileLocked is reconcileAttachment for a caller that holds the claim lock of volumeID.
func (w *Writers) reconcileLocked(ctx context.Context, volumeID id.Volume) (*localAttachment, error) {
	for {
		volume, err := w.config.Catalog.GetVolume(ctx, volumeID)
		if err != nil && !errors.Is(err, catalog.ErrNotFound) {
			return nil, err
		}
		existing := w.getAttachment(volumeID)
		if existing != nil && existing.epoch != volume.Epoch {
			existing.cancel()
			existing = nil
		}
		if volume.Attachment == nil || volume.Attachment.Node != w.config.Self {
			return nil, nil
		}
		if existing != nil || volume.Leaving == catalog.UnconfirmedMove { // The confirmation raises the epoch.
			return existing, nil
		}
		attachment, err := w.claimVolume(ctx, volume, func(current *catalog.Volume) error {
			if current.Epoch != volume.Epoch || current.Attachment == nil {
				return datapath.ErrFenced
			}
			current.Attachment.Boot = w.config.Boot
			return nil
		})
		if !isFenced(err) {
			return attachment, err
		}
	}
}

func (w *Writers) runClaim(ctx context.Context, volumeID id.Volume, claim func() (*localAttachment, error)) (*localAttachment, error) {
	lock := w.claimLocks[uint64(volumeID)%uint64(len(w.claimLocks))]
	if err := lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer lock.Release(1)
	return claim()
}

// claimVolume raises the epoch for this node and starts the takeover, which does not end with ctx.
func (w *Writers) claimVolume(
	ctx context.Context, volume catalog.Volume, mutate func(*catalog.Volume) error, options ...catalog.Option,
) (*localAttachment, error) {
	taken, err := w.epochs.raiseEpoch(ctx, volume, mutate, options...)
	if err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	attachmentContext, cancel := context.WithCancel(w.tasks.ctx)
	attachment := &localAttachment{
		name: volume.Name, node: w.config.Self, epoch: taken.volume.Epoch, exporter: w.config.Exporter, cancel: cancel,
		predecessorStopped: make(chan struct{}), attempted: make(chan struct{}), stopped: make(chan struct{}), removed: make(chan struct{}),
		export: Export{
			Volume: volume.ID, Attachment: taken.volume.Attachment.ID, Name: volume.Name,
			Device: taken.volume.Attachment.Device, SectorSize: taken.volume.GetSectorSize(),
		},
	}
	predecessor := w.attachments[volume.ID]
	isStarted := w.tasks.startTask(func() {
		stopPredecessor(predecessor, attachment)
		w.runWriter(attachmentContext, attachment, taken)
		w.removeAttachment(volume.ID, attachment)
	})
	if !isStarted {
		cancel()
		return nil, fmt.Errorf("%w: %s is shutting down; attach with --force on another node", ErrNodeUnavailable, w.config.Self)
	}
	w.attachments[volume.ID] = attachment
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
func (w *Writers) runWriter(ctx context.Context, attachment *localAttachment, taken takeover) {
	defer close(attachment.stopped)
	name := taken.volume.Name
	err := retry.UntilSuccess(ctx, func() error {
		writer, err := w.openWriter(ctx, taken)
		if err != nil && (isFenced(err) || ctx.Err() != nil) {
			return retry.Permanent(err)
		}
		attachment.setWriter(writer, err)
		w.tasks.logFailure(ctx, err, "takeover failed and will be retried", "volume", name)
		return err
	})
	if err != nil {
		attachment.setWriter(nil, newDetachedError(name))
		return
	}
	writer := attachment.getWriter()
	defer context.AfterFunc(ctx, writer.Abort)()
	_, err = attachment.exportWriter(false)
	w.tasks.logFailure(ctx, err, "export failed; attach the volume again to retry", "volume", name)
	// This fails only if the writer stops or the pool's reserve is full, and the event is informative.
	_ = writer.FlushIfShort(ctx, destage.Change{Index: timeindex.Change{Events: w.config.newEvents(timeindex.EventAttach, "node "+string(w.config.Self))}})
	<-writer.Stopped()
}

func (w *Writers) openWriter(ctx context.Context, taken takeover) (*datapath.Writer, error) {
	volume, waitForLease, err := w.epochs.closeLog(ctx, taken)
	if err != nil {
		return nil, err
	}
	return datapath.OpenWriter(ctx, w.datapath, volume, waitForLease)
}

// removeAttachment forgets a stopped writer, and starts another if the catalog still attaches the volume here.
func (w *Writers) removeAttachment(volumeID id.Volume, attachment *localAttachment) {
	attachment.cancel()
	if w.tasks.acceptsTasks() {
		attachment.unexportWriter()
	}
	w.mutex.Lock()
	if w.attachments[volumeID] == attachment {
		delete(w.attachments, volumeID)
	}
	w.mutex.Unlock()
	close(attachment.removed)
	w.devices.pruneDevices()
	if retry.Sleep(w.tasks.ctx, writerRestartDelay) == nil {
		w.queueReconciliation(volumeID)
	}
}
