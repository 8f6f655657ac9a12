package datapath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/scheduling"
	"github.com/varve-storage/varve/internal/space"
)

func TestSaturatedVolumesLeaveAShareFree(t *testing.T) {
	const volumeCount, requestBytes = 15, 64 << 10
	budget := NewBudget(DefaultLimits, scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil), space.NewAccount(), nil)
	var usedBytes [volumeCount]int64
	for range DefaultLimits.NodeBytes / requestBytes {
		for index := range usedBytes {
			if usedBytes[index] < budget.getShare() {
				usedBytes[index] += requestBytes
				budget.usedBytes.Add(requestBytes)
			}
		}
	}
	require.InEpsilon(t, budget.limits.NodeBytes/(volumeCount+1), budget.getShare(), 0.01)
	require.LessOrEqual(t, budget.getBatchLimit(), budget.getShare()/4, "a slow volume is destaged before it is paced")
}

// The test simulates time: a client without limit, and a destage that frees 8 MiB every 100 ms.
func TestPacerMatchesTheDestageRateWithoutLongDelays(t *testing.T) {
	const share, requestBytes, publishBytes, publishInterval = 128 << 20, 4096, 8 << 20, 100 * time.Millisecond
	var (
		limiter   pacer
		usedBytes int64
	)
	now := time.Unix(0, 0)
	for nextPublish := now.Add(publishInterval); now.Unix() < 5; {
		if !now.Before(nextPublish) {
			require.GreaterOrEqual(t, usedBytes, int64(publishBytes), "destage is never idle")
			usedBytes, nextPublish = usedBytes-publishBytes, nextPublish.Add(publishInterval)
		}
		require.Less(t, usedBytes, int64(share), "the hard limit is never reached")
		var delay time.Duration
		if usedBytes > share/2 {
			delay = limiter.reserveDelay(now, requestBytes, usedBytes, share)
		}
		require.Less(t, delay, 2*minPacingSleep)
		now, usedBytes = now.Add(delay+time.Microsecond), usedBytes+requestBytes
	}
}
