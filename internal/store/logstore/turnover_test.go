package logstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASustainedShortTurnoverIsAHeavyLoad(t *testing.T) {
	config, now := Config{PreallocatedBytes: 256 << 20}, time.Now()
	var meter turnoverMeter
	recordSeconds := func(seconds, mibPerSecond int) {
		for range 8 * seconds {
			meter.recordGroup(&config, now, mibPerSecond<<20/8)
			now = now.Add(time.Second / 8)
		}
	}
	recordSeconds(5, 1)
	require.Zero(t, meter.turnoverTime)
	for range 3 {
		recordSeconds(2, 64)
		require.Equal(t, 2*time.Second, meter.turnoverTime)
		recordSeconds(1, 8)
		require.Less(t, meter.heavyCount, heavyWindowCount)
		recordSeconds(1, 8)
		require.Equal(t, 16*time.Second, meter.turnoverTime)
	}
	recordSeconds(4, 64)
	require.GreaterOrEqual(t, meter.heavyCount, heavyWindowCount)
}
