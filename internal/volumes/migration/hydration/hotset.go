package hydration

import (
	"cmp"
	"context"
	"iter"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume/heat"
)

// storeHotSet stores the blocks of the heat map that are not yet warmed, hottest first.
func (j *job) storeHotSet(ctx context.Context, view *timeindex.View) error {
	hotSet, err := heat.ReadHotSet(ctx, j.Index, j.openReader(gateway.PriorityHot), j.move.HeatRoot)
	if err != nil {
		return err
	}
	warmedCount := j.updateProgress(func(progress *registry.Progress) {
		progress.Phase, progress.HotBlockCount = gateway.PriorityHot.String(), hotSet.CountBlocks()
	}).WarmedBlockCount
	remaining := func(yield func(timeindex.Range) bool) {
		for hot := range hotSet.ListRanges() {
			skippedCount := min(warmedCount, uint64(hot.End-hot.First))
			warmedCount -= skippedCount
			if !yield(timeindex.Range{First: hot.First + block.Index(skippedCount), End: hot.End}) {
				return
			}
		}
	}
	return j.storeRanges(ctx, view, remaining, func(blockCount, dataCount int) {
		j.updateProgress(func(progress *registry.Progress) {
			progress.WarmedBlockCount += uint64(blockCount)
			progress.WarmedDataCount += uint64(dataCount)
		})
	})
}

// storeRecentWrites stores the blocks that were written during the warm-up.
func (j *job) storeRecentWrites(ctx context.Context, view *timeindex.View) error {
	warmView, err := j.openView(ctx, j.move.WarmRoot)
	if err != nil {
		return err
	}
	var diffErr error
	changed := func(yield func(timeindex.Range) bool) {
		diffErr = timeindex.Diff(ctx, warmView, view, func(first block.Index, count uint64) bool {
			return yield(timeindex.Range{First: first, End: first + block.Index(count)})
		})
	}
	err = j.storeRanges(ctx, view, changed, func(int, int) {})
	return cmp.Or(err, diffErr)
}

// storeRanges stores the data of ranges with PriorityHot, and reports each stored batch in order.
func (j *job) storeRanges(ctx context.Context, view *timeindex.View, ranges iter.Seq[timeindex.Range], report func(blockCount, dataCount int)) error {
	return runPipeline(ctx, func(p *pipeline) error {
		startBatch := func(batch []timeindex.Range, blockCount int) {
			dataCount := 0
			p.startBatch(func(ctx context.Context) error {
				hashes, err := view.ListHashes(ctx, batch)
				if dataCount = len(hashes); err == nil {
					_, err = j.storeBlocks(ctx, gateway.PriorityHot, hashes)
				}
				return err
			}, func() { report(blockCount, dataCount) })
		}
		var batch []timeindex.Range
		blockCount := 0
		for next := range ranges {
			for next.First < next.End {
				if p.ctx.Err() != nil {
					return context.Cause(p.ctx)
				}
				end := min(next.End, next.First+block.Index(j.batchSize-blockCount))
				batch, blockCount = append(batch, timeindex.Range{First: next.First, End: end}), blockCount+int(end-next.First)
				if next.First = end; blockCount == j.batchSize {
					startBatch(batch, blockCount)
					batch, blockCount = nil, 0
				}
			}
		}
		startBatch(batch, blockCount)
		return nil
	})
}
