package peerlatency

import (
	"sync/atomic"
	"time"
)

const (
	// A peer is slow if its mean latency exceeds slowFactor times the typical one.
	slowFactor = 2
	// A sample counts as at most outlierFactor times the mean, so it takes several to make a peer slow.
	outlierFactor = 4
	// The weight of a sample in the mean is the time since the last one divided by meanWindow, within these bounds.
	meanWindow           = time.Second
	minWeight, maxWeight = 1.0 / 8, 1.0 / 2
	// slowLifetime is the time after its last reply at which a slow peer is tried again.
	slowLifetime = 2 * time.Second
	// medianLifetime is the time after its last reply for which a peer counts towards the typical latency.
	medianLifetime = 10 * time.Second
	// failurePenalty is how long a peer is stalled after a failure, unless a request succeeds.
	failurePenalty = 500 * time.Millisecond
	// maxOutageGap is how long an outage continues after a failure without a further request.
	maxOutageGap = 900 * time.Millisecond
)

// Condition orders peers from the most to the least likely to answer soon.
type Condition uint8

const (
	// Responsive is also the condition of a peer without recent requests.
	Responsive Condition = iota
	// Slow means that the peer answers, but much later than the others.
	Slow
	// Stalled means that the peer has had requests but answered none for a hedge delay, or that one has just failed.
	Stalled
)

// Peer is the state of one node in a Tracker.
type Peer struct {
	tracker *Tracker
	// These fields are written under tracker.mutex. The times are instants.
	meanLatency, sampleTime, failureTime atomic.Int64
	// silentSince is the start of the period with pending requests but no reply, or zero if none is pending.
	silentSince atomic.Int64
	// outageStart is silentSince, except that a failure does not end its period.
	outageStart  atomic.Int64
	pendingCount int
}

// GetCondition takes no lock.
func (p *Peer) GetCondition(now time.Time) Condition {
	t := p.tracker
	switch current := now.Sub(t.origin); {
	case p.measureSilence(current) >= t.GetHedgeDelay() || current-instant(p.failureTime.Load()) < failurePenalty:
		return Stalled
	case current-instant(p.sampleTime.Load()) < slowLifetime &&
		time.Duration(p.meanLatency.Load()) > slowFactor*t.GetTypicalLatency()+t.getResolution():
		return Slow
	default:
		return Responsive
	}
}

// GetRecentLatency returns the mean latency, rounded down so that similar peers are equal.
// It is zero from slowLifetime after the last reply, so a caller that prefers the lowest one tries each peer again.
func (p *Peer) GetRecentLatency(now time.Time) time.Duration {
	if now.Sub(p.tracker.origin)-instant(p.sampleTime.Load()) >= slowLifetime {
		return 0
	}
	return time.Duration(p.meanLatency.Load()).Truncate(p.tracker.getResolution())
}

// MeasureIdleTime returns the time since the last reply or failure, or zero while a request is pending.
func (p *Peer) MeasureIdleTime(now time.Time) time.Duration {
	if p.silentSince.Load() != 0 {
		return 0
	}
	return now.Sub(p.tracker.origin) - instant(max(p.sampleTime.Load(), p.failureTime.Load()))
}

// MeasureOutage returns for how long the peer has had requests, with no gap of maxOutageGap, of which none has succeeded.
func (p *Peer) MeasureOutage(now time.Time) time.Duration {
	current := now.Sub(p.tracker.origin)
	if !p.isInOutage(current) {
		return 0
	}
	return current - instant(p.outageStart.Load())
}

func (p *Peer) isInOutage(now instant) bool {
	return p.silentSince.Load() != 0 || now-instant(p.failureTime.Load()) < maxOutageGap
}

func (p *Peer) measureSilence(now instant) time.Duration {
	if since := instant(p.silentSince.Load()); since != 0 {
		return now - since
	}
	return 0
}

func (p *Peer) addSampleLocked(latency time.Duration, now instant) {
	t, mean, elapsed := p.tracker, time.Duration(p.meanLatency.Load()), now-instant(p.sampleTime.Load())
	if elapsed >= medianLifetime {
		mean = t.GetTypicalLatency()
	}
	if t.typicalTime == 0 {
		mean = latency
	}
	latency = min(latency, outlierFactor*max(mean, t.GetTypicalLatency(), t.getResolution()))
	weight := min(max(float64(elapsed)/float64(meanWindow), minWeight), maxWeight)
	p.meanLatency.Store(int64(mean) + int64(weight*float64(latency-mean)))
	p.sampleTime.Store(int64(now))
	t.noteSampleLocked(now)
}

func (p *Peer) removePendingLocked() {
	p.pendingCount--
	if p.pendingCount == 0 {
		p.silentSince.Store(0)
	}
}
