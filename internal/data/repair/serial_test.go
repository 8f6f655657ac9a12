package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestCorruptCopyThatReturnsWithAnOlderDiskIsRepairedBeforeThePoolIsHealthy(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * minSerialInterval} {
		t.Run(delay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, holders := newSinglePartitionFixture(t)
				_, blocks := f.createVolume()
				f.corruptCopy(holders[0], blocks[0].Hash)
				image := f.GetNode(holders[0]).Disk.CrashClone(vfs.CrashCloneCfg{})
				report, err := f.getService(holders[0]).ScrubCluster(f.ctx)
				require.NoError(t, err)
				require.EqualValues(t, 1, report.CorruptCopyCount)
				f.waitUntilHealthy()
				time.Sleep(delay)

				f.CrashNode(holders[0])
				f.StartNode(holders[0], image)
				f.waitUntilHealthy()
				f.requireOnlyOnOwners(blocks, 0)
			})
		})
	}
}

func TestCorruptCopyThatReturnsAfterACrashIsRepairedBeforeThePoolIsHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1})
		blocks := f.putBlocks(1, 10)
		f.corruptCopy("n0", blocks[0].Hash)
		firstDisk, secondDisk := f.killNode("n1"), f.killNode("n2")
		result, err := f.GetNode("n0").Store.Scrub(f.ctx)
		require.NoError(t, err)
		require.EqualValues(t, 1, result.CorruptCount)
		time.Sleep(2 * minSerialInterval)

		f.StartNode("n0", f.CrashNode("n0"))
		f.StartNode("n1", firstDisk)
		f.StartNode("n2", secondDisk)
		f.waitUntilHealthy()
		f.requireOnlyOnOwners(blocks, 0)
	})
}

func TestRestartAfterACompletedRepairNeedsNoScrub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		blocks := f.putBlocks(1, 10)
		f.corruptCopy(holders[0], blocks[0].Hash)
		_, err := f.getService(holders[0]).ScrubCluster(f.ctx)
		require.NoError(t, err)
		f.waitUntilHealthy()
		f.corruptCopy(holders[0], blocks[1].Hash) // A scrub would find this copy.
		f.StartNode(holders[0], f.CrashNode(holders[0]))
		f.waitUntilHealthy()
		require.Zero(t, f.GetNode(holders[0]).Store.CountLosses())
	})
}

func TestOlderDiskRequestsAnErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		f.putBlocks(1, 10)
		image := f.GetNode(holders[0]).Disk.CrashClone(vfs.CrashCloneCfg{})
		f.StartNode(holders[0], f.CrashNode(holders[0]))
		f.wipeNodes(holders[1])
		f.waitUntilHealthy()
		requests, err := f.Catalog.ListErasureRequests(f.ctx)
		require.NoError(t, err)
		require.Empty(t, requests)

		f.CrashNode(holders[0])
		f.StartNode(holders[0], image)
		f.waitUntilHealthy()
		requests, err = f.Catalog.ListErasureRequests(f.ctx)
		require.NoError(t, err)
		require.Len(t, requests, 1)
	})
}

func TestImageOfAnIdleNodeFromBeforeAnErasureRequestsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		f.putBlocks(1, 10)
		time.Sleep(3 * minSerialInterval)
		image := f.GetNode(holders[0]).Disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, f.getService(holders[0]).InvalidateDiskImages(f.ctx))

		f.CrashNode(holders[0])
		f.StartNode(holders[0], image)
		f.waitUntilHealthy()
		requests, err := f.Catalog.ListErasureRequests(f.ctx)
		require.NoError(t, err)
		require.Len(t, requests, 1)
	})
}
