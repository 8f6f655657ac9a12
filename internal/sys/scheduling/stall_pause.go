package scheduling

import "time"

const (
	// A sync has stalled if it exceeds both minSyncStall and syncStallFactor times the mean commit latency.
	minSyncStall    = 20 * time.Millisecond
	syncStallFactor = 3
	// pausePerStall keeps the stalls that other work causes well below the 1% of the time that sets p99.
	pausePerStall = 500
	// A pause ends within maxStallPause of the last stall, and within maxPauseRequestCount requests, whose writes fit in memory.
	maxStallPause        = 30 * time.Second
	maxPauseRequestCount = 70_000
	// Pauses take at most pauseTimeShare of the time, after the first maxPauseCredit, because some disks always stall.
	pauseTimeShare = 0.1
	maxPauseCredit = time.Minute
)

// stallPause stops the shared rate after the node's disk has stalled. A throttled disk is fast until
// its limit is reached, so feedback from the mean latency alone would reach it again every few seconds.
type stallPause struct {
	endTime time.Time
	// credit counts seconds of pause. One that maxPauseRequestCount shortens counts in full.
	credit tokenBucket
}

func (p *stallPause) isActive(now time.Time) bool { return now.Before(p.endTime) }

func (p *stallPause) observeSync(now time.Time, duration time.Duration, meanCommitSeconds, requestRate float64) {
	if duration < minSyncStall || meanCommitSeconds == 0 || duration.Seconds() < syncStallFactor*meanCommitSeconds {
		return
	}
	p.credit.refillTokens(now, pauseTimeShare, maxPauseCredit*(1/pauseTimeShare))
	if p.credit.hasTokens() {
		remaining := max(p.endTime.Sub(now), 0)
		limit := min(maxStallPause, time.Duration(maxPauseRequestCount/max(requestRate, 1)*float64(time.Second)))
		added := max(min(pausePerStall*duration, limit-remaining), 0)
		p.endTime = now.Add(remaining + added)
		p.credit.balance -= maxStallPause.Seconds() * added.Seconds() / limit.Seconds()
	}
}
