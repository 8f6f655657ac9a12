package volume

import (
	"context"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// WriterProgressTimeout is the least time for which a command waits for a writer that publishes nothing.
const WriterProgressTimeout = writerProgressTimeout

// ResizeAsOlderRelease proceeds without a silent writer, as a node does that has yet to be upgraded.
func (m *Manager) ResizeAsOlderRelease(ctx context.Context, volume id.Volume, sizeBytes uint64) error {
	return m.Settings.flusher.flushVolume(ctx, flushRequest{Volume: volume, SizeBytes: sizeBytes})
}

// HasPendingAmbiguity includes an ambiguity that this node has yet to store in the catalog.
func (m *Manager) HasPendingAmbiguity(ctx context.Context) (bool, error) {
	state, err := m.retention.ReadState(ctx)
	return state.Pending != retention.Ambiguity{}, err
}
