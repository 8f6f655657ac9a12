package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

var errClusterHeld = fmt.Errorf("%w for the whole cluster; release the cluster's hold first", ErrHeld)

// Trimmer drops history, by retention or on request.
type Trimmer struct {
	config    *Config
	retention *retention.Clock
	registry  *Registry
	plans     *RestorePlans
	flusher   *Flusher
	views     *Views
	lifecycle *Lifecycle
	snapshots *Snapshots
	trimSlot  scheduling.StaggerSlot
}

// ApplyRetention publishes the log of every volume, trims the history that has expired
// and purges the deleted volumes and snapshots that have. It returns when all that is complete.
func (t *Trimmer) ApplyRetention(ctx context.Context) error {
	state, err := t.retention.ReadState(ctx)
	if err != nil {
		return err
	}
	volumes, err := t.config.Catalog.ListVolumes(ctx)
	if err != nil {
		return err
	}
	err = runForEach(volumes, func(volume catalog.Volume) error {
		ctx, cancel := context.WithTimeout(ctx, volumeRetentionTimeout)
		defer cancel()
		return t.applyVolumeRetention(ctx, volume, state.GetVolumeHorizon(volume))
	})
	return errors.Join(err, t.snapshots.expireSnapshots(ctx, volumes, state), t.views.removeLeakedViews(ctx))
}

// PublishDirectWrites publishes the logs that may name blocks in the pool, so that a scrub reaches those blocks.
// It returns ErrPoolFull if one of them stays unpublished for lack of space.
func (t *Trimmer) PublishDirectWrites(ctx context.Context) error {
	return t.runForHeldLogs(ctx, func(volume catalog.Volume) error {
		return annotateMaintenanceError(volume, t.flusher.flushOnCoordinator(ctx, flushRequest{Volume: volume.ID, IsDeferrable: true}))
	})
}

// AdvanceGCHolds is PublishDirectWrites for a collection. A hold advances on a full pool too.
func (t *Trimmer) AdvanceGCHolds(ctx context.Context) error {
	return t.runForHeldLogs(ctx, func(volume catalog.Volume) error { return t.maintainVolume(ctx, volume, 0, false) })
}

func (t *Trimmer) runForHeldLogs(ctx context.Context, operation func(catalog.Volume) error) error {
	volumes, err := t.config.Catalog.ListVolumes(ctx)
	if err != nil {
		return err
	}
	volumes = slices.DeleteFunc(volumes, func(volume catalog.Volume) bool { return volume.GCHold == nil })
	return runForEach(volumes, operation)
}

// applyVolumeRetention is maintainVolume, staggered with the calls for other volumes.
func (t *Trimmer) applyVolumeRetention(ctx context.Context, volume catalog.Volume, horizon clock.Timestamp) error {
	nodeCount := t.config.Members.GetSnapshot().CountNodes()
	return t.trimSlot.RunOperation(ctx, nodeCount, func() error { return t.maintainVolume(ctx, volume, horizon, true) })
}

// maintainVolume publishes the log of a volume and expires what is before horizon.
func (t *Trimmer) maintainVolume(ctx context.Context, volume catalog.Volume, horizon clock.Timestamp, isPublishOptional bool) error {
	var err error
	if isTrimmable(volume) && horizon > volume.EarliestTime {
		horizon, err = t.plans.limitHorizon(ctx, volume, horizon)
	}
	switch {
	case err != nil:
	case isExpired(volume, horizon):
		err = t.lifecycle.purgeVolume(ctx, volume)
	case isTrimmable(volume) && horizon > volume.EarliestTime:
		err = t.flusher.flushOnCoordinator(ctx, flushRequest{Volume: volume.ID, TrimBefore: horizon, Retention: volume.Retention})
	case hasLog(volume):
		err = ignoreFullPool(t.flusher.flushOnCoordinator(ctx, flushRequest{Volume: volume.ID, IsDeferrable: true, IsOptional: isPublishOptional}))
	}
	return annotateMaintenanceError(volume, err)
}

func annotateMaintenanceError(volume catalog.Volume, err error) error {
	translateError(&err)
	// A volume that a command changed in the meantime is left to the next pass.
	if err == nil || errors.Is(err, ErrHeld) || errors.Is(err, ErrPreconditionFailed) {
		return nil
	}
	return fmt.Errorf("volume %q: %w", volume.Name, err)
}

func isTrimmable(volume catalog.Volume) bool {
	return !volume.Hold && volume.DeletedAt == 0 && volume.Leaving == 0
}

func isExpired(volume catalog.Volume, horizon clock.Timestamp) bool {
	return !volume.Hold && volume.DeletedAt != 0 && volume.DeletedAt < horizon
}

func checkNotHeld(volume catalog.Volume) error {
	if volume.Hold {
		return fmt.Errorf("%w for volume %q; release its hold first", ErrHeld, volume.Name)
	}
	return nil
}
