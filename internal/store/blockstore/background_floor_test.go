package blockstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
)

func TestCollectionKeepsUpWithPutsWithoutTheSharedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const putCount, stepTime = 2000, time.Millisecond
		config := makeConfig(vfs.NewMem())
		config.Scheduler = schedulingtest.NewBusyScheduler(t.Context())
		store, other := openStore(t, config), config.Scheduler.NewFlow(scheduling.ClassMaintenance)
		for other.TryAcquire(1 << 40) {
		}
		require.NoError(t, store.runBackgroundTask(t.Context(), func(_ *engine, task *backgroundTask) error {
			putBlocks(t, store, makeBlocks(0, putCount), 1)
			var runningTime time.Duration
			for start := time.Now(); time.Since(start) < time.Second; runningTime += stepTime {
				time.Sleep(stepTime)
				require.NoError(t, task.yield())
			}
			require.InEpsilon(t, putCount*collectionTimePerPut, runningTime, 0.05)
			return nil
		}))
	})
}
