package scheduling

import (
	"math"
	"time"
)

// Stage is a point at which the latency of commits is measured. Each has its own reference.
type Stage uint8

const (
	// StageWriter lasts from the admission of a commit to its acknowledgement. It includes the network, and the CPU and disks of the members.
	StageWriter Stage = iota
	// StageLogMember lasts from the arrival of a group's first commit at this node's log to its sync.
	StageLogMember
	stageCount
)

// journal/scheduler.md has the measurements behind these values.
const (
	controlInterval = 20 * time.Millisecond
	// idleTimeout is the time without foreground requests after which nothing waits.
	idleTimeout = 200 * time.Millisecond

	// The shared rate, in bytes per second, is defaultRate until commits are measured.
	minRate, defaultRate, maxRate = 256 << 10, 64 << 20, 4 << 30
	// rateTimeConstant is the time in which the shared rate grows e-fold while it costs no latency.
	rateTimeConstant = time.Second

	// An excess is the share by which the mean commit latency exceeds its reference.
	deferrableTolerance  = 0.15
	bulkTolerance        = 0.4
	congestedExcess      = 1.0
	minReferenceDuration = 400 * time.Millisecond
	// maxExcess limits the effect of one slow commit.
	maxExcess = 8

	// The shared rate pauses for probeDuration in each probePeriod of the wall clock, and so on all
	// nodes together. Work that lasts for hours would otherwise leave no time to measure the references.
	probePeriod, probeDuration = 3 * time.Second, 120 * time.Millisecond
	// quantumEffectDuration is how long a quantum is assumed to delay commits.
	quantumEffectDuration = 2 * controlInterval
)

// controller derives the shared rate from the foreground requests. The rate is zero during a burst and after a stall.
// Otherwise it falls while the mean commit latency exceeds its reference by more than a tolerance, and rises while
// work waits. The reference is the latency at times when nothing uses the shared rate, so it includes the floors.
type controller struct {
	bytesPerSecond float64
	intervalStart  time.Time
	stages         [stageCount]stageLatency
	recentExcess   movingAverage
	burst          burstDetector
	pause          stallPause

	lastRequestTime, lastCommitTime, lastBulkGrantTime, lastFeedbackTime time.Time
	// These are the last use of the shared rate, and the last wait for it.
	lastGrantTime, lastWaitTime time.Time
}

// stageLatency is in seconds. sum and count cover the present interval.
type stageLatency struct {
	sum, count float64
	reference  baseline
}

func newController() controller { return controller{bytesPerSecond: defaultRate} }

func (c *controller) noteRequests(now time.Time, count int) {
	c.advanceInterval(now)
	c.lastRequestTime = now
	c.burst.intervalCount += float64(count)
}

func (c *controller) observeLatency(now time.Time, stage Stage, latency time.Duration) {
	if now.Sub(c.lastCommitTime) >= loadEndTimeout {
		c.burst = burstDetector{}
	}
	observed, seconds := &c.stages[stage], latency.Seconds()
	if observed.reference.value > 0 {
		seconds = min(seconds, observed.reference.value+maxExcess*c.getMeanLatency())
	}
	if stage == StageLogMember && !c.burst.isActive() && !c.burst.isLoadStarting() {
		c.pause.observeSync(now, latency, c.getMeanLatency(), c.burst.usualRate.value)
	}
	observed.sum += seconds
	observed.count++
	c.lastCommitTime = now
	c.advanceInterval(now)
}

func (c *controller) isIdle(now time.Time) bool { return now.Sub(c.lastRequestTime) >= idleTimeout }

func (c *controller) hasCommits(now time.Time) bool { return now.Sub(c.lastCommitTime) < idleTimeout }

func (c *controller) isSuspended(now time.Time) bool {
	return c.burst.isActive() || c.pause.isActive(now)
}

func (c *controller) hasSlowCommits() bool { return c.recentExcess.value > congestedExcess }

func (c *controller) isCongested(now time.Time) bool {
	return c.hasCommits(now) && (c.isSuspended(now) || c.hasSlowCommits())
}

// getMeanLatency returns the reference of a whole commit, or of its sync on a node that has no writers.
func (c *controller) getMeanLatency() float64 {
	return max(c.stages[StageWriter].reference.value, c.stages[StageLogMember].reference.value)
}

// getRate returns the shared rate. advanceInterval must precede it.
func (c *controller) getRate(now time.Time) float64 {
	switch {
	case !c.hasCommits(now):
		return defaultRate
	case c.isSuspended(now) || time.Duration(now.UnixNano())%probePeriod < probeDuration:
		return 0
	}
	return c.bytesPerSecond
}

// advanceInterval evaluates the present interval if it has ended. No timer calls it, so an idle node does not wake up.
func (c *controller) advanceInterval(now time.Time) {
	elapsed := now.Sub(c.intervalStart)
	if elapsed < controlInterval {
		return
	}
	c.intervalStart = now
	c.burst.finishInterval(elapsed)
	if c.lastCommitTime.After(c.lastFeedbackTime) {
		c.applyFeedback(now)
	}
}

func (c *controller) applyFeedback(now time.Time) {
	elapsed, sinceGrant := min(now.Sub(c.lastFeedbackTime), idleTimeout), now.Sub(c.lastGrantTime)
	meanLatency, excess := c.getMeanLatency(), 0.0
	for index := range c.stages {
		stage := &c.stages[index]
		if stage.count == 0 {
			continue
		}
		latency := stage.sum / stage.count
		if stage.reference.value > 0 {
			excess += (latency - stage.reference.value) / meanLatency
		}
		if sinceGrant >= quantumEffectDuration {
			stage.reference.addSample(latency, controlInterval)
		}
		if c.burst.isLoadStarting() { // The latency of an earlier load says little about this one.
			stage.reference.average.duration = min(stage.reference.average.duration, minReferenceDuration/2)
		}
		stage.reference.advanceTime(elapsed, minReferenceDuration)
		stage.sum, stage.count = 0, 0
	}
	c.lastFeedbackTime = now
	if c.isSuspended(now) {
		return
	}
	c.recentExcess.addSample(excess, elapsed, rateTimeConstant)
	// A rate that is not in use is not the cause of any latency, and is not shown to be harmless.
	if sinceGrant < idleTimeout || now.Sub(c.lastWaitTime) < idleTimeout {
		c.adjustRate(now, excess, elapsed)
	}
}

func (c *controller) adjustRate(now time.Time, excess float64, elapsed time.Duration) {
	tolerance, limit := deferrableTolerance, max(c.bytesPerSecond, defaultRate)
	if now.Sub(c.lastBulkGrantTime) < idleTimeout {
		tolerance = bulkTolerance
	}
	if now.Sub(c.lastWaitTime) < quantumEffectDuration {
		limit = maxRate
	}
	factor := math.Exp((1 - excess/tolerance) * float64(elapsed) / float64(rateTimeConstant))
	c.bytesPerSecond = min(max(c.bytesPerSecond*factor, minRate), limit)
}
