package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/retry"
)

func TestSlowNodeIsReadyUntilItsExtendedTimeoutExpires(t *testing.T) {
	for _, testCase := range []struct {
		latency, timeout time.Duration
		expected         []bool
	}{
		{time.Millisecond, catalogProbeTimeout, []bool{true, true}},
		{time.Hour, catalogProbeTimeout, []bool{false, false}},
		{2 * time.Second, 4 * time.Second, []bool{true, true}},
		{time.Hour, 4 * time.Second, []bool{true, false}},
	} {
		synctest.Test(t, func(t *testing.T) {
			probe := &readinessProbe{
				readCatalog:   func(ctx context.Context) error { return retry.Sleep(ctx, testCase.latency) },
				extendTimeout: func(time.Duration) time.Duration { return testCase.timeout },
			}
			for _, expected := range testCase.expected {
				require.Equal(t, expected, probe.isReady(), "%+v", testCase)
				time.Sleep(time.Minute)
			}
		})
	}
}
