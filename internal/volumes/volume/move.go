package volume

import (
	"context"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// heatSaveInterval is how much of a heat map a crash or a forced attach can lose.
const heatSaveInterval = time.Minute

// DrainInterval is how often a move that warms up must call DrainForMove.
const DrainInterval = 5 * time.Second

// CheckMovable accepts a volume that is neither deleted nor leaving.
func CheckMovable(volume catalog.Volume) error { return checkMutable(volume, Precondition{}) }

// PublishForMove publishes the log of a volume, and its heat map if its writer answers. The writer keeps running.
func (f *Flusher) PublishForMove(ctx context.Context, volume catalog.Volume) (err error) {
	defer translateError(&err)
	var save sync.WaitGroup
	defer save.Wait()
	if volume.Attachment != nil {
		save.Go(func() {
			_ = f.peers.callOptionalNode(ctx, volume.Attachment.Node, saveHeatMethod, getWriterID(volume))
		})
	}
	return f.flushVolume(ctx, flushRequest{Volume: volume.ID})
}

// DrainForMove has the writer of a volume, if any, shorten its tail and keep it short for a while, because the cut-over
// publishes it while no node accepts writes. A failure only lengthens the cut-over.
func (f *Flusher) DrainForMove(ctx context.Context, volumeID id.Volume) {
	if volume, err := f.config.Catalog.GetVolume(ctx, volumeID); err == nil && volume.Attachment != nil {
		_ = f.peers.callWriter(ctx, volume, drainMethod, getWriterID(volume))
	}
}

func (w *Writers) drainTail(ctx context.Context, target writerID) error {
	_, writer, err := w.findWriter(ctx, target.Volume, target.Epoch)
	if err != nil {
		return err
	}
	return writer.DrainTail(ctx, 3*DrainInterval)
}

// GetRecordForMove returns the record of a volume with the hold, the retention gaps and the ambiguous instants
// that apply to all volumes of this cluster, so that they still apply in another. A leaving volume has no staged snapshot afterwards.
func (r *Registry) GetRecordForMove(ctx context.Context, volumeID id.Volume) (catalog.Volume, error) {
	// An ambiguity moves from this state to the volume record, so the state is read first.
	state, err := r.retention.ReadState(ctx)
	if err != nil {
		return catalog.Volume{}, err
	}
	volume, err := r.config.Catalog.GetVolume(ctx, volumeID)
	if err == nil && volume.Leaving != 0 {
		err = r.decideSnapshots(ctx, volumeID)
	}
	volume.Hold, volume.RetentionGaps = volume.Hold || state.Hold, state.ListVolumeGaps(volume)
	for _, ambiguous := range state.ListVolumeAmbiguities(volume) {
		volume.AddAmbiguousTimes(ambiguous)
	}
	return volume, err
}

// checkOwnedAt refuses an instant, or zero for the present, at which another cluster may have accepted writes to volume.
func checkOwnedAt(volume catalog.Volume, instant clock.Timestamp) error {
	isBeforeFence := volume.Attachment != nil && volume.Leaving != catalog.UnconfirmedMove
	if isBeforeFence || instant != 0 && instant <= volume.PublishedTime {
		return nil
	}
	return checkNotLeaving(volume)
}

func (w *Writers) saveHeat(ctx context.Context, target writerID) error {
	_, writer, err := w.findWriter(ctx, target.Volume, target.Epoch)
	if err == nil {
		writer.SaveHeat(ctx, true)
	}
	return err
}

func (w *Writers) saveHeatPeriodically(ctx context.Context) error {
	for retry.Sleep(ctx, heatSaveInterval) == nil {
		for _, attachment := range w.listAttachments() {
			if writer := attachment.getWriter(); writer != nil {
				writer.SaveHeat(ctx, false)
			}
		}
	}
	return nil
}
