// Package anomaly finds where the writes of a volume turn incompressible or jump in volume.
//
// It sees only totals per interval, never content, so it cannot tell encrypted
// data from compressed data. It scans coarse buckets, and then subdivides those
// at which a finding starts.
//
// Invariants:
//   - The number and size of the requests are bounded, whatever the length of the history.
//   - An analysis covers the whole retained history, in buckets whose widths are powers of two and whose
//     boundaries are multiples of them. It therefore depends on the writes alone, not on a view or the present time.
package anomaly

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

const (
	scanBucketCount = 400
	// subdivisionCount is the largest number of buckets that replace a subdivided one.
	subdivisionCount = 128
	maxRoundCount    = 6
	// probeCount is the number of buckets per round and rule that are subdivided in search of a diluted run.
	probeCount      = 4
	probeRoundCount = 2
	maxFindingCount = 8
	// These widths are about 1 ms and 17 ms.
	onsetResolution time.Duration = 1 << 20
	minScanWidth    time.Duration = 1 << 24
	// coarseResolution applies to the end of a run. It is about 134 ms.
	coarseResolution time.Duration = 1 << 27
)

// AnalyzeTimeline finds the incidents in a timeline whose retained history is [from, to).
func AnalyzeTimeline(ctx context.Context, timeline Timeline, from, to clock.Timestamp) (Analysis, error) {
	reader, err := newSeriesReader(ctx, timeline, from, to)
	if err != nil {
		return Analysis{}, err
	}
	series, err := reader.scanHistory(ctx, from, to)
	if err != nil {
		return Analysis{}, err
	}
	runs, omitted := reader.selectRuns(series)
	for round := range maxRoundCount {
		indexes := listCoarseEdges(series, runs)
		for _, r := range omitted {
			if reader.hasRestoreTargetIn(series[r.firstIndex]) { // The exact start decides whether r is reverted.
				indexes = append(indexes, listCoarseEdges(series, []run{r})...)
			}
		}
		if round < probeRoundCount {
			indexes = slices.Concat(indexes, listProbes(series, computeIncompressibleExcess), listProbes(series, computeWrittenExcess))
		}
		if len(indexes) == 0 {
			break
		}
		if series, err = reader.subdivideBuckets(ctx, series, indexes); err != nil {
			return Analysis{}, err
		}
		runs, omitted = reader.selectRuns(series)
	}
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.start, b.start) })
	analysis := Analysis{OmittedCount: len(omitted), End: to, LastRestoreTime: reader.getLastRestoreTime(), LastExpiryTime: reader.getLastExpiryTime()}
	for index, score := range rules {
		_, analysis.Tests[index].Baseline = findRuns(series, score)
	}
	for _, r := range runs {
		if r.kind == KindIncompressibleData {
			isEncryption, err := reader.startsWithOverwrites(ctx, series[r.firstIndex:r.lastIndex+1])
			if err != nil {
				return Analysis{}, err
			}
			if isEncryption {
				r.kind = KindPossibleEncryption
			}
		}
		firstChange, err := reader.findFirstChange(ctx, r, from)
		if err != nil {
			return Analysis{}, err
		}
		analysis.Incidents = append(analysis.Incidents, reader.newIncident(r, firstChange, from))
	}
	return analysis, nil
}

// listCoarseEdges returns the indexes of the buckets that leave the start or end of a run imprecise.
func listCoarseEdges(series []bucket, runs []run) (indexes []int) {
	for _, r := range runs {
		// The first writes of a run may be too few to stand out in the preceding bucket.
		previous := series[r.firstIndex-1]
		if previous.getWidth() > onsetResolution && (previous.IncompressibleBytes > 0 || r.kind == KindWriteBurst && previous.WrittenBytes > 0) {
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

// listProbes returns the indexes of the coarse buckets that most exceed what earlier writes predict.
func listProbes(series []bucket, computeExcess rule) (indexes []int) {
	var earlier totals
	excessBytes := make([]float64, len(series))
	for index, b := range series {
		var thresholdBytes float64
		excessBytes[index], thresholdBytes = computeExcess(earlier, b.totals)
		if excessBytes[index] >= thresholdBytes && b.getWidth() > minScanWidth {
			indexes = append(indexes, index)
		}
		earlier.addTotals(b.totals)
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(excessBytes[b], excessBytes[a]) })
	return indexes[:min(len(indexes), probeCount)]
}

func computeIncompressibleExcess(earlier, current totals) (excessBytes, thresholdBytes float64) {
	return current.IncompressibleBytes - earlier.getIncompressibleShare()*current.WrittenBytes, minIncompressibleExcess
}

func computeWrittenExcess(earlier, current totals) (excessBytes, thresholdBytes float64) {
	expectedBytes := earlier.WrittenBytes / max(earlier.Seconds, 1) * current.Seconds
	return current.WrittenBytes - expectedBytes, max(minBurstExcess, expectedBytes/rateFactor)
}
