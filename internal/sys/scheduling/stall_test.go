package scheduling

import (
	"context"
	"log/slog"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

type fakeCounter struct {
	prometheus.Counter
	value atomic.Int64
}

func (c *fakeCounter) Inc() { c.value.Add(1) }

func TestEveryStallIsCountedAndTheLogIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		counter := new(fakeCounter)
		reporter := NewStallReporter(slog.New(slog.NewTextHandler(&output, nil)), "stall", counter)
		for range 3 * stallLogBurst {
			reporter.ObserveDuration(time.Now(), StallThreshold-1)
			reporter.ObserveDuration(time.Now(), StallThreshold)
		}
		synctest.Wait()
		require.EqualValues(t, 3*stallLogBurst, counter.value.Load())
		require.Equal(t, stallLogBurst, strings.Count(output.String(), "level=WARN msg=stall start=2000-01-01T00:00:00.000Z duration=100ms\n"))
	})
}

func TestPauseIsReportedOnlyAfterARequest(t *testing.T) {
	counter := new(fakeCounter)
	requestNoted = make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(t.Context())
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel()
	monitor.Go(func() { _ = NewStallReporter(slog.New(slog.DiscardHandler), "pause", counter).ReportPauses(ctx) })
	pauseProcess := func() {
		require.NoError(t, exec.CommandContext(ctx, "sh", "-c", "kill -STOP $PPID; sleep 0.2; kill -CONT $PPID; sleep 0.05").Run())
	}

	pauseProcess()
	require.Zero(t, counter.value.Load())
	// The first pause can precede the monitor's wake-up.
	for attempt := 0; counter.value.Load() == 0; attempt++ {
		require.Less(t, attempt, 100)
		NoteRequest(false)
		pauseProcess()
	}
}
