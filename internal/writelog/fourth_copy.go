package writelog

import (
	"sync/atomic"
	"time"
)

const (
	// probeInterval is the time without a request after which a spare member gets a copy of a small batch.
	// That measures its latency, and the gain of a fourth copy.
	probeInterval = 200 * time.Millisecond
	// minFourthCopyGain is about the CPU time of a copy.
	minFourthCopyGain = 200 * time.Microsecond
	// gainDivisor is the inverse of the weight of a sample in the mean gain.
	gainDivisor = 32
)

// fourthCopyGain is the mean time by which a fourth copy has shortened commits. Concurrent updates may lose a sample.
type fourthCopyGain struct{ mean atomic.Int64 }

func (g *fourthCopyGain) addSample(gain time.Duration) {
	mean := g.mean.Load()
	g.mean.Store(mean + (int64(gain)-mean)/gainDivisor)
}

// selectSendCount returns the number of responsive members that first receive a small batch.
func (c *Client) selectSendCount() int {
	switch {
	case c.policy.SmallSendCount != 0:
		return c.policy.SmallSendCount
	case time.Duration(c.fourthCopyGain.mean.Load()) >= minFourthCopyGain && !c.pipeline.isLoaded():
		return quorumSize + 1
	default:
		return quorumSize
	}
}
