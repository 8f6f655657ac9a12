package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgeDelayFollowsRecentLatency(t *testing.T) {
	var peak latencyTracker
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

func TestTimeoutsFollowSustainedLatency(t *testing.T) {
	var tracker latencyTracker
	for range 40 {
		tracker.recordLatency(time.Second)
	}
	require.Greater(t, tracker.getHedgeDelay(), 3*time.Second)
	require.Greater(t, tracker.extendTimeout(heartbeatTimeout), 3*time.Second)

	for range 40 {
		tracker.recordLatency(time.Millisecond)
	}
	require.Equal(t, probeHedgeDelay, tracker.getHedgeDelay())
	require.Equal(t, heartbeatTimeout, tracker.extendTimeout(heartbeatTimeout))
}
