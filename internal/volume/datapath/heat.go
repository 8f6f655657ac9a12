package datapath

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/timeindex"
)

const (
	// warmBlockCount of the hottest blocks, a quarter of the default cache, are prefetched after an attach.
	warmBlockCount = 4096
	// heatSaveTimeout bounds the delay that a heat map adds to a detach or a move.
	heatSaveTimeout = 2 * time.Second
)

// loadHeat continues the heat map of the previous writer, and prefetches its hottest blocks.
func (w *Writer) loadHeat() {
	hotSet, err := w.config.Heat.LoadMap(pool.WithBackground(w.ctx), w.volumeID, w.heat)
	close(w.heatLoaded)
	if err != nil && w.ctx.Err() == nil {
		w.logger.Warn("cannot load the heat map", "error", err)
	}
	var ranges []timeindex.Range
	var blockCount block.Index
	for hot := range hotSet.ListRanges() {
		if blockCount += hot.End - hot.First; blockCount > warmBlockCount {
			break
		}
		ranges = append(ranges, hot)
	}
	image := w.tail.getImage()
	if reader, canPrefetch := image.Reader.(pool.Prefetcher); canPrefetch && len(ranges) > 0 {
		// A failure is left to the read that needs the blocks.
		if hashes, err := image.View.ListHashes(w.ctx, ranges); err == nil {
			reader.Prefetch(hashes)
		}
	}
}

// SaveHeat stores the heat map if isForced is set or the map has changed enough. It only logs a failure.
func (w *Writer) SaveHeat(ctx context.Context, isForced bool) {
	if !isForced && !w.heat.NeedsSave() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, heatSaveTimeout)
	defer cancel()
	select {
	case <-w.heatLoaded:
		if err := w.config.Heat.SaveMap(ctx, w.volumeID, w.heat); err != nil {
			w.logger.Debug("cannot save the heat map", "error", err)
		}
	case <-ctx.Done():
	}
}
