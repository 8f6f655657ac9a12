package anomaly

import (
	"context"
	"math"

	"github.com/varve-storage/varve/internal/base/clock"
)

const (
	// updateBucketCount is the resolution at which UpdateAnalysis examines new writes.
	updateBucketCount = 16
	// reanalysisShare is the part of a rule's threshold at which new writes cause a full analysis.
	// It is below 1 because the two use different buckets.
	reanalysisShare = 0.25
)

// Analysis holds the incidents of a volume, and what UpdateAnalysis needs to check later writes.
// Nodes exchange it, so its field names are part of the wire format.
type Analysis struct {
	// Incidents are the most severe ones, in time order.
	Incidents    []Incident
	OmittedCount int
	// End is the exclusive end of the examined writes.
	End             clock.Timestamp
	LastRestoreTime clock.Timestamp
	LastExpiryTime  clock.Timestamp `cbor:",omitempty"`
	// Tests has one element for each of rules.
	Tests [len(rules)]sequentialTest
}

// sequentialTest continues the CUSUM test of one rule over the writes after a full analysis.
type sequentialTest struct {
	Baseline    totals
	ExcessBytes float64
}

// addSeries returns whether series may contain or complete a run.
func (t *sequentialTest) addSeries(series []bucket, score rule) (isSuspect bool) {
	for _, b := range series {
		excessBytes, thresholdBytes := score(t.Baseline, b.totals)
		t.ExcessBytes = max(t.ExcessBytes+excessBytes, 0)
		// A bucket that outweighs its baseline may contain both a baseline and a run.
		if t.ExcessBytes > reanalysisShare*thresholdBytes || b.WrittenBytes > t.Baseline.WrittenBytes {
			return true
		}
		t.Baseline.addTotals(b.totals)
	}
	return false
}

// UpdateAnalysis is AnalyzeTimeline for a timeline that has changed since previous, which may be zero. It reads only
// the new writes and the totals of the incidents, and repeats the analysis only if the incidents may have changed.
func UpdateAnalysis(ctx context.Context, previous Analysis, timeline Timeline, from, to clock.Timestamp) (Analysis, error) {
	if from < previous.End && previous.End <= to {
		if extended, isValid, err := extendAnalysis(ctx, previous, timeline, from, to); isValid || err != nil {
			return extended, err
		}
	}
	return AnalyzeTimeline(ctx, timeline, from, to)
}

func extendAnalysis(ctx context.Context, analysis Analysis, timeline Timeline, from, to clock.Timestamp) (_ Analysis, isValid bool, _ error) {
	reader, err := newSeriesReader(ctx, timeline, from, to)
	if err != nil || reader.getLastRestoreTime() != analysis.LastRestoreTime || reader.getLastExpiryTime() != analysis.LastExpiryTime {
		return Analysis{}, false, err
	}
	series, err := reader.readInterval(ctx, analysis.End, to, updateBucketCount)
	if err != nil {
		return Analysis{}, false, err
	}
	for index, score := range rules {
		isSuspect := analysis.Tests[index].addSeries(series, score)
		if isSuspect {
			return Analysis{}, false, nil
		}
	}
	for _, incident := range analysis.Incidents {
		if incident.IsExpired(from) || analysis.End.Sub(incident.End) <= maxRunGap && sumBuckets(series).WrittenBytes > 0 {
			return Analysis{}, false, nil
		}
		// An expiry removes writes from the middle of a timeline.
		retained, err := reader.readCells(ctx, incident.Start, incident.End, math.MaxInt64)
		if err != nil || uint64(sumBuckets(retained).WrittenBytes) < incident.WrittenBytes {
			return Analysis{}, false, err
		}
	}
	analysis.End = to
	return analysis, true, nil
}
