package anomaly

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/volumes/anomaly/anomalytest"
)

func TestOfferedInstantsPrecedeExpiredRanges(t *testing.T) {
	const onset = 100 * time.Hour
	type events = []*varvev1.HistoryEvent
	newExpiry := func(from, to time.Duration) *varvev1.HistoryEvent {
		detail := fmt.Sprintf("after %s and before %s", getInstant(onset+from), getInstant(onset+to))
		return &varvev1.HistoryEvent{Time: anomalytest.NewTimestamp(onset + 2*time.Hour), Kind: "expire", Detail: detail}
	}
	for name, test := range map[string]struct {
		events         events
		expectedOffset time.Duration
	}{
		"adjacent range":     {events{newExpiry(-time.Hour, 0)}, -time.Hour},
		"pause":              {events{newExpiry(-time.Hour, -time.Minute)}, -time.Hour},
		"two ranges":         {events{newExpiry(-2*time.Hour, -time.Hour), newExpiry(-time.Hour, 0)}, -2 * time.Hour},
		"start not retained": {events{newExpiry(-onset-time.Hour, -time.Minute)}, 0},
		"unrelated range":    {events{newExpiry(-time.Hour, -3*time.Minute)}, 0},
		"restore within":     {events{anomalytest.NewRestoreEvent(onset-time.Minute, onset-3*time.Hour), newExpiry(-time.Hour, 0)}, -3 * time.Hour},
		"restore after":      {events{anomalytest.NewRestoreEvent(onset-time.Second, onset-3*time.Hour), newExpiry(-time.Hour, -time.Minute)}, 0},
	} {
		source := &anomalytest.Source{Loads: []load{steadyLoad, newEncryption(onset, time.Minute)}, Events: test.events}
		timeline := remoteTimeline{source: source}
		analysis, err := AnalyzeTimeline(t.Context(), timeline, getInstant(0), getInstant(onset+time.Hour))
		require.NoError(t, err)
		analysis, err = UpdateAnalysis(t.Context(), analysis, timeline, getInstant(0), getInstant(onset+3*time.Hour))
		require.NoError(t, err)
		require.Len(t, analysis.Incidents, 1, name)
		require.WithinDuration(t, getInstant(onset+test.expectedOffset).Time(), analysis.Incidents[0].RestoreTime.Time(), 2*onsetResolution, name)
	}
}
