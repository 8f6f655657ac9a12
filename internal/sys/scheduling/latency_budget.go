package scheduling

import (
	"math"
	"time"
)

// budgetKind selects how much slower than the reference a commit may be.
type budgetKind uint8

const (
	// The last of these three whose classes use the shared rate sets it.
	budgetBackground budgetKind = iota
	budgetMaintenance
	budgetBulk
	// budgetCongestion defers destage, and limits the bulkWindow.
	budgetCongestion
	budgetCount
)

// budgetPolicies has the factor on the reference's tail latency above which a commit is slow, and the share
// of the time for which work may make commits slow. That share is below 1%, so the factor bounds p99.
var budgetPolicies = [budgetCount]struct{ factor, slowShare, initialRate float64 }{
	budgetBackground:  {factor: 1.15, slowShare: 0.008, initialRate: defaultRate},
	budgetMaintenance: {factor: 1.15, slowShare: 0.004, initialRate: minRate},
	budgetBulk:        {factor: 1.8, slowShare: 0.008, initialRate: defaultRate},
	budgetCongestion:  {factor: 3, slowShare: 0.004, initialRate: maxWindowRate},
}

const (
	// The reference averages referenceSampleCount commits. It follows them at once up to minReferenceSampleCount,
	// and then rises at most e-fold per referenceRiseTime.
	referenceSampleCount, minReferenceSampleCount = 1000, 200
	referenceRiseTime                             = 15 * time.Second
	// The tail latency is the mean plus deviationCount mean deviations, which is close to p99.
	deviationCount = 5
	// minTailSeconds keeps budgetCongestion above the cost of one bulkWindow.
	minTailSeconds = 0.002
	// maxCommitInterval bounds the time that one commit represents.
	maxCommitInterval = 10 * time.Millisecond
	// maxRateStep bounds the logarithm of one decrease, so that a single stall, which may have any cause, only halves a rate.
	maxRateStep = 0.7
)

// stageLatency compares the commits of one stage with its reference: those that no use of the shared rate above minRate overlaps. Times are in seconds.
type stageLatency struct {
	// isSerial means that a slow sample has also delayed all commits that arrived during it, which then share one sample.
	isSerial       bool
	lastCommitTime time.Time
	commitInterval float64
	// sampleCount is the weight of the reference's averages.
	sampleCount           float64
	mean, deviation, tail float64
	budgets               [budgetCount]latencyBudget
}

// latencyBudget measures the time for which work makes arriving commits slow.
type latencyBudget struct {
	// noiseShare follows averageNoiseShare, the share of slow commits in the reference. Slowing the work would not prevent those.
	noiseShare, averageNoiseShare float64
	// addedSeconds is the slow time of the present interval, less its noise.
	addedSeconds   float64
	bytesPerSecond float64
}

func newStageLatency(stage Stage) stageLatency {
	s := stageLatency{isSerial: stage == StageLogMember, commitInterval: maxCommitInterval.Seconds()}
	for kind := range s.budgets {
		s.budgets[kind].bytesPerSecond = budgetPolicies[kind].initialRate
	}
	return s
}

// computeSlowThreshold returns the latency above which this stage is slow. commitTail is the reference tail of a whole commit, of which it may be a part.
func (s *stageLatency) computeSlowThreshold(kind budgetKind, commitTail float64) float64 {
	return s.tail + (budgetPolicies[kind].factor-1)*max(commitTail, minTailSeconds)
}

func (s *stageLatency) addCommit(now time.Time, latency time.Duration, commitTail float64, isReference bool) {
	const intervalSampleCount = 100
	sinceCommit := now.Sub(s.lastCommitTime).Seconds()
	s.commitInterval += (min(sinceCommit, 2*maxCommitInterval.Seconds()) - s.commitInterval) / intervalSampleCount
	s.lastCommitTime = now
	if isReference {
		s.sampleCount = min(s.sampleCount+1, referenceSampleCount)
	}
	weight, maxSeconds := min(s.commitInterval, maxCommitInterval.Seconds()), math.Inf(1)
	for kind := range s.budgets {
		if s.tail == 0 {
			break
		}
		b := &s.budgets[kind]
		maxSeconds = s.computeSlowThreshold(budgetKind(kind), commitTail)
		slowSeconds := 0.0
		if excess := latency.Seconds() - maxSeconds; excess > 0 {
			if slowSeconds = weight; s.isSerial {
				slowSeconds = max(weight, min(excess, sinceCommit))
			}
		}
		b.addedSeconds += slowSeconds - b.noiseShare*weight
		if isReference {
			b.averageNoiseShare += (slowSeconds/weight - b.averageNoiseShare) / max(s.sampleCount, minReferenceSampleCount)
		}
	}
	if isReference {
		sample := min(latency.Seconds(), maxSeconds)
		s.mean += (sample - s.mean) / s.sampleCount
		s.deviation += (math.Abs(sample-s.mean) - s.deviation) / s.sampleCount
	}
}

// updateReference lets the reference fall with its averages, but rise so slowly that a transient stays unusual.
func (s *stageLatency) updateReference(elapsed time.Duration) {
	const minDeviationSampleCount = 10
	if s.sampleCount < minDeviationSampleCount {
		return
	}
	followAverage := func(value *float64, average, offset float64) {
		if s.sampleCount > minReferenceSampleCount && *value+offset > 0 {
			average = min(average, *value+(*value+offset)*float64(elapsed)/float64(referenceRiseTime))
		}
		*value = average
	}
	followAverage(&s.tail, s.mean+deviationCount*s.deviation, 0)
	for kind := range s.budgets {
		followAverage(&s.budgets[kind].noiseShare, s.budgets[kind].averageNoiseShare, budgetPolicies[kind].slowShare)
	}
}

// adjustRate keeps the rate of kind if the work has used exactly its share of slow time.
func (s *stageLatency) adjustRate(kind budgetKind, elapsed time.Duration, maxBytesPerSecond float64) {
	b := &s.budgets[kind]
	step := (elapsed.Seconds() - b.addedSeconds/budgetPolicies[kind].slowShare) / rateTimeConstant.Seconds()
	b.bytesPerSecond = max(min(b.bytesPerSecond*math.Exp(max(step, -maxRateStep)), maxBytesPerSecond), minRate)
}
