package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMissRateIsHighOnlyWhileItLasts(t *testing.T) {
	var rate missRate
	now := time.Second
	for _, missesPerSecond := range []time.Duration{5_000, 20_000, 5_000} {
		for start := now; now < start+time.Second; now += time.Second / missesPerSecond {
			rate.addMiss(now)
			require.True(t, now < start+2*parallelWindow || rate.isHigh(now) == (missesPerSecond > 10_000), "at %v", now)
		}
	}
}
