package blockstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

func TestWritesBesideCommitsAreLargeOnlyDuringBulkWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := scheduling.NewScheduler(nil)
		require.Equal(t, maxUnsharedWriteSize, selectWriteSize(scheduler))
		for class, expectedSize := range map[scheduling.Class]int{scheduling.ClassBulk: scheduling.BulkWindowBytes, scheduling.ClassDestage: maxWriteSize} {
			time.Sleep(time.Second)
			scheduler.ObserveLatency(scheduling.StageLogMember, time.Millisecond)
			require.NoError(t, scheduler.AdmitPeerRequest(t.Context(), class, scheduling.QuantumBytes))
			require.Equal(t, expectedSize, selectWriteSize(scheduler), class)
		}
	})
}
