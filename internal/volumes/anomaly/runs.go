package anomaly

import "time"

// The reasons for these thresholds are in journal/anomaly-detection.md.
const (
	// minBaselineBytes is the smallest baseline that shows what a volume usually writes.
	minBaselineBytes = 4 << 20
	// From minOverwriteBaselineBytes on, a baseline shows whether overwritten data was compressible.
	minOverwriteBaselineBytes = 1 << 20
	// A bucket may have an incompressible share of shareFactor times the baseline's, plus shareMargin.
	shareFactor             = 1.5
	shareMargin             = 0.05
	minIncompressibleExcess = 1 << 20
	// A bucket may have a write rate of rateFactor times the baseline's.
	rateFactor = 4
	// The excess of a burst is at least minBurstExcess, and at least what the baseline writes in burstWindow.
	minBurstExcess = 32 << 20
	burstWindow    = 10 * time.Minute
	// maxRunGap is the longest pause within a run. It spans several writeback periods.
	maxRunGap = 2 * time.Minute
	// minEncryptionOverwrittenShare separates KindPossibleEncryption from KindIncompressibleData.
	minEncryptionOverwrittenShare = 0.5
)

// run is a range of buckets that together exceed a rule's allowance. Its baseline precedes it, so firstIndex > 0.
type run struct {
	bucket
	firstIndex, lastIndex int
	kind                  Kind
	baseline              totals
}

// rule returns the bytes by which current exceeds the allowance that baseline
// gives it, which may be negative, and the sum of such excesses that makes a run.
type rule func(baseline, current totals) (excessBytes, thresholdBytes float64)

var rules = [...]rule{scoreIncompressibleShare, scoreWriteRate}

func scoreIncompressibleShare(baseline, current totals) (excessBytes, thresholdBytes float64) {
	allowedShare := shareFactor*baseline.getIncompressibleShare() + shareMargin
	countedBytes := current.IncompressibleBytes
	if baseline.WrittenBytes < minBaselineBytes {
		if baseline.Seconds < maxRunGap.Seconds() && baseline.WrittenBytes < minOverwriteBaselineBytes {
			return 0, 0
		}
		// Only overwrites count, because the first data of a new volume is no change.
		countedBytes = min(countedBytes, current.OverwrittenBytes)
	}
	return countedBytes - allowedShare*current.WrittenBytes, minIncompressibleExcess
}

func scoreWriteRate(baseline, current totals) (excessBytes, thresholdBytes float64) {
	if baseline.WrittenBytes < minBaselineBytes {
		return 0, 0
	}
	rate := baseline.WrittenBytes / baseline.Seconds
	return current.WrittenBytes - rateFactor*rate*current.Seconds, max(minBurstExcess, rate*min(baseline.Seconds, burstWindow.Seconds()))
}

// findRuns is a cumulative-sum (CUSUM) test. The baseline is all earlier buckets outside runs.
func findRuns(series []bucket, score rule) (runs []run, baseline totals) {
	for index := 0; index < len(series); index++ {
		lastIndex, found := findRunEnd(series, index, baseline, score)
		if !found {
			baseline.addTotals(series[index].totals)
			continue
		}
		r := run{bucket: series[index], firstIndex: index, baseline: baseline}
		if count := len(runs); count > 0 && canContinueRun(runs[count-1].bucket, series[index]) {
			r, runs = runs[count-1], runs[:count-1]
		}
		r.lastIndex, r.end, r.totals = lastIndex, series[lastIndex].end, sumBuckets(series[r.firstIndex:lastIndex+1])
		runs, index = append(runs, r), lastIndex
	}
	return runs, baseline
}

func canContinueRun(last, next bucket) bool {
	return next.start.Sub(last.end) <= maxRunGap && next.restoreCount == last.restoreCount
}

// findRunEnd sums the excess from firstIndex until the sum is not positive or has not
// grown for maxRunGap. It returns the index of the peak, and whether the peak makes a run.
func findRunEnd(series []bucket, firstIndex int, baseline totals, score rule) (lastIndex int, found bool) {
	var sum, peak float64
	lastIndex = firstIndex
	for index := firstIndex; index < len(series) && canContinueRun(series[lastIndex], series[index]); index++ {
		excessBytes, thresholdBytes := score(baseline, series[index].totals)
		if sum += excessBytes; sum <= 0 {
			break
		}
		if sum > peak {
			peak, lastIndex, found = sum, index, sum >= thresholdBytes
		}
	}
	return lastIndex, found
}
