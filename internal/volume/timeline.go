package volume

import (
	"context"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/volume/destage"
)

// PublishWrites publishes every write of a volume that was acknowledged before the call.
func (m *Manager) PublishWrites(ctx context.Context, volume id.Volume) error {
	return m.flushVolume(ctx, flushRequest{Volume: volume})
}

// UseTimeline calls use with the timeline of volume.Root. It takes no pin, so
// it writes nothing to the catalog, and may fail once that root is superseded.
func (m *Manager) UseTimeline(ctx context.Context, volume catalog.Volume, use func(context.Context, *timeindex.Timeline) error) error {
	ctx = destage.WithRootCheck(ctx, m.config.Catalog, volume)
	timeline, err := m.config.Index.OpenTimeline(ctx, m.destage.OpenReader(volume.Imports), volume.Root)
	if err != nil {
		return err
	}
	return use(ctx, timeline)
}

// GetCoordinator returns the node that scans the volumes, as far as this node knows.
func (m *Manager) GetCoordinator() id.Node {
	return m.config.Members.GetSnapshot().SelectOwner(coordinatorKey)
}
