package anomaly

import (
	"cmp"
	"slices"
	"time"
)

// The reasons for these thresholds are in journal/anomaly-detection.md.
const (
	// minBaselineBytes is the smallest baseline that shows what a volume usually writes.
	minBaselineBytes = 4 << 20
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
}

// rule returns the bytes by which current exceeds the allowance that baseline
// gives it, which may be negative, and the sum of such excesses that makes a run.
type rule func(baseline, current totals) (excessBytes, thresholdBytes float64)

func scoreIncompressibleShare(baseline, current totals) (excessBytes, thresholdBytes float64) {
	allowedShare := shareFactor*baseline.getIncompressibleShare() + shareMargin
	countedBytes := current.incompressibleBytes
	if baseline.writtenBytes < minBaselineBytes {
		if baseline.seconds < maxRunGap.Seconds() {
			return 0, 0
		}
		// The volume was idle. Only overwrites count, because the first data of a new volume is no change.
		countedBytes = min(countedBytes, current.overwrittenBytes)
	}
	return countedBytes - allowedShare*current.writtenBytes, minIncompressibleExcess
}

func scoreWriteRate(baseline, current totals) (excessBytes, thresholdBytes float64) {
	if baseline.writtenBytes < minBaselineBytes {
		return 0, 0
	}
	rate := baseline.writtenBytes / baseline.seconds
	return current.writtenBytes - rateFactor*rate*current.seconds, max(minBurstExcess, rate*min(baseline.seconds, burstWindow.Seconds()))
}

// selectRuns returns the most severe runs that end after from, and the number of the others.
func selectRuns(series []bucket, from time.Time) (runs []run, omittedCount int) {
	runs = findRuns(series, scoreIncompressibleShare, KindIncompressibleData)
	for index, r := range runs {
		if r.getOverwrittenShare() >= minEncryptionOverwrittenShare {
			runs[index].kind = KindPossibleEncryption
		}
	}
	for _, burst := range findRuns(series, scoreWriteRate, KindWriteBurst) {
		isSameIncident := func(r run) bool {
			return r.kind != KindWriteBurst && r.start.Before(burst.end) && burst.start.Before(r.end) && r.start.Sub(burst.start) < writebackDelay
		}
		if !slices.ContainsFunc(runs, isSameIncident) {
			runs = append(runs, burst)
		}
	}
	runs = slices.DeleteFunc(runs, func(r run) bool { return !r.end.After(from) })
	slices.SortFunc(runs, func(a, b run) int {
		return cmp.Or(cmp.Compare(kinds[b.kind].severity, kinds[a.kind].severity), cmp.Compare(b.writtenBytes, a.writtenBytes))
	})
	count := min(len(runs), maxFindingCount)
	return runs[:count], len(runs) - count
}

// findRuns is a cumulative-sum (CUSUM) test. The baseline is all earlier buckets outside runs.
func findRuns(series []bucket, score rule, kind Kind) (runs []run) {
	var baseline totals
	for index := 0; index < len(series); index++ {
		lastIndex, found := findRunEnd(series, index, baseline, score)
		if !found {
			baseline.addTotals(series[index].totals)
			continue
		}
		if count := len(runs); count > 0 && series[index].start.Sub(runs[count-1].end) <= maxRunGap {
			index, runs = runs[count-1].firstIndex, runs[:count-1]
		}
		r := run{bucket{start: series[index].start, end: series[lastIndex].end}, index, lastIndex, kind}
		for _, b := range series[index : lastIndex+1] {
			r.addTotals(b.totals)
		}
		runs, index = append(runs, r), lastIndex
	}
	return runs
}

// findRunEnd sums the excess from firstIndex until the sum is not positive or has not
// grown for maxRunGap. It returns the index of the peak, and whether the peak makes a run.
func findRunEnd(series []bucket, firstIndex int, baseline totals, score rule) (lastIndex int, found bool) {
	var sum, peak float64
	lastIndex = firstIndex
	for index := firstIndex; index < len(series) && series[index].start.Sub(series[lastIndex].end) <= maxRunGap; index++ {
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
