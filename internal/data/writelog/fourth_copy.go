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
	// A loaded node sends a fourth copy only while an arrival finds this many rounds in flight, on average.
	// With fewer, it has one serial client. With more, it is close to saturation.
	minSharedRoundCount, maxSharedRoundCount = 0.3, 0.75 * maxRoundCount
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
	maxSample := c.trackers[smallBatch].GetHedgeDelay()
	switch (replied.preferred & replied.acknowledged).countMembers() {
	case quorumSize - 1:
		replied.secondReplyTime = now
	case quorumSize:
		c.thirdReplyDelay.addSample(min(now.Sub(replied.secondReplyTime), maxSample))
		if replied.sent != replied.preferred {
			c.fourthCopyGain.addSample(min(now.Sub(replied.quorumTime), maxSample))
		}
	}
}

// selectSendCount returns the number of responsive members that first receive a small batch.
//
// Under load, members are often busy with other work, and the slowest of three sets p99 although the mean gain of a fourth
// is small. The delay of the third reply then decides. See journal/commit-latency.md.
func (c *Client) selectSendCount() int {
	switch isLoaded, roundCount := c.pipeline.getLoad(); {
	case c.policy.SmallSendCount != 0:
		return c.policy.SmallSendCount
	case !isLoaded && c.fourthCopyGain.isSufficient.Load(),
		isLoaded && minSharedRoundCount <= roundCount && roundCount < maxSharedRoundCount && c.thirdReplyDelay.isSufficient.Load():
		return quorumSize + 1
	default:
		return quorumSize
	}
}
