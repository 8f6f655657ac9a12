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

// fourthCopyGain is the mean time by which a fourth copy has shortened commits. Concurrent updates may lose a sample.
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

// selectSendCount returns the number of responsive members that first receive a small batch.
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
