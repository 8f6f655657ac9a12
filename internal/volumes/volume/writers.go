package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/heat"
)

// Writers runs one writer for each volume that the catalog attaches to this node.
type Writers struct {
	config   *Config
	tasks    *taskGroup
	epochs   *Epochs
	devices  *deviceSet
	datapath datapath.Config

	// claimLocks makes raising an epoch and registering its attachment one step.
	claimLocks [64]*semaphore.Weighted
	// queuedReconciliations has the ID of each volume whose background reconciliation waits for its claim lock.
	queuedReconciliations sync.Map

	mutex       sync.Mutex
	attachments map[id.Volume]*localAttachment
}

func newWriters(config *Config, service *destage.Service, tasks *taskGroup, epochs *Epochs, devices *deviceSet) *Writers {
	w := &Writers{config: config, tasks: tasks, epochs: epochs, devices: devices, attachments: map[id.Volume]*localAttachment{}}
	w.datapath = datapath.Config{
		Catalog: config.Catalog, Log: config.Log, Members: config.Members, Pool: config.Pool, Destage: service, Clock: config.Clock,
		Budget: datapath.NewBudget(config.Limits, config.Memory, config.Space, config.Registerer), Scheduler: config.Scheduler, Logger: config.Logger,
		Heat: heat.NewStore(heat.Config{
			Catalog: config.Catalog, Pool: config.Pool, Index: config.Index, OpenReader: service.OpenReader,
			BudgetBytes: config.Memory.ScaleSize(heat.DefaultBudgetBytes),
		}),
	}
	for index := range w.claimLocks {
		w.claimLocks[index] = semaphore.NewWeighted(1)
	}
	return w
}

func (w *Writers) listAttachments() []*localAttachment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Values(w.attachments))
}

// CountWriters returns the number of volumes that are attached to this node. It does not block.
func (w *Writers) CountWriters() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.attachments)
}

// ListLostLogs returns an ErrDataLost for each writer of this node that cannot start because its log is lost.
func (w *Writers) ListLostLogs() (losses []error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, attachment := range w.attachments {
		if err := attachment.getOpenError(); errors.Is(err, ErrDataLost) {
			losses = append(losses, err)
		}
	}
	return losses
}

// ListRefusedVolumes returns the sorted names of this node's volumes whose writes are refused for lack of space.
func (w *Writers) ListRefusedVolumes() (names []string) {
	for _, attachment := range w.listAttachments() {
		if writer := attachment.getWriter(); writer != nil && writer.IsRefusingWrites() {
			names = append(names, attachment.getExport().Name)
		}
	}
	slices.Sort(names)
	return names
}

// stopFencedWriter returns once writer has stopped, which lets a node of cluster version 2 skip its lease wait.
func (w *Writers) stopFencedWriter(ctx context.Context, writer writerID) error {
	if writer.Boot != w.config.Boot {
		return errNoWriter
	}
	switch attachment := w.getAttachment(writer.Volume); {
	case attachment == nil:
		return nil
	case attachment.epoch > writer.Epoch:
		return notify.Wait(ctx, attachment.predecessorStopped)
	default:
		attachment.cancel()
		return notify.Wait(ctx, attachment.stopped)
	}
}

// repeatAttach returns this node's attachment of volume, with a block device added if needsDevice is set.
func (w *Writers) repeatAttach(ctx context.Context, volume catalog.Volume, needsDevice bool) (Attachment, error) {
	attachment, err := w.reconcileAttachment(ctx, volume.ID)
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
	_, err = w.config.Catalog.UpdateVolume(ctx, volume, func(volume *catalog.Volume) error {
		if volume.Attachment == nil || volume.Attachment.ID != result.ID {
			return newDetachedError(volume.Name)
		}
		volume.Attachment.Device = true
		return nil
	})
	return result, err
}

func (w *Writers) detachLocally(ctx context.Context, target writerID) error {
	attachment, writer, err := w.findWriter(ctx, target.Volume, target.Epoch)
	if err != nil {
		return err
	}
	if err := w.devices.checkDeviceUnused(ctx, attachment.getExport()); err != nil {
		return err
	}
	attachment.unexportWriter()
	// The export is gone, so the detach must complete even if its caller leaves.
	err = writer.Detach(w.tasks.ctx, destage.Change{
		Index: timeindex.Change{Events: w.config.newEvents(timeindex.EventDetach, "node "+string(w.config.Self))},
		Mutate: func(volume *catalog.Volume) error {
			volume.Attachment = nil
			volume.DetachCount++
			return nil
		},
	})
	if err != nil {
		return fmt.Errorf("%w: %s", errNoWriter, err.Error())
	}
	w.devices.pruneDevices()
	return notify.Wait(ctx, attachment.removed)
}
