package migration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThirdClusterHydratesAfterBothEndsAreRestoredToBeforeTheVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		a := f.startCluster(&testCluster{name: "a"})
		b, c := f.startCluster(&testCluster{name: "b", isHydrationDisabled: true}), f.startCluster(&testCluster{name: "c", isHydrationDisabled: true})
		f.pairClusters(a, b)
		f.pairClusters(b, c)
		backupOfA, backupOfB := a.createBackup(), b.createBackup()
		model := f.createVolume(a)
		for range 3 {
			model.writeAndSnapshot(a)
		}
		require.NoError(t, moveVolume(f.ctx, a.Service, "b"))
		model.writeAndSnapshot(b)
		require.NoError(t, moveVolume(f.ctx, b.Service, "c"))
		model.writeAndSnapshot(c)

		for _, cluster := range f.clusters {
			cluster.crashNodes()
			cluster.isHydrationDisabled = false
		}
		a.restoreCatalog(backupOfA)
		b.restoreCatalog(backupOfB)
		a.startNodes()
		b.startNodes()
		time.Sleep(time.Minute)                  // Cluster b cannot finish its replay without c.
		_, err := a.collector.Collect(f.ctx, "") // It must keep the blocks that c needs.
		require.NoError(t, err)
		c.startNodes()
		f.waitUntilSettled()
		f.collectGarbage()

		owners, renamed := model.listCopies()
		require.Len(t, owners, 1)
		require.Empty(t, renamed)
		require.Same(t, c, owners[0].cluster)
		model.requireExactHistory(owners[0], model.getLastWriteNumber())
	})
}
