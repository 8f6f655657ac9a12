// Package anomalytest provides a synthetic volume history for tests.
package anomalytest

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
)

// Retention is the length of every history.
const Retention = 7 * 24 * time.Hour

// EarliestTime is the start of every history.
var EarliestTime = time.Date(2026, 3, 2, 9, 0, 0, 0, time.UTC)

// Load is a stream of writes at a constant rate, which begins Offset after EarliestTime.
type Load struct {
	Offset, Duration                                      time.Duration
	BytesPerSecond, IncompressibleShare, OverwrittenShare float64
}

// Source implements anomaly.Source. The history of every volume is the sum of Loads.
type Source struct {
	Loads        []Load
	Events       []*varvev1.HistoryEvent
	RequestCount atomic.Int64
}

// GetClusterName returns "east".
func (*Source) GetClusterName() string { return "east" }

// GetHistory clips the interval of request to the retention, as a node does.
func (s *Source) GetHistory(_ context.Context, request *varvev1.GetHistoryRequest, _ ...grpc.CallOption) (*varvev1.History, error) {
	s.RequestCount.Add(1)
	from, to := max(request.From.AsTime().Sub(EarliestTime), 0), Retention
	if request.To != nil {
		to = min(to, request.To.AsTime().Sub(EarliestTime))
	}
	if from >= to {
		return nil, status.Error(codes.OutOfRange, "the range is empty")
	}
	step := min(cmp.Or(request.Step.AsDuration(), (to-from)/60+time.Second), Retention)
	history := &varvev1.History{From: NewTimestamp(from), To: NewTimestamp(to), Step: durationpb.New(step)}
	for start := from; start < to; start += step {
		history.Buckets = append(history.Buckets, s.computeBucket(start, min(start+step, to)))
	}
	for _, event := range s.Events {
		if offset := event.Time.AsTime().Sub(EarliestTime); from <= offset && offset < to {
			history.Events = append(history.Events, event)
		}
	}
	return history, nil
}

func (s *Source) computeBucket(start, end time.Duration) *varvev1.HistoryBucket {
	const compressionRatio = 3
	var written, incompressible, overwritten float64
	for _, load := range s.Loads {
		byteCount := load.BytesPerSecond * max(min(end, load.Offset+load.Duration)-max(start, load.Offset), 0).Seconds()
		written += byteCount
		incompressible += byteCount * load.IncompressibleShare
		overwritten += byteCount * load.OverwrittenShare
	}
	return &varvev1.HistoryBucket{
		StartTime: NewTimestamp(start), WriteCount: uint64(written / block.Size), WrittenBytes: uint64(written),
		IncompressibleBytes: uint64(incompressible), StoredBytes: uint64(incompressible + (written-incompressible)/compressionRatio),
		OverwrittenShare: overwritten / max(written, 1),
	}
}

// NewRestoreEvent returns the event of a restore at offset to the instant at targetOffset.
func NewRestoreEvent(offset, targetOffset time.Duration) *varvev1.HistoryEvent {
	detail := "to " + EarliestTime.Add(targetOffset).Format(time.RFC3339Nano) + "; undo with " + EarliestTime.Add(offset-1).Format(time.RFC3339Nano)
	return &varvev1.HistoryEvent{Time: NewTimestamp(offset), Kind: "restore", Detail: detail}
}

// NewTimestamp returns the instant offset after EarliestTime.
func NewTimestamp(offset time.Duration) *timestamppb.Timestamp {
	return timestamppb.New(EarliestTime.Add(offset))
}
