// Package anomaly finds where the writes of a volume turn incompressible or jump in volume.
//
// It sees only totals per interval, never content, so it cannot tell encrypted
// data from compressed data. It scans coarse buckets, and then subdivides those
// at which a finding starts.
//
// Invariants:
//   - The number and size of the requests are bounded, whatever the length of the history.
//   - The baseline comes from all retained earlier writes, also those before the requested interval.
package anomaly

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

const (
	scanBucketCount = 400
	// subdivisionCount is the number of buckets that replace a subdivided one.
	subdivisionCount = 128
	maxRoundCount    = 6
	// probeCount is the number of buckets per round that are subdivided in search of a diluted run.
	probeCount      = 4
	probeRoundCount = 2
	maxFindingCount = 8
	onsetResolution = time.Millisecond
	// coarseResolution applies to probes and to the end of a run.
	coarseResolution = time.Second
)

// Source is the part of client.Client that the analysis uses. It must be safe for concurrent use.
type Source interface {
	GetClusterName() string
	GetHistory(context.Context, *varvev1.GetHistoryRequest, ...grpc.CallOption) (*varvev1.History, error)
}

// Report lists the findings that overlap an interval.
type Report struct {
	// Findings are the most severe ones, in time order. The slice is never nil.
	Findings     []Finding `json:"findings"`
	OmittedCount int       `json:"omitted_finding_count"`
}

// AnalyzeHistory returns the response to request and the findings in its
// interval. The findings do not depend on request.Step.
func AnalyzeHistory(ctx context.Context, source Source, request *varvev1.GetHistoryRequest) (*varvev1.History, Report, error) {
	history, err := source.GetHistory(ctx, request)
	if err != nil {
		return nil, Report{}, err
	}
	reader, from := seriesReader{source, request.Name}, history.From.AsTime()
	series, err := reader.scanHistory(ctx, from, history.To.AsTime())
	if err != nil {
		return nil, Report{}, err
	}
	runs, omittedCount := selectRuns(series, from)
	for round := range maxRoundCount {
		indexes := listCoarseEdges(series, runs)
		if round < probeRoundCount {
			indexes = append(indexes, listProbes(series, from)...)
		}
		if series, err = reader.subdivideBuckets(ctx, series, indexes); err != nil {
			return nil, Report{}, err
		}
		runs, omittedCount = selectRuns(series, from)
	}
	slices.SortFunc(runs, func(a, b run) int { return a.start.Compare(b.start) })
	report := Report{Findings: make([]Finding, len(runs)), OmittedCount: omittedCount}
	var group errgroup.Group
	for index, r := range runs {
		group.Go(func() error {
			firstChange, err := reader.findFirstChange(ctx, r)
			report.Findings[index] = newFinding(r, source.GetClusterName(), request.Name, firstChange, series[0].start)
			return err
		})
	}
	return history, report, group.Wait()
}

// listCoarseEdges returns the indexes of the buckets that leave the start or end of a run imprecise.
func listCoarseEdges(series []bucket, runs []run) (indexes []int) {
	for _, r := range runs {
		// The first writes of a run may be too few to stand out in the preceding bucket.
		previous := series[r.firstIndex-1]
		if previous.getWidth() > onsetResolution && (previous.incompressibleBytes > 0 || r.kind == KindWriteBurst && previous.writtenBytes > 0) {
			indexes = append(indexes, r.firstIndex-1)
		}
		if series[r.firstIndex].getWidth() > onsetResolution {
			indexes = append(indexes, r.firstIndex)
		}
		if series[r.lastIndex].getWidth() > coarseResolution {
			indexes = append(indexes, r.lastIndex)
		}
	}
	return indexes
}

// listProbes returns the indexes of the coarse buckets after from whose
// incompressible bytes most exceed what the share in earlier writes predicts.
func listProbes(series []bucket, from time.Time) (indexes []int) {
	var earlier totals
	excessBytes := make([]float64, len(series))
	for index, b := range series {
		excessBytes[index] = b.incompressibleBytes - earlier.getIncompressibleShare()*b.writtenBytes
		if excessBytes[index] >= minIncompressibleExcess && b.getWidth() > coarseResolution && b.end.After(from) {
			indexes = append(indexes, index)
		}
		earlier.addTotals(b.totals)
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(excessBytes[b], excessBytes[a]) })
	return indexes[:min(len(indexes), probeCount)]
}
