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
	// referenceDuration is the time constant with which a higher latency or request rate becomes the usual one.
	referenceDuration = time.Minute
	// The latency without elastic work is averaged over quietDuration. It is provisional below minQuietDuration.
	minQuietDuration, quietDuration = 400 * time.Millisecond, 10 * time.Second

	// The shared rate, in bytes per second, is defaultRate until commits are measured.
	minRate, defaultRate, maxRate = 256 << 10, 64 << 20, 4 << 30
	congestedRate                 = 2 << 20
	// rateTimeConstant is the time in which the shared rate grows e-fold while it costs no latency.
	rateTimeConstant = time.Second
	// These are the shares by which work may raise the mean commit latency.
	deferrableTolerance = 0.15
	bulkTolerance       = 0.5
	// maxUsualDestageCost is the share by which a reference may exceed the latency during probes.
	maxUsualDestageCost = 0.5
	// maxExcess, in multiples of the mean latency, limits the effect of one slow commit.
	maxExcess = 8

	// A burst is more than burstFactor times the usual requests, plus burstMarginCount, within about burstWindow.
	burstFactor      = 2.0
	burstMarginCount = 32
	burstWindow      = 50 * time.Millisecond

	// The shared rate pauses for probeDuration in each probePeriod of the wall clock, and so on all
	// nodes together. Work that lasts for hours would otherwise leave no time to measure the references.
	probePeriod, probeDuration = 3 * time.Second, 120 * time.Millisecond
	// quantumEffectDuration is how long a quantum is assumed to delay commits.
	quantumEffectDuration = 2 * controlInterval
)

// controller derives the shared rate from the foreground requests. The rate is zero during a burst. Otherwise it
// falls while the mean commit latency exceeds its reference by more than a tolerance, and rises while work waits.
//
// The reference is the latency at times when no elastic work, which would take any rate, uses the shared rate.
// Destage is not elastic. Its usual cost is part of the reference, so a steady load builds no backlog.
type controller struct {
	bytesPerSecond float64
	intervalStart  time.Time
	stages         [stageCount]stageLatency

	// recentRequestCount decays with burstWindow.
	intervalRequestCount, recentRequestCount float64
	usualRequestRate                         movingAverage

	lastRequestTime, lastCommitTime, lastFeedbackTime time.Time
	// These are the last uses of the shared rate, and the last wait for it.
	lastGrantTime, lastElasticGrantTime, lastBulkGrantTime, lastWaitTime time.Time
}

// stageLatency is in seconds. sum and count cover the present interval.
type stageLatency struct {
	sum, count    float64
	quiet, probed movingAverage
	// reference follows quiet, but rises at most e-fold per referenceDuration.
	reference float64
}

func (s *stageLatency) updateReference(elapsed time.Duration) {
	if s.quiet.duration < minQuietDuration || s.reference == 0 {
		s.reference = s.quiet.value
	}
	s.reference = min(s.quiet.value, s.reference*(1+float64(elapsed)/float64(referenceDuration)))
	if s.probed.duration >= probeDuration {
		s.reference = min(s.reference, s.probed.value*(1+maxUsualDestageCost))
	}
}

// movingAverage is the mean of its samples until they cover its time constant, and then exponential.
type movingAverage struct {
	value    float64
	duration time.Duration
}

func (a *movingAverage) addSample(value float64, duration, timeConstant time.Duration) {
	a.duration = min(a.duration+duration, timeConstant)
	a.value += (value - a.value) * float64(duration) / float64(a.duration)
}

func newController() controller { return controller{bytesPerSecond: defaultRate} }

func (c *controller) noteRequests(now time.Time, count int) {
	c.advanceInterval(now)
	c.lastRequestTime = now
	c.intervalRequestCount += float64(count)
}

func (c *controller) observeLatency(now time.Time, stage Stage, latency time.Duration) {
	observed, seconds := &c.stages[stage], latency.Seconds()
	if observed.reference > 0 {
		seconds = min(seconds, observed.reference+maxExcess*c.getMeanLatency())
	}
	observed.sum += seconds
	observed.count++
	c.lastCommitTime = now
	c.advanceInterval(now)
}

func (c *controller) noteGrant(now time.Time, class Class) {
	c.lastGrantTime = now
	if class != ClassDestage {
		c.lastElasticGrantTime = now
	}
	if class == ClassBulk {
		c.lastBulkGrantTime = now
	}
}

func (c *controller) isIdle(now time.Time) bool { return now.Sub(c.lastRequestTime) >= idleTimeout }

func (c *controller) hasCommits(now time.Time) bool { return now.Sub(c.lastCommitTime) < idleTimeout }

func (c *controller) isInBurst() bool {
	return c.recentRequestCount > burstFactor*c.usualRequestRate.value*burstWindow.Seconds()+burstMarginCount
}

func (c *controller) isCongested(now time.Time) bool {
	return c.hasCommits(now) && (c.isInBurst() || c.bytesPerSecond < congestedRate)
}

// getMeanLatency returns the reference of a whole commit, or of its sync on a node that has no writers.
func (c *controller) getMeanLatency() float64 {
	return max(c.stages[StageWriter].reference, c.stages[StageLogMember].reference)
}

func getProbePhase(now time.Time) time.Duration { return time.Duration(now.UnixNano()) % probePeriod }

// getRate returns the shared rate. advanceInterval must precede it.
func (c *controller) getRate(now time.Time) float64 {
	switch {
	case !c.hasCommits(now):
		return defaultRate
	case c.isInBurst() || getProbePhase(now) < probeDuration:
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
	requestRate, decay := c.intervalRequestCount/elapsed.Seconds(), math.Exp(-float64(elapsed)/float64(burstWindow))
	c.recentRequestCount = decay*c.recentRequestCount + (1-decay)*requestRate*burstWindow.Seconds()
	if elapsed < idleTimeout { // The first load after an idle time is no burst.
		c.usualRequestRate.addSample(requestRate, elapsed, referenceDuration)
	}
	if c.lastCommitTime.After(c.lastFeedbackTime) {
		c.applyFeedback(now)
	}
	c.intervalStart, c.intervalRequestCount = now, 0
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
		if stage.reference > 0 {
			excess += (latency - stage.reference) / meanLatency
		}
		if now.Sub(c.lastElasticGrantTime) >= quantumEffectDuration && !c.isInBurst() {
			stage.quiet.addSample(latency, controlInterval, quietDuration)
		}
		if phase := getProbePhase(now); phase >= quantumEffectDuration && phase < probeDuration && !c.isInBurst() {
			stage.probed.addSample(latency, controlInterval, 3*probeDuration)
		}
		stage.updateReference(elapsed)
		stage.sum, stage.count = 0, 0
	}
	// A rate that is not in use is not the cause of any latency, and is not shown to be harmless.
	if !c.isInBurst() && (sinceGrant < idleTimeout || now.Sub(c.lastWaitTime) < idleTimeout) {
		c.adjustRate(now, excess, elapsed)
	}
	c.lastFeedbackTime = now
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
