package anomaly

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

// Source is the part of client.Client that the analysis uses. It must be safe for concurrent use.
type Source interface {
	GetClusterName() string
	GetHistory(context.Context, *varvev1.GetHistoryRequest, ...grpc.CallOption) (*varvev1.History, error)
}

// Report lists the findings of a volume's whole retained history.
type Report struct {
	// Findings are the most severe ones, in time order. The slice is never nil.
	Findings     []Finding `json:"findings"`
	OmittedCount int       `json:"omitted_finding_count"`
}

// AnalyzeVolume runs AnalyzeTimeline in a client.
func AnalyzeVolume(ctx context.Context, source Source, volume string) (Report, error) {
	retained, err := source.GetHistory(ctx, &varvev1.GetHistoryRequest{Name: volume, Step: durationpb.New(math.MaxInt64)})
	if err != nil {
		return Report{}, err
	}
	analysis, err := AnalyzeTimeline(ctx, remoteTimeline{source, volume}, parseTimestamp(retained.From), parseTimestamp(retained.To))
	report := Report{Findings: []Finding{}, OmittedCount: analysis.OmittedCount}
	for _, incident := range analysis.Incidents {
		report.Findings = append(report.Findings, NewFinding(incident.FormatMessage(volume), source.GetClusterName()))
	}
	return report, err
}

func parseTimestamp(timestamp *timestamppb.Timestamp) clock.Timestamp {
	return clock.FromTime(timestamp.AsTime())
}

// remoteTimeline is the Timeline of a volume behind the public API.
type remoteTimeline struct {
	source Source
	volume string
}

// ReadHistory returns no buckets for an interval that has left the retention.
func (t remoteTimeline) ReadHistory(ctx context.Context, from, to clock.Timestamp, bucketWidth time.Duration) (history timeindex.History, _ error) {
	response, err := t.source.GetHistory(ctx, &varvev1.GetHistoryRequest{
		Name: t.volume, From: timestamppb.New(from.Time()), To: timestamppb.New(to.Time()), Step: durationpb.New(bucketWidth),
	})
	if status.Code(err) == codes.OutOfRange {
		return history, nil
	}
	for _, b := range response.GetBuckets() {
		history.Buckets = append(history.Buckets, timeindex.Bucket{
			Start: parseTimestamp(b.StartTime), WrittenBytes: b.WrittenBytes, IncompressibleBytes: b.IncompressibleBytes, OverwrittenShare: b.OverwrittenShare,
		})
	}
	for _, event := range response.GetEvents() {
		history.Events = append(history.Events, timeindex.Event{Time: parseTimestamp(event.Time), Kind: timeindex.EventKind(event.Kind), Detail: event.Detail})
	}
	return history, err
}
