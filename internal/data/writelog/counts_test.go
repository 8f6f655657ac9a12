package writelog_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
)

func (f *fixture) readCounter(node id.Node, name string) float64 {
	families, err := f.GetNode(node).Metrics.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.FailNow(f.t, "missing metric", name)
	return 0
}

func TestLoneCommitCostsThreeAppendsAndThreeSyncs(t *testing.T) {
	// The allocations include those of the members, and of the simulated network and disks.
	const commitCount, maxAllocationCount = 100, 64
	var syncCount atomic.Int64
	countSyncs := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
			syncCount.Add(1)
		}
		return nil
	})
	config := writelogtest.Config{NodeCount: 5, WrapDisk: func(id.Node, vfs.FS) vfs.FS { return errorfs.Wrap(vfs.NewMem(), countSyncs) }}
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		writer, payload := f.openWriter("node0"), []byte(commitPayload[:512])
		writer.writeEach("a", "b", "c") // The spare members get the first two as probes.
		time.Sleep(time.Millisecond)
		f.GetNode("node0").CatalogStore.SetUnavailable(true)
		appendCount, firstDurable := f.readCounter("node0", "varve_writelog_appends_total"), writer.getDurable()
		syncCount.Store(0)
		allocationCount := testing.AllocsPerRun(commitCount-1, func() {
			writer.Append(payload)
			writer.Dispatch()
			synctest.Wait()
		})
		require.EqualValues(t, commitCount, writer.getDurable()-firstDurable, "no commit waits for a timer")
		require.EqualValues(t, 3*commitCount, f.readCounter("node0", "varve_writelog_appends_total")-appendCount)
		require.EqualValues(t, 3*commitCount, syncCount.Load())
		require.LessOrEqual(t, int(allocationCount), maxAllocationCount)
	})
}
