package anomaly

import (
	"cmp"
	"slices"
)

// selectRuns returns the runs to report, and the others. The first and the last run of each kind that no restore has
// reverted are always reported, because the instant to restore and the alerts follow from them. Severity selects the rest.
func (reader seriesReader) selectRuns(series []bucket) (selected, omitted []run) {
	runs := classifyRuns(series)
	isOpen := func(r run) bool { return reader.findRevertingRestore(r) == 0 }
	firstOpen, lastOpen := map[Kind]run{}, map[Kind]run{}
	priorities := map[run]int{}
	for _, r := range runs {
		if priorities[r] = 2 * kinds[r.kind].severity; isOpen(r) {
			priorities[r]++
			firstOpen[r.kind], lastOpen[r.kind] = cmp.Or(firstOpen[r.kind], r), r
		}
	}
	for kind := range firstOpen {
		priorities[firstOpen[kind]], priorities[lastOpen[kind]] = 2*len(kinds), 2*len(kinds)
	}
	slices.SortStableFunc(runs, func(a, b run) int {
		return cmp.Or(cmp.Compare(priorities[b], priorities[a]), cmp.Compare(b.WrittenBytes, a.WrittenBytes))
	})
	count := min(len(runs), maxFindingCount)
	return runs[:count], runs[count:]
}

// classifyRuns returns the runs of all rules. Those of one kind are in time order.
func classifyRuns(series []bucket) []run {
	runs, _ := findRuns(series, scoreIncompressibleShare)
	for index, r := range runs {
		runs[index].kind = KindIncompressibleData
		buckets := series[r.firstIndex : r.lastIndex+1]
		if r.getOverwrittenShare() >= minEncryptionOverwrittenShare || startsWithEncryption(buckets, r.baseline) || containsEncryption(buckets, r.baseline) ||
			startsWithEncryption(removeUnrelatedWrites(buckets, r.baseline), r.baseline) {
			runs[index].kind = KindPossibleEncryption
		}
	}
	bursts, _ := findRuns(series, scoreWriteRate)
	for _, burst := range bursts {
		burst.kind = KindWriteBurst
		isSameIncident := func(r run) bool {
			return r.kind != KindWriteBurst && r.start < burst.end && burst.start < r.end && r.start.Sub(burst.start) < writebackDelay
		}
		if !slices.ContainsFunc(runs, isSameIncident) {
			runs = append(runs, burst)
		}
	}
	return runs
}

// startsWithEncryption reports whether a prefix of buckets is a run of mostly overwrites. Later writes cannot change that.
func startsWithEncryption(buckets []bucket, baseline totals) bool {
	var prefix totals
	var sum float64
	for _, b := range buckets {
		excessBytes, thresholdBytes := scoreIncompressibleShare(baseline, b.totals)
		if sum += excessBytes; sum <= 0 {
			return false
		}
		if prefix.addTotals(b.totals); excessBytes > 0 && sum >= thresholdBytes && prefix.getOverwrittenShare() >= minEncryptionOverwrittenShare {
			return true
		}
	}
	return false
}

// removeUnrelatedWrites leaves the incompressible writes and the overwrites beyond the usual ones, as if they were the same
// writes. A bucket does not say whether they are, but a log that grows during an attack must not dilute it.
func removeUnrelatedWrites(buckets []bucket, baseline totals) []bucket {
	usualRate := rateFactor * baseline.OverwrittenBytes / max(baseline.Seconds, 1)
	buckets = slices.Clone(buckets)
	for index, b := range buckets {
		buckets[index].OverwrittenBytes = max(b.OverwrittenBytes-usualRate*b.Seconds, 0)
		buckets[index].WrittenBytes = max(b.IncompressibleBytes, buckets[index].OverwrittenBytes)
	}
	return buckets
}

// containsEncryption reports whether any range of buckets is a run of mostly overwrites,
// without the incompressible writes that may have gone to unused blocks.
func containsEncryption(buckets []bucket, baseline totals) bool {
	buckets = slices.Clone(buckets)
	for index, b := range buckets {
		archiveBytes := min(b.IncompressibleBytes, b.WrittenBytes-b.OverwrittenBytes)
		buckets[index].IncompressibleBytes -= archiveBytes
		buckets[index].WrittenBytes -= archiveBytes
	}
	for index := range buckets {
		if startsWithEncryption(buckets[index:], baseline) {
			return true
		}
	}
	return false
}
