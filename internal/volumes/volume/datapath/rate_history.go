package datapath

import (
	"time"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

const rateHistoryBucketCount = 32

// loadRateHistory derives the usual rate from the time index, if no earlier writer has saved one. It takes the mutex.
func (g *spaceGate) loadRateHistory(volume catalog.Volume) {
	if volume.WriteRate != nil || volume.PublishedSequence == 0 {
		return
	}
	byteCount, duration, err := g.measureHistory(volume)
	if err != nil {
		g.logger.Debug("cannot read the usual write rate from the history", "error", err)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.rate = space.AddHistory(g.rate, byteCount, duration)
}

// measureHistory omits the intervals without writes, in which the volume may have been detached.
func (g *spaceGate) measureHistory(volume catalog.Volume) (byteCount int64, duration time.Duration, err error) {
	options := pool.GetOptions{IsBackground: true, AbsenceCheck: destage.NewRootCheck(g.config.Catalog, volume)}
	index, err := g.config.Destage.OpenIndex(g.ctx, volume.Root, volume.Imports, options)
	if err != nil {
		return 0, 0, err
	}
	defer index.Close()
	end := volume.PublishedTime + 1
	start := max(volume.EarliestTime, end.Add(-space.MaxUsualWindow))
	bucketWidth := end.Sub(start)/rateHistoryBucketCount + 1
	history, err := index.ReadHistory(g.ctx, start, end, bucketWidth)
	for _, bucket := range history.Buckets {
		if bucket.WrittenBytes > 0 {
			byteCount, duration = byteCount+int64(bucket.WrittenBytes), duration+bucketWidth
		}
	}
	return byteCount, duration, err
}
