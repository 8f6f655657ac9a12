package volume

import (
	"context"

	"github.com/varve-storage/varve/internal/id"
)

// ResizeAsOlderRelease proceeds without a silent writer, as a node does that has yet to be upgraded.
func (m *Manager) ResizeAsOlderRelease(ctx context.Context, volume id.Volume, sizeBytes uint64) error {
	return m.Settings.flusher.flushVolume(ctx, flushRequest{Volume: volume, SizeBytes: sizeBytes})
}
