package datapath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/sys/scheduling"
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
	require.InEpsilon(t, 2*budget.limits.NodeBytes/(2*volumeCount+1), budget.getShare(), 0.01)
	require.LessOrEqual(t, budget.estimateIndexMemory(), budget.memoryBytes/indexMemoryDivisor)
}

func TestDefaultBudgetAbsorbsEightySecondsOfPeakLoad(t *testing.T) {
	const burstBytes, busiestVolumeBytes = 1200 << 20, 600 << 20
	budget, share := NewBudget(DefaultLimits, scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil), space.NewAccount(), nil), newLogShare()
	budget.usedBytes.Store(burstBytes)
	share.updateLimit(budget.getShare(), 0)
	require.Greater(t, share.getPacingThreshold(), int64(busiestVolumeBytes))
}

func TestShareFollowsTheMeasuredRateOfUrgentDestage(t *testing.T) {
	budget := NewBudget(DefaultLimits, scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil), space.NewAccount(), nil)
	for _, bytesPerSecond := range []int64{16 << 20, 80 << 20} {
		for range 10 {
			budget.recordUrgentDestage(8*bytesPerSecond, 8*time.Second)
			budget.recordUrgentDestage(4096, time.Second) // A short flush measures latency, not a rate.
		}
		require.InEpsilon(t, 20*bytesPerSecond, budget.getShare(), 0.01)
	}
}

// The test simulates time: a client without limit, and a destage that frees 8 MiB every 100 ms. The target share falls to an eighth halfway.
func TestPacingMatchesTheDestageRateWithoutLongDelays(t *testing.T) {
	const requestBytes, publishBytes, publishInterval = 4096, 8 << 20, 100 * time.Millisecond
	share, now, usedBytes, targetBytes := newLogShare(), time.Unix(0, 0), int64(0), int64(512<<20)
	for nextPublish := now.Add(publishInterval); now.Unix() < 30; {
		if now.Unix() == 15 {
			targetBytes = 64 << 20
		}
		if !now.Before(nextPublish) {
			require.GreaterOrEqual(t, usedBytes, int64(publishBytes), "destage is never idle")
			usedBytes, nextPublish = usedBytes-publishBytes, nextPublish.Add(publishInterval)
			share.notePublished(publishBytes)
		}
		share.updateLimit(targetBytes, usedBytes)
		var delay time.Duration
		if usedBytes > share.getPacingThreshold() {
			delay = share.reserveDelay(now, requestBytes, usedBytes)
		}
		if usedBytes >= share.limitBytes || delay >= 2*minPacingSleep {
			require.Failf(t, "a write stalled", "at %s: delay %s, %d of %d bytes", now.Sub(time.Unix(0, 0)), delay, usedBytes, share.limitBytes)
			return
		}
		now, usedBytes = now.Add(delay+time.Microsecond), usedBytes+requestBytes
	}
	require.Less(t, usedBytes, targetBytes)
}
