package scheduling

import (
	"slices"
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

// journal/latency-budget.md has the measurements behind these values.
const (
	controlInterval = 20 * time.Millisecond
	// idleTimeout is the time without foreground requests after which nothing waits.
	idleTimeout = 200 * time.Millisecond

	// The shared rate, in bytes per second, is defaultRate until commits are measured.
	minRate, defaultRate, maxRate = 16 << 20, 64 << 20, 4 << 30
	maxWindowRate                 = 512 << 20
	// No lower rate could prevent the latency below maxReferenceRate, so it is part of the reference.
	maxReferenceRate = 1.25 * minRate
	// rateTimeConstant is the time in which the shared rate grows e-fold while it makes no commit slow.
	rateTimeConstant = 3 * time.Second

	// A node is congested from exceeding budgetCongestion by minDebtSeconds until it has repaid all of that. It repays
	// maxDebtSeconds within 30 s, or within maxDeferredRequestCount requests, whose writes fit in memory.
	minDebtSeconds, maxDebtSeconds = 0.02, 0.12
	maxDeferredRequestCount        = 70_000
	maxStallDuration               = time.Second

	// heavyLoadLifetime is how long a Scheduler.NoteHeavyLoad counts. With fewer than minSpareCoreCount cores, the
	// CPU time of destage costs a burst more than the growth of the log does. See journal/log-turnover.md.
	heavyLoadLifetime = 3 * time.Second
	minSpareCoreCount = 16

	// The shared rate pauses for probeDuration in each probePeriod of the wall clock, and so on all
	// nodes together. Work that lasts for hours would otherwise leave no time to measure the references.
	probePeriod, probeDuration = 1500 * time.Millisecond, 60 * time.Millisecond
	// quantumEffectDuration is how long a quantum is assumed to delay commits, including those that started quietMargin before it.
	quantumEffectDuration, quietMargin = 20 * time.Millisecond, 2 * time.Millisecond
)

// controller derives the shared rate from the foreground requests: it is the highest at which each
// stage stays within its latency budget, and minRate during a burst.
type controller struct {
	intervalStart time.Time
	stages        [stageCount]stageLatency
	// debtSeconds is the slow time of each stage beyond budgetCongestion.
	debtSeconds [stageCount]float64
	// hasSlowCommits lasts from a debt of minDebtSeconds until there is none. See journal/capped-disks.md.
	hasSlowCommits bool
	burst          burstDetector

	lastRequestTime, lastCommitTime, lastBulkGrantTime, lastMaintenanceGrantTime, lastFeedbackTime time.Time
	// These are the last use of either rate, the last that the reference excludes, and the last wait.
	lastUseTime, lastGrantTime, lastWaitTime time.Time
	// heavyLoadEnd is when the last Scheduler.NoteHeavyLoad expires.
	heavyLoadEnd time.Time
	// pendingCommitTime is the value of the last Scheduler.SetPendingCommitTime.
	pendingCommitTime time.Time
	// quietStart and quietEnd bound the last completed period in which commits could start undisturbed.
	quietStart, quietEnd time.Time
}

func newController() controller {
	return controller{stages: [stageCount]stageLatency{newStageLatency(StageWriter), newStageLatency(StageLogMember)}}
}

func (c *controller) noteRequests(now time.Time, count int) {
	c.advanceInterval(now)
	c.lastRequestTime = now
	c.burst.intervalCount += float64(count)
}

func (c *controller) observeLatency(now time.Time, stage Stage, latency time.Duration) {
	if now.Sub(c.lastCommitTime) >= loadEndTimeout {
		c.burst, c.debtSeconds, c.hasSlowCommits = burstDetector{}, [stageCount]float64{}, false
	}
	// The selection depends only on the start, or slow commits would be missing from the reference.
	start := now.Add(-latency)
	isReference := start.Sub(c.lastGrantTime) >= quantumEffectDuration || start.After(c.quietStart) && start.Before(c.quietEnd)
	c.stages[stage].addCommit(now, latency, c.getCommitTail(), isReference)
	c.lastCommitTime = now
	c.advanceInterval(now)
}

// noteSharedGrant reports a use of the shared rate.
func (c *controller) noteSharedGrant(now time.Time, class Class) {
	// Destage can be deferred entirely, so it is never part of the reference.
	if c.lastUseTime = now; class == ClassDestage || c.getSharedRate(now) >= maxReferenceRate {
		c.noteGrant(now)
	}
}

// noteGrant reports work that the reference excludes.
func (c *controller) noteGrant(now time.Time) {
	c.lastUseTime = now
	if start, end := c.lastGrantTime.Add(quantumEffectDuration), now.Add(-quietMargin); start.Before(end) {
		c.quietStart, c.quietEnd = start, end
	}
	c.lastGrantTime = now
}

func (c *controller) isIdle(now time.Time) bool { return now.Sub(c.lastRequestTime) >= idleTimeout }

func (c *controller) hasCommits(now time.Time) bool { return now.Sub(c.lastCommitTime) < idleTimeout }

func (c *controller) hasBulkWrites(now time.Time) bool {
	return now.Sub(c.lastBulkGrantTime) < idleTimeout
}

func (c *controller) isCongested(now time.Time) bool {
	return c.hasCommits(now) && (c.burst.isActive() || c.hasSlowCommits)
}

// hasStalledCommit reports a commit that is slow already, although its latency is not yet known. Destage would
// otherwise queue behind it for the whole stall. The commit of a disk that hangs counts only for maxStallDuration.
func (c *controller) hasStalledCommit(now time.Time) bool {
	stage, age := &c.stages[StageLogMember], now.Sub(c.pendingCommitTime)
	return stage.tail > 0 && age < maxStallDuration && age.Seconds() > stage.computeSlowThreshold(budgetCongestion, c.getCommitTail())
}

// getCommitTail returns the reference tail of a whole commit, in seconds.
func (c *controller) getCommitTail() float64 {
	return max(c.stages[StageWriter].tail, c.stages[StageLogMember].tail)
}

// defersDestage is isCongested or hasStalledCommit, except under a load that the log could absorb only by growing quickly.
func (c *controller) defersDestage(now time.Time) bool {
	return (c.isCongested(now) || c.hasStalledCommit(now)) && (now.After(c.heavyLoadEnd) || c.burst.isActive() && coreCount < minSpareCoreCount)
}

func (c *controller) selectBudget(now time.Time) budgetKind {
	if c.hasBulkWrites(now) {
		return budgetBulk
	}
	if now.Sub(c.lastMaintenanceGrantTime) < idleTimeout {
		return budgetMaintenance
	}
	return budgetBackground
}

func (c *controller) getSharedRate(now time.Time) float64 {
	return c.getPermittedRate(now, c.selectBudget(now))
}

// getPermittedRate returns the lowest rate of the stages that have commits.
func (c *controller) getPermittedRate(now time.Time, kind budgetKind) float64 {
	if !c.hasCommits(now) {
		return defaultRate
	}
	if c.burst.isActive() {
		return minRate
	}
	bytesPerSecond := float64(maxRate)
	for index := range c.stages {
		if stage := &c.stages[index]; now.Sub(stage.lastCommitTime) < loadEndTimeout {
			bytesPerSecond = min(bytesPerSecond, stage.budgets[kind].bytesPerSecond)
		}
	}
	return bytesPerSecond
}

// getRates returns the shared rate and the limit of the bulkWindow. advanceInterval must precede it.
func (c *controller) getRates(now time.Time) (sharedRate, windowRate float64) {
	if c.hasCommits(now) && time.Duration(now.UnixNano())%probePeriod < probeDuration {
		return 0, 0
	}
	return c.getSharedRate(now), c.getPermittedRate(now, budgetCongestion) - minRate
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
	elapsed, kind := min(now.Sub(c.lastFeedbackTime), idleTimeout), c.selectBudget(now)
	c.lastFeedbackTime = now
	// A rate is shown to be harmless only while it limits the work, and is the cause of a latency only while it is in use.
	maxBytesPerSecond := max(c.getSharedRate(now), budgetPolicies[kind].initialRate)
	if now.Sub(c.lastWaitTime) <= elapsed {
		maxBytesPerSecond = min(2*maxBytesPerSecond, maxRate)
	}
	isInUse := now.Sub(c.lastUseTime) < idleTimeout
	repaidSeconds := elapsed.Seconds() * max(budgetPolicies[budgetCongestion].slowShare, maxDebtSeconds*c.burst.usualRate.value/maxDeferredRequestCount)
	for index := range c.stages {
		stage := &c.stages[index]
		if c.burst.isLoadStarting() { // The latency of an earlier load says little about this one.
			stage.sampleCount = min(stage.sampleCount, minReferenceSampleCount)
		}
		stage.updateReference(elapsed)
		if isInUse && !c.burst.isActive() {
			stage.adjustRate(kind, elapsed, maxBytesPerSecond)
		}
		if kind == budgetBulk && !c.burst.isActive() {
			stage.adjustRate(budgetCongestion, elapsed, maxWindowRate)
		}
		c.debtSeconds[index] = min(max(c.debtSeconds[index]+c.computeAddedDebt(elapsed, stage)-repaidSeconds, 0), maxDebtSeconds)
		for kind := range stage.budgets {
			stage.budgets[kind].addedSeconds = 0
		}
	}
	debtSeconds := slices.Max(c.debtSeconds[:])
	c.hasSlowCommits = debtSeconds > minDebtSeconds || c.hasSlowCommits && debtSeconds > 0
}

func (c *controller) computeAddedDebt(elapsed time.Duration, stage *stageLatency) (seconds float64) {
	if c.burst.isActive() || c.burst.isLoadStarting() { // The change of the load explains the latency.
		return 0
	}
	budget := &stage.budgets[budgetCongestion]
	return budget.addedSeconds - budget.noiseShare*elapsed.Seconds() // The noise varies, so the work must double it.
}
