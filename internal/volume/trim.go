package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
)

var errClusterHeld = fmt.Errorf("%w for the whole cluster; release the cluster's hold first", ErrHeld)

// ApplyRetention publishes the log of every volume, trims the history that has expired
// and purges the deleted volumes and snapshots that have. It returns when all that is complete.
func (m *Manager) ApplyRetention(ctx context.Context) error {
	state, err := m.retention.ReadState(ctx)
	if err != nil {
		return err
	}
	volumes, err := m.config.Catalog.ListVolumes(ctx)
	if err != nil {
		return err
	}
	err = runForEach(volumes, func(volume catalog.Volume) error {
		ctx, cancel := context.WithTimeout(ctx, volumeRetentionTimeout)
		defer cancel()
		return m.applyVolumeRetention(ctx, volume, state.GetHorizon(volume.Retention))
	})
	return errors.Join(err, m.expireSnapshots(ctx, volumes, state), m.removeLeakedViews(ctx))
}

// PublishDirectWrites publishes the logs that may name blocks in the pool, so that a scrub reaches those blocks.
func (m *Manager) PublishDirectWrites(ctx context.Context) error {
	volumes, err := m.config.Catalog.ListVolumes(ctx)
	if err != nil {
		return err
	}
	volumes = slices.DeleteFunc(volumes, func(volume catalog.Volume) bool { return volume.GCHold == nil })
	return runForEach(volumes, func(volume catalog.Volume) error { return m.maintainVolume(ctx, volume, 0) })
}

// applyVolumeRetention is maintainVolume, staggered with the calls for other volumes.
func (m *Manager) applyVolumeRetention(ctx context.Context, volume catalog.Volume, horizon clock.Timestamp) error {
	nodeCount := m.config.Members.GetSnapshot().CountNodes()
	return m.trimSlot.RunOperation(ctx, nodeCount, func() error { return m.maintainVolume(ctx, volume, horizon) })
}

// maintainVolume publishes the log of a volume and expires what is before horizon.
func (m *Manager) maintainVolume(ctx context.Context, volume catalog.Volume, horizon clock.Timestamp) error {
	var err error
	switch {
	case isExpired(volume, horizon):
		err = m.purgeVolume(ctx, volume)
	case isTrimmable(volume) && horizon > volume.EarliestTime:
		err = m.flushOnOwner(ctx, flushRequest{Volume: volume.ID, TrimBefore: horizon, Retention: volume.Retention})
	case hasLog(volume):
		err = ignoreFullPool(m.flushOnOwner(ctx, flushRequest{Volume: volume.ID}))
	}
	translateError(&err)
	// A volume that a command changed in the meantime is left to the next pass.
	if err == nil || errors.Is(err, ErrHeld) || errors.Is(err, ErrPreconditionFailed) {
		return nil
	}
	return fmt.Errorf("volume %q: %w", volume.Name, err)
}

// flushOnOwner spreads the work for volumes without a writer over all nodes.
func (m *Manager) flushOnOwner(ctx context.Context, request flushRequest) error {
	if owner := m.config.Members.GetSnapshot().SelectOwner(uint64(request.Volume)); owner != "" {
		if _, err := callNode[empty](ctx, m, owner, writerTimeout, maintainMethod, request); !errors.Is(err, ErrNodeUnavailable) {
			return err
		}
	}
	return m.flushVolume(ctx, request)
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
