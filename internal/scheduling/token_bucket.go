package scheduling

import (
	"math"
	"time"
)

// unlimitedRate is a rate in bytes per second that repays any debt at once.
const unlimitedRate = math.MaxFloat64

// tokenBucket permits a quantum of any size whenever it has no debt. Its rate may change at each refill.
type tokenBucket struct {
	bytesPerSecond, balanceBytes float64
	refillTime                   time.Time
}

// refillTokens keeps the tokens of at most burstDuration.
func (b *tokenBucket) refillTokens(now time.Time, bytesPerSecond float64, burstDuration time.Duration) {
	if bytesPerSecond == unlimitedRate || b.bytesPerSecond == unlimitedRate {
		b.balanceBytes = 0
	} else {
		b.balanceBytes = min(b.balanceBytes+bytesPerSecond*now.Sub(b.refillTime).Seconds(), bytesPerSecond*burstDuration.Seconds())
	}
	b.bytesPerSecond, b.refillTime = bytesPerSecond, now
}

func (b *tokenBucket) hasTokens() bool {
	return b.bytesPerSecond == unlimitedRate || b.bytesPerSecond > 0 && b.balanceBytes >= 0
}

// computeDelay returns the time until hasTokens at the present rate, but at most maxDelay.
func (b *tokenBucket) computeDelay(maxDelay time.Duration) time.Duration {
	if -b.balanceBytes >= b.bytesPerSecond*maxDelay.Seconds() {
		return maxDelay
	}
	return time.Duration(-b.balanceBytes / b.bytesPerSecond * float64(time.Second))
}
