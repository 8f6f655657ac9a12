package volume

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// Fencer detaches volumes without the consent of their writers.
type Fencer struct {
	config   *Config
	registry *Registry
	epochs   *Epochs
	flusher  *Flusher
	views    *Views
}

// Fence detaches a volume without its writer's consent, and returns its record once the
// whole log is published and no writer can serve a read. mutate checks and edits the
// record in the transaction that raises the epoch; if it fails, nothing has changed.
// After ErrPoolFull the writer is fenced, but its log is not published.
// The views of a volume that is then deleted or leaving end too.
func (f *Fencer) Fence(ctx context.Context, volume catalog.Volume, mutate func(*catalog.Volume) error) (catalog.Volume, error) {
	return f.fenceWithConditions(ctx, volume, mutate)
}

// fenceWithConditions is Fence with further steps in the transaction that raises the epoch.
func (f *Fencer) fenceWithConditions(
	ctx context.Context, volume catalog.Volume, mutate func(*catalog.Volume) error, conditions ...catalog.Option,
) (fenced catalog.Volume, err error) {
	defer translateError(&err)
	var events []timeindex.Event
	taken, err := f.epochs.raiseEpoch(ctx, volume, func(volume *catalog.Volume) error {
		if events = nil; volume.Attachment != nil {
			events = f.config.newEvents(timeindex.EventDetach, "fenced the writer on node "+string(volume.Attachment.Node))
		}
		err := mutate(volume)
		volume.Attachment = nil
		return err
	}, conditions...)
	if err != nil {
		return taken.volume, err
	}
	var views errgroup.Group
	views.Go(func() error { return f.views.removeEndedViews(ctx, taken.volume) })
	fenced = taken.volume
	if len(fenced.Segments) > 0 || fenced.LeaseOutstanding || events != nil {
		fenced, err = f.completeFence(ctx, taken, events)
	}
	return fenced, cmp.Or(err, views.Wait())
}

// resumeFence completes a Fence of a detached volume that was interrupted after it raised
// the epoch. Until then, the old writer may still acknowledge writes and serve reads.
func (f *Fencer) resumeFence(ctx context.Context, volume catalog.Volume) error {
	if volume.Attachment != nil || !volume.LeaseOutstanding && !writelog.HasOpenSegment(volume) || isPurged(volume) {
		return nil
	}
	_, err := f.completeFence(ctx, takeover{volume: volume}, nil)
	return ignoreFullPool(err)
}

func (f *Fencer) completeFence(ctx context.Context, taken takeover, events []timeindex.Event) (catalog.Volume, error) {
	volume, waitForLease, err := f.epochs.closeLog(ctx, taken)
	if err != nil {
		return catalog.Volume{}, err
	}
	publisher, err := f.flusher.publishTail(ctx, f.flusher.delegateLongTail(ctx, volume), volume.Epoch, scheduling.ClassUrgent)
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
