package datapath

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/heat"
)

const (
	// warmBlockCount of the hottest blocks, a quarter of the default cache, are prefetched after an attach.
	warmBlockCount = 4096
	// The further hot blocks of one volume fill at most 1/refillShareDivisor of the disk cache.
	refillShareDivisor = 2
	// refillDelay lets the first reads after an attach go first, and spares a short attachment the refill.
	refillDelay = time.Second
	// heatSaveTimeout bounds the delay that a heat map adds to a detach or a move.
	heatSaveTimeout = 2 * time.Second
)

// loadHeat continues the heat map of the previous writer, and moves its hottest blocks into the caches.
func (w *Writer) loadHeat() {
	hotSet, err := w.config.Heat.LoadMap(w.ctx, w.volumeID, w.heat)
	close(w.heatLoaded)
	if err != nil && w.ctx.Err() == nil {
		w.logger.Warn("cannot load the heat map", "error", err)
	}
	var firstBatch []timeindex.Range
	for firstBatch = range hotSet.ListBatches(warmBlockCount) {
		break
	}
	if len(firstBatch) == 0 {
		return
	}
	image := w.tail.getImage()
	if reader, canPrefetch := image.Reader.(pool.Prefetcher); canPrefetch {
		// A failure is left to the read that needs the blocks.
		if hashes, err := image.View.ListHashes(w.ctx, firstBatch); err == nil {
			reader.Prefetch(hashes, 0)
		}
	}
	if filler, hasDiskCache := image.Reader.(pool.DiskCacheFiller); hasDiskCache {
		err := w.refillDiskCache(filler, hotSet)
		w.logger.Debug("refill of the disk cache has ended", "error", err)
	}
}

func (w *Writer) refillDiskCache(filler pool.DiskCacheFiller, hotSet heat.HotSet) error {
	if err := retry.Sleep(w.ctx, refillDelay); err != nil {
		return err
	}
	remainingBytes := filler.GetDiskCacheCapacity() / refillShareDivisor
	for ranges := range hotSet.ListBatches(warmBlockCount) {
		if remainingBytes <= 0 {
			break
		}
		remainingBytes -= warmBlockCount * block.Size
		image := w.destager.addViewCheck(w.tail.getImage())
		image.GetOptions.IsBackground = true
		hashes, err := image.View.WithGetOptions(image.GetOptions).ListHashes(w.ctx, ranges)
		if err != nil {
			return err
		}
		if err := filler.FillDiskCache(w.ctx, hashes); err != nil {
			return err
		}
	}
	return nil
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
