package volume

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/retry"
)

// heatSaveInterval is how much of a heat map a crash or a forced attach can lose.
const heatSaveInterval = time.Minute

// CheckMovable accepts a volume that is neither deleted nor leaving.
func CheckMovable(volume catalog.Volume) error { return checkMutable(volume, Precondition{}) }

// PublishForMove publishes the log of a volume, and its heat map if its writer answers. The writer keeps running.
func (m *Manager) PublishForMove(ctx context.Context, volume catalog.Volume) (err error) {
	defer translateError(&err)
	var save sync.WaitGroup
	defer save.Wait()
	if volume.Attachment != nil {
		save.Go(func() {
			_, _ = callNode[empty](ctx, m, volume.Attachment.Node, writerTimeout, saveHeatMethod, getWriterID(volume))
		})
	}
	return m.flushVolume(ctx, flushRequest{Volume: volume.ID})
}

// IsClusterHeld reports whether the history of all volumes is on hold.
func (m *Manager) IsClusterHeld(ctx context.Context) (bool, error) {
	state, err := m.retention.ReadState(ctx)
	return state.Hold, err
}

func (m *Manager) saveHeat(ctx context.Context, target writerID) error {
	_, writer, err := m.findWriter(ctx, target.Volume, target.Epoch)
	if err == nil {
		writer.SaveHeat(ctx, true)
	}
	return err
}

func (m *Manager) saveHeatPeriodically(ctx context.Context) error {
	for retry.Sleep(ctx, heatSaveInterval) == nil {
		m.mutex.Lock()
		attachments := slices.Collect(maps.Values(m.attachments))
		m.mutex.Unlock()
		for _, attachment := range attachments {
			if writer := attachment.getWriter(); writer != nil {
				writer.SaveHeat(ctx, false)
			}
		}
	}
	return nil
}
