package scheduling

import (
	"math"
	"time"
)

// unlimitedRate is a rate that repays any debt at once.
const unlimitedRate = math.MaxFloat64

// tokenBucket permits a quantum of any size whenever it has no debt. Its rate may change at each refill.
type tokenBucket struct {
	tokensPerSecond, balance float64
	refillTime               time.Time
}

// refillTokens keeps the tokens of at most burstDuration.
func (b *tokenBucket) refillTokens(now time.Time, tokensPerSecond float64, burstDuration time.Duration) {
	if tokensPerSecond == unlimitedRate || b.tokensPerSecond == unlimitedRate {
		b.balance = 0
	} else {
		b.balance = min(b.balance+tokensPerSecond*now.Sub(b.refillTime).Seconds(), tokensPerSecond*burstDuration.Seconds())
	}
	b.tokensPerSecond, b.refillTime = tokensPerSecond, now
}

func (b *tokenBucket) hasTokens() bool {
	return b.tokensPerSecond == unlimitedRate || b.tokensPerSecond > 0 && b.balance >= 0
}

// computeDelay returns the time until hasTokens at the present rate, but at most maxDelay.
func (b *tokenBucket) computeDelay(maxDelay time.Duration) time.Duration {
	if -b.balance >= b.tokensPerSecond*maxDelay.Seconds() {
		return maxDelay
	}
	return time.Duration(-b.balance / b.tokensPerSecond * float64(time.Second))
}
