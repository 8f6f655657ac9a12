package writelog

import (
	"sync/atomic"
	"time"
)

const (
	// probeInterval is the time without a request after which a spare member gets a copy of a small batch.
	// That measures its latency, and the gain of a fourth copy.
	probeInterval = 200 * time.Millisecond
	// Fourth copies start at a gain of about the CPU time of one. They stop only well
	// below it, because the mean is noisy, and its samples are rare without them.
	startGain, stopGain = 200 * time.Microsecond, 75 * time.Microsecond
	// gainDivisor is the inverse of the weight of a sample in the mean gain.
	gainDivisor = 32
)

// fourthCopyGain is the mean time by which a fourth copy has shortened commits, or could have. Concurrent updates may lose a sample.
type fourthCopyGain struct {
	mean         atomic.Int64
	isSufficient atomic.Bool
}

func (g *fourthCopyGain) addSample(gain time.Duration) {
	mean := time.Duration(g.mean.Load())
	mean += (gain - mean) / gainDivisor
	g.mean.Store(int64(mean))
	g.isSufficient.Store(mean >= startGain || mean >= stopGain && g.isSufficient.Load())
}

// measureFourthCopyGain follows each reply of a preferred member to a small batch.
func (c *Client) measureFourthCopyGain(replied *transmission, now time.Time) {
	if replied.sent != replied.preferred && replied.preferred&^replied.acknowledged == 0 {
		c.fourthCopyGain.addSample(min(now.Sub(replied.quorumTime), c.trackers[smallBatch].GetHedgeDelay()))
	}
}

// selectSendCount returns the number of responsive members that first receive a small batch.
// Under load, a fourth copy costs the other commits what it gains. See journal/commit-latency.md.
func (c *Client) selectSendCount() int {
	switch {
	case c.policy.SmallSendCount != 0:
		return c.policy.SmallSendCount
	case c.fourthCopyGain.isSufficient.Load() && !c.pipeline.isLoaded():
		return quorumSize + 1
	default:
		return quorumSize
	}
}
