package volume

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

const salvageAction = "salvage a volume"

// Salvage accepts the loss of log records, and leaves the volume detached at the last
// write before the first lost one. It only publishes a log that is complete.
// It also accepts the loss of the patches that the partial writes in the log need.
//
// The instants at which lost writes may have existed are refused afterwards. With
// acceptInexactTimes, those and all other ambiguous instants of the past select writes by their timestamps.
// Future ones stay ambiguous, because a writer acknowledges writes before their timestamps within such a range.
func (f *Fencer) Salvage(ctx context.Context, name string, acceptInexactTimes bool) (info Info, err error) {
	defer translateError(&err)
	volume, err := f.registry.getVolume(ctx, name)
	if err != nil {
		return Info{}, err
	}
	if err := f.registry.CheckUnlocked(ctx, salvageAction); err != nil {
		return Info{}, err
	}
	// A writer that waits for a patch makes no progress, so this node publishes the log.
	ctx = tail.WithAcceptedPatchLoss(ctx)
	if err = f.publishUnlessLost(ctx, volume); errors.Is(err, ErrDataLost) {
		err = f.salvageLog(ctx, volume)
	}
	if err != nil {
		return Info{}, err
	}
	var now clock.Interval
	if acceptInexactTimes {
		// A node that has missed a step back would take future instants for past ones.
		if now, err = clock.ReadConfirmed(ctx, f.config.Clock); err != nil {
			return Info{}, err
		}
	}
	return f.registry.updateVolume(ctx, name, func(volume *catalog.Volume) error {
		if acceptInexactTimes {
			volume.AmbiguousTimes = listRangesAfter(volume.AmbiguousTimes, now.Latest)
		}
		return nil
	})
}

// listRangesAfter returns the parts of ranges that are after instant.
func listRangesAfter(ranges []clock.Interval, instant clock.Timestamp) (later []clock.Interval) {
	for _, instants := range ranges {
		if instants.Latest > instant {
			later = append(later, clock.Interval{Earliest: max(instants.Earliest, instant+1), Latest: instants.Latest})
		}
	}
	return later
}

// publishUnlessLost also returns ErrDataLost for a record that stays unreadable, for which a publish would wait.
func (f *Fencer) publishUnlessLost(ctx context.Context, volume catalog.Volume) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(f.config.Log.WaitForUnreadableRecord(ctx, volume.ID)) }()
	err := f.flusher.flushVolume(ctx, flushRequest{Volume: volume.ID})
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrDataLost) {
		return cause
	}
	return err
}

func (f *Fencer) salvageLog(ctx context.Context, volume catalog.Volume) error {
	taken, err := f.epochs.raiseEpoch(ctx, volume, func(volume *catalog.Volume) error {
		volume.Attachment = nil
		return nil
	}, f.registry.RequireUnlocked(salvageAction))
	if err != nil {
		return err
	}
	if _, err := clock.ReadConfirmed(ctx, f.config.Clock); err != nil { // A stale reading would end the lost range too early.
		return err
	}
	taken.volume, err = f.config.Log.Salvage(ctx, taken.volume, func(volume *catalog.Volume) {
		volume.MarkLostWrites(f.config.Clock.ReadInterval().Latest)
	})
	if err == nil {
		_, err = f.completeFence(ctx, taken, f.config.newEvents(timeindex.EventDetach, "salvaged after a loss of log records"))
	}
	return err
}
