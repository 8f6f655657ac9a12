package anomaly

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

const maxConcurrentRequests = 8

// Timeline is the write activity of one volume. It must be safe for concurrent use.
type Timeline interface {
	ReadHistory(ctx context.Context, from, to clock.Timestamp, bucketWidth time.Duration) (timeindex.History, error)
}

// totals is the write activity of one or more buckets. Its fields are exported for the encoding of Analysis.
type totals struct {
	Seconds, WrittenBytes, IncompressibleBytes, OverwrittenBytes float64
}

func (t *totals) addTotals(other totals) {
	t.Seconds += other.Seconds
	t.WrittenBytes += other.WrittenBytes
	t.IncompressibleBytes += other.IncompressibleBytes
	t.OverwrittenBytes += other.OverwrittenBytes
}

func (t totals) getIncompressibleShare() float64 {
	return t.IncompressibleBytes / max(t.WrittenBytes, 1)
}

func (t totals) getOverwrittenShare() float64 { return t.OverwrittenBytes / max(t.WrittenBytes, 1) }

// bucket is the activity in [start, end). A series is a slice of consecutive buckets of any widths.
type bucket struct {
	start, end clock.Timestamp
	// restoreCount is the number of restores before the bucket. No bucket spans one.
	restoreCount int
	totals
}

func (b bucket) getWidth() time.Duration { return b.end.Sub(b.start) }

func (b bucket) hasWrites() bool { return b.WrittenBytes > 0 }

func sumBuckets(series []bucket) (sum totals) {
	for _, b := range series {
		sum.addTotals(b.totals)
	}
	return sum
}

// selectCellWidth returns the smallest power of two, from minWidth on, whose
// multiples divide [from, to) into at most maxCellCount cells.
func selectCellWidth(from, to clock.Timestamp, minWidth time.Duration, maxCellCount int) time.Duration {
	width := clock.Timestamp(minWidth)
	for (to-1)/width-from/width >= clock.Timestamp(maxCellCount) {
		width *= 2
	}
	return time.Duration(width)
}

// seriesReader reads the buckets of one volume.
type seriesReader struct {
	timeline Timeline
	restores []restore
	expiries []expiry
}

// scanHistory returns a series of [from, to) whose cell width depends only on the times of the first and last write.
func (reader seriesReader) scanHistory(ctx context.Context, from, to clock.Timestamp) ([]bucket, error) {
	series := []bucket{{start: from, end: to}}
	for first, end, previousWidth := 0, 1, time.Duration(0); ; {
		from, to = series[first].start, series[end-1].end
		width := selectCellWidth(from, to, minScanWidth, scanBucketCount)
		if width == previousWidth {
			return series, nil
		}
		finer, err := reader.readCells(ctx, from, to, width)
		if err != nil {
			return nil, err
		}
		series, previousWidth = mergeIdleBuckets(slices.Replace(series, first, end, finer...)), width
		if first, end = slices.IndexFunc(series, bucket.hasWrites), len(series); first < 0 {
			return series, nil
		}
		for !series[end-1].hasWrites() {
			end--
		}
	}
}

// subdivideBuckets returns series with the buckets at indexes replaced by finer ones.
func (reader seriesReader) subdivideBuckets(ctx context.Context, series []bucket, indexes []int) ([]bucket, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	parts := make([][]bucket, len(series))
	for index, b := range series {
		if !slices.Contains(indexes, index) {
			parts[index] = series[index : index+1]
			continue
		}
		group.Go(func() (err error) {
			parts[index], err = reader.readInterval(ctx, b.start, b.end, subdivisionCount)
			return err
		})
	}
	err := group.Wait()
	return mergeIdleBuckets(slices.Concat(parts...)), err
}

func (reader seriesReader) readInterval(ctx context.Context, from, to clock.Timestamp, maxCellCount int) ([]bucket, error) {
	return reader.readCells(ctx, from, to, selectCellWidth(from, to, onsetResolution, maxCellCount))
}

// readCells returns a series of [from, to) with boundaries at the multiples of width and at restores.
func (reader seriesReader) readCells(ctx context.Context, from, to clock.Timestamp, width time.Duration) (series []bucket, _ error) {
	for from < to {
		end := to
		restoreCount := reader.countRestoresThrough(from)
		if restoreCount < len(reader.restores) {
			end = min(end, reader.restores[restoreCount].time)
		}
		if offset := time.Duration(from) % width; offset != 0 {
			end = min(end, from.Add(width-offset))
		}
		history, err := reader.timeline.ReadHistory(ctx, from, end, width)
		if err != nil {
			return nil, err
		}
		for _, b := range history.Buckets {
			bucketEnd := min(b.Start.Add(width), end)
			series = append(series, bucket{b.Start, bucketEnd, restoreCount, totals{
				Seconds: bucketEnd.Sub(b.Start).Seconds(), WrittenBytes: float64(b.WrittenBytes),
				IncompressibleBytes: float64(b.IncompressibleBytes), OverwrittenBytes: b.OverwrittenShare * float64(b.WrittenBytes),
			}})
		}
		from = end
	}
	return mergeIdleBuckets(series), nil
}

// mergeIdleBuckets joins the adjacent buckets without writes, in place.
func mergeIdleBuckets(series []bucket) []bucket {
	merged := series[:0]
	for _, b := range series {
		if last := len(merged) - 1; last >= 0 && !b.hasWrites() && !merged[last].hasWrites() && merged[last].restoreCount == b.restoreCount {
			merged[last].end, merged[last].Seconds = b.end, b.end.Sub(merged[last].start).Seconds()
		} else {
			merged = append(merged, b)
		}
	}
	return merged
}
