package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgeDelayFollowsRecentLatency(t *testing.T) {
	var peak latencyPeak
	require.Equal(t, probeHedgeDelay, peak.getHedgeDelay())

	peak.recordLatency(120 * time.Millisecond)
	require.Equal(t, 480*time.Millisecond, peak.getHedgeDelay())

	peak.recordLatency(time.Minute)
	require.Equal(t, maxProbeHedgeDelay, peak.getHedgeDelay())

	for range 12 {
		peak.recordLatency(time.Millisecond)
	}
	require.Equal(t, probeHedgeDelay, peak.getHedgeDelay())
}
