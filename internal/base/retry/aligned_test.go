package retry_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/retry"
)

func TestAlignedSleepsShareWakeUps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, retry.SleepAligned(t.Context(), time.Second))
		require.Equal(t, time.Second, retry.ComputeAlignedDelay(time.Second))
		time.Sleep(900 * time.Millisecond)
		for _, interval := range []time.Duration{time.Second / 4, time.Second / 2, time.Second} {
			require.Equal(t, 100*time.Millisecond, retry.ComputeAlignedDelay(interval))
		}
	})
}
