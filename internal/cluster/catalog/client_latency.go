package catalog

import (
	"sync/atomic"
	"time"
)

const (
	// probeHedgeDelay is the time that each voter gets before the next one is probed too.
	probeHedgeDelay = 100 * time.Millisecond
	// maxProbeHedgeDelay leaves time to pass two dead voters before the node counts as down.
	// Only a high mean latency exceeds it.
	maxProbeHedgeDelay = 600 * time.Millisecond
	// latencyFactor is the ratio of a timeout to the latency that it follows.
	latencyFactor = 4
	// meanDivisor is the inverse of the weight of a new sample in the mean.
	meanDivisor = 8
	// maxIdleCheckCount bounds how long watches stay on a voter whose disk hangs, which still relays heartbeats.
	maxIdleCheckCount = 10
)

// latencyTracker follows the latency of successful calls and probes. A failover cancels all calls
// and watches, and a timeout repeats a call. Both only add load if this node or all voters are slow.
// Concurrent calls may lose a sample.
type latencyTracker struct {
	peakNanoseconds, meanNanoseconds atomic.Int64
	idleCheckCount                   atomic.Int64
}

func (t *latencyTracker) recordLatency(latency time.Duration) {
	t.idleCheckCount.Store(0)
	t.peakNanoseconds.Store(max(int64(min(latency, maxProbeHedgeDelay)), t.peakNanoseconds.Load()*3/4))
	// The limit keeps one pause of this process from inflating the mean.
	mean, sample := t.meanNanoseconds.Load(), int64(min(latency, t.extendTimeout(maxProbeHedgeDelay)))
	t.meanNanoseconds.Store(mean + (sample-mean)/meanDivisor)
}

// extendTimeout returns timeout, or up to silenceTimeout if the mean latency is close to it.
func (t *latencyTracker) extendTimeout(timeout time.Duration) time.Duration {
	return max(timeout, min(latencyFactor*time.Duration(t.meanNanoseconds.Load()), silenceTimeout))
}

func (t *latencyTracker) getHedgeDelay() time.Duration {
	return t.extendTimeout(min(max(latencyFactor*time.Duration(t.peakNanoseconds.Load()), probeHedgeDelay), maxProbeHedgeDelay))
}

// needsSample reports whether a node that sends only heartbeats should probe. It is called once per idleProbeInterval.
func (t *latencyTracker) needsSample() bool {
	count := t.idleCheckCount.Add(1)
	return count >= maxIdleCheckCount || count > 1 && t.getHedgeDelay() > probeHedgeDelay
}
