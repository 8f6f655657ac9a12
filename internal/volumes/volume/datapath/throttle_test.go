package datapath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestThrottleEnforcesTheStricterLimit(t *testing.T) {
	const duration = 100 * time.Second
	for name, test := range map[string]struct {
		limits       catalog.WriteLimits
		byteCount    int
		expectedRate float64
	}{
		"writes":              {catalog.WriteLimits{WritesPerSecond: 500, BytesPerSecond: 1 << 30}, 4096, 500},
		"bytes":               {catalog.WriteLimits{WritesPerSecond: 500, BytesPerSecond: 1 << 20}, 4096, 256},
		"larger than a burst": {catalog.WriteLimits{BytesPerSecond: 16 << 20}, MaxRequestSize, 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			limiter, start, admittedCount := throttle{limits: test.limits}, time.Now(), 0
			for now := start; now.Sub(start) < duration; {
				delay := limiter.tryAdmit(now, test.byteCount)
				if now = now.Add(delay); delay == 0 {
					admittedCount++
				}
			}
			require.InDelta(t, test.expectedRate*(duration+burstDuration).Seconds(), admittedCount, 1)
		})
	}
}
