package anomaly

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

const maxConcurrentRequests = 8

// totals is the write activity of one or more buckets.
type totals struct {
	seconds, writtenBytes, incompressibleBytes, overwrittenBytes float64
}

func (t *totals) addTotals(other totals) {
	t.seconds += other.seconds
	t.writtenBytes += other.writtenBytes
	t.incompressibleBytes += other.incompressibleBytes
	t.overwrittenBytes += other.overwrittenBytes
}

func (t totals) getIncompressibleShare() float64 {
	return t.incompressibleBytes / max(t.writtenBytes, 1)
}

func (t totals) getOverwrittenShare() float64 { return t.overwrittenBytes / max(t.writtenBytes, 1) }

// bucket is the activity in [start, end). A series is a slice of consecutive buckets of any widths.
type bucket struct {
	start, end time.Time
	totals
}

func (b bucket) getWidth() time.Duration { return b.end.Sub(b.start) }

// seriesReader reads the buckets of one volume.
type seriesReader struct {
	source Source
	volume string
}

// scanHistory returns a series from the earliest retained instant to to, which is finer after from.
func (reader seriesReader) scanHistory(ctx context.Context, from, to time.Time) ([]bucket, error) {
	earlier, err := reader.readBuckets(ctx, &varvev1.GetHistoryRequest{Name: reader.volume, To: timestamppb.New(from)})
	if err != nil {
		return nil, err
	}
	requested, err := reader.readInterval(ctx, from, to, scanBucketCount)
	return append(earlier, requested...), err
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
	return slices.Concat(parts...), err
}

func (reader seriesReader) readInterval(ctx context.Context, from, to time.Time, maxBucketCount int) ([]bucket, error) {
	step := max((to.Sub(from)-1)/time.Duration(maxBucketCount)+1, onsetResolution)
	return reader.readBuckets(ctx, &varvev1.GetHistoryRequest{
		Name: reader.volume, From: timestamppb.New(from), To: timestamppb.New(to), Step: durationpb.New(step),
	})
}

// readBuckets returns no buckets for an interval that is outside the retention.
func (reader seriesReader) readBuckets(ctx context.Context, request *varvev1.GetHistoryRequest) ([]bucket, error) {
	history, err := reader.source.GetHistory(ctx, request)
	if status.Code(err) == codes.OutOfRange {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	series := make([]bucket, len(history.Buckets))
	for index, b := range history.Buckets {
		start := b.StartTime.AsTime()
		width := min(history.Step.AsDuration(), history.To.AsTime().Sub(start))
		series[index] = bucket{start, start.Add(width), totals{
			seconds: width.Seconds(), writtenBytes: float64(b.WrittenBytes),
			incompressibleBytes: float64(b.IncompressibleBytes), overwrittenBytes: b.OverwrittenShare * float64(b.WrittenBytes),
		}}
	}
	return series, nil
}
