package volume

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/scheduling"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/transport"
	"github.com/varve-storage/varve/internal/volume/datapath"
	"github.com/varve-storage/varve/internal/volume/destage"
	"github.com/varve-storage/varve/internal/writelog"
)

// takeover is a raised epoch whose predecessor may still have an open log and a lease.
type takeover struct {
	volume catalog.Volume
	// fenced is nil if the volume was detached.
	fenced *writerID
	// isOnlyLeaseHolder means that no writer other than fenced can hold a lease.
	isOnlyLeaseHolder bool
}

// writerID identifies the writer of one epoch.
type writerID struct {
	Volume id.Volume
	Epoch  id.Epoch
	Node   id.Node
	Boot   id.Boot
}

func getWriterID(volume catalog.Volume) writerID {
	return writerID{Volume: volume.ID, Epoch: volume.Epoch, Node: volume.Attachment.Node, Boot: volume.Attachment.Boot}
}

// raiseEpoch fences the writer of a volume in the catalog. mutate checks the record and
// sets its new attachment, in the same transaction.
func (m *Manager) raiseEpoch(ctx context.Context, volume catalog.Volume, mutate func(*catalog.Volume) error) (result takeover, err error) {
	result.volume, err = m.config.Catalog.UpdateVolume(ctx, volume, func(volume *catalog.Volume) error {
		if result.fenced = nil; volume.Attachment != nil {
			result.fenced = new(getWriterID(*volume))
		}
		// A writer that has opened a segment has outlasted the leases of all earlier epochs.
		result.isOnlyLeaseHolder = len(volume.Segments) > 0 && volume.Segments[len(volume.Segments)-1].Epoch == volume.Epoch
		if err := mutate(volume); err != nil {
			return err
		}
		m.AdvanceEpoch(volume)
		return nil
	})
	return result, err
}

// closeLog closes the log of the earlier epochs. The lease wait runs in the background,
// so that the caller can load or destage the tail before it calls waitForLease.
func (m *Manager) closeLog(ctx context.Context, taken takeover) (volume catalog.Volume, waitForLease func(context.Context) error, err error) {
	leaseContext, endLease := context.WithCancel(context.Background())
	if fenced := taken.fenced; fenced != nil {
		go func() {
			_, err := transport.CallTyped[writerID, empty](leaseContext, m.config.Endpoint, fenced.Node, surrenderMethod, *fenced)
			if err == nil && taken.isOnlyLeaseHolder {
				endLease()
			}
		}()
	}
	volume, err = m.config.Log.Recover(ctx, taken.volume)
	if err == nil {
		err = datapath.CheckEpoch(volume, taken.volume.Epoch)
	}
	if err != nil {
		endLease()
		return catalog.Volume{}, nil, err
	}
	// The old writer could renew its lease until the seals, so the wait starts after them.
	go func() {
		defer endLease()
		if volume.LeaseOutstanding {
			_ = retry.Sleep(leaseContext, writelog.LeaseWait) // It fails only if the lease was surrendered.
		}
	}()
	return volume, func(ctx context.Context) error { return notify.Wait(ctx, leaseContext.Done()) }, nil
}

// surrenderLease stops a fenced writer, which spares its successor the lease wait.
func (m *Manager) surrenderLease(ctx context.Context, writer writerID) error {
	if writer.Boot != m.config.Boot {
		return errNoWriter
	}
	switch attachment := m.getAttachment(writer.Volume); {
	case attachment == nil:
		return nil
	case attachment.epoch > writer.Epoch:
		return notify.Wait(ctx, attachment.predecessorStopped)
	default:
		attachment.cancel()
		return notify.Wait(ctx, attachment.stopped)
	}
}

// Fence detaches a volume without its writer's consent, and returns its record once the
// whole log is published and no writer can serve a read. mutate checks and edits the
// record in the transaction that raises the epoch; if it fails, nothing has changed.
// After ErrPoolFull the writer is fenced, but its log is not published.
// The views of a volume that is then deleted or leaving end too.
func (m *Manager) Fence(ctx context.Context, volume catalog.Volume, mutate func(*catalog.Volume) error) (fenced catalog.Volume, err error) {
	defer translateError(&err)
	var events []timeindex.Event
	taken, err := m.raiseEpoch(ctx, volume, func(volume *catalog.Volume) error {
		if events = nil; volume.Attachment != nil {
			events = m.newEvents(timeindex.EventDetach, "fenced the writer on node "+string(volume.Attachment.Node))
		}
		err := mutate(volume)
		volume.Attachment = nil
		return err
	})
	if err != nil {
		return taken.volume, err
	}
	var views errgroup.Group
	views.Go(func() error { return m.removeEndedViews(ctx, taken.volume) })
	fenced = taken.volume
	if len(fenced.Segments) > 0 || fenced.LeaseOutstanding || events != nil {
		fenced, err = m.completeFence(ctx, taken, events)
	}
	return fenced, cmp.Or(err, views.Wait())
}

// resumeFence completes a Fence of a detached volume that was interrupted after it raised
// the epoch. Until then, the old writer may still acknowledge writes and serve reads.
func (m *Manager) resumeFence(ctx context.Context, volume catalog.Volume) error {
	if volume.Attachment != nil || !volume.LeaseOutstanding || isPurged(volume) {
		return nil
	}
	_, err := m.completeFence(ctx, takeover{volume: volume}, nil)
	return ignoreFullPool(err)
}

func (m *Manager) completeFence(ctx context.Context, taken takeover, events []timeindex.Event) (catalog.Volume, error) {
	volume, waitForLease, err := m.closeLog(ctx, taken)
	if err != nil {
		return catalog.Volume{}, err
	}
	publisher, err := m.publishTail(ctx, volume, requireEpoch(volume.Epoch))
	if err != nil {
		return catalog.Volume{}, cmp.Or(waitForLease(ctx), err)
	}
	defer publisher.Close()
	if err := waitForLease(ctx); err != nil {
		return catalog.Volume{}, err
	}
	err = publisher.Publish(ctx, nil, destage.Change{Index: timeindex.Change{Events: events}, Mutate: func(volume *catalog.Volume) error {
		volume.LeaseOutstanding = false
		return nil
	}})
	return publisher.GetVolume(), err
}

// publishTail publishes the closed segments of volume. The caller must close the result.
func (m *Manager) publishTail(ctx context.Context, volume catalog.Volume, options destage.PublisherOptions) (*destage.Publisher, error) {
	if len(volume.Segments) > 0 {
		release, err := m.tailSlots.AcquireSlot(ctx, scheduling.BlockedOperationTimeout)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	publisher, err := m.destage.OpenPublisher(ctx, volume, options)
	if err != nil {
		return nil, err
	}
	if err := publisher.PublishTail(ctx, m.config.Log); err != nil {
		publisher.Close()
		return nil, err
	}
	return publisher, nil
}

func requireEpoch(epoch id.Epoch) destage.PublisherOptions {
	return destage.PublisherOptions{Check: func(volume catalog.Volume) error { return datapath.CheckEpoch(volume, epoch) }}
}

func (m *Manager) newEvents(kind timeindex.EventKind, detail string) []timeindex.Event {
	return []timeindex.Event{{Time: m.config.Clock.ReadInterval().Earliest, Kind: kind, Detail: detail}}
}
