package hydration

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// StallTimeout is the time without progress after which a move is reported as blocked.
	StallTimeout = 30 * time.Second

	minSaveInterval = time.Second
	// saveTimePerMove limits all moves together to 20 catalog writes per second.
	saveTimePerMove = 50 * time.Millisecond
	// rateWeight is the weight of the newest interval in the reported rates.
	rateWeight = 0.3
)

func (j *job) updateProgress(update func(*registry.Progress)) registry.Progress {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	update(&j.progress)
	return j.progress
}

// runWithProgress saves the progress periodically while work runs, and once after it.
func (j *job) runWithProgress(ctx context.Context, work func() error) error {
	saved, savedAt := j.progress, time.Now()
	done := make(chan error, 1)
	go func() { done <- work() }()
	for {
		moves, _ := j.Registry.ListCachedMoves()
		select {
		case err := <-done:
			final := j.updateProgress(func(progress *registry.Progress) {
				if progress.Failure = ""; err != nil {
					progress.Failure = err.Error()
				}
			})
			return cmp.Or(err, j.Registry.SaveProgress(ctx, j.move, final))
		case <-time.After(max(minSaveInterval, time.Duration(len(moves))*saveTimePerMove)):
		}
		current := j.updateProgress(func(progress *registry.Progress) {
			updateRates(progress, saved, time.Since(savedAt))
			if time.Since(j.storedAt) >= StallTimeout {
				progress.Failure = fmt.Sprintf("no block from cluster %q was stored in the last %s", j.move.Peer, StallTimeout)
			}
		})
		if savedAt = time.Now(); current != saved {
			saved = current
			_ = j.Registry.SaveProgress(ctx, j.move, current) // It fails only when ctx ends or is about to.
		}
	}
}

func updateRates(progress *registry.Progress, previous registry.Progress, elapsed time.Duration) {
	blendRate := func(rate float64, increase uint64) float64 {
		newest := float64(increase) / elapsed.Seconds()
		if rate == 0 || increase == 0 {
			return newest
		}
		return rate + rateWeight*(newest-rate)
	}
	blockCount := progress.WarmedBlockCount + progress.HydratedBlockCount
	blockCount -= min(blockCount, previous.WarmedBlockCount+previous.HydratedBlockCount)
	progress.BlocksPerSecond = blendRate(progress.BlocksPerSecond, blockCount)
	progress.BytesPerSecond = blendRate(progress.BytesPerSecond, progress.PulledBytes-previous.PulledBytes)
	if blockCount > 0 {
		progress.Failure = ""
	}
}
