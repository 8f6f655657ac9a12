package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// hideLastCopy leaves the only copy of a retained block on a missing disk of holders[0].
func hideLastCopy(t *testing.T) (f *fixture, holders []id.Node, hidden []block.Block) {
	f, holders = newSinglePartitionFixture(t)
	_, blocks := f.createVolume()
	f.deleteAllCopies(blocks[0].Hash)
	f.GetNode(holders[0]).HasUnreadableDisk.Store(true)
	return f, holders, blocks[:1]
}

// checkMissingDisk runs findBlock, which must start a walk, and then returns the disk or gives it up.
func checkMissingDisk(t *testing.T, findBlock func(f *fixture, holders []id.Node)) {
	for name, diskReturns := range map[string]bool{"the disk returns": true, "the disk is removed": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, holders, hidden := hideLastCopy(t)
				findBlock(f, holders)
				time.Sleep(10 * time.Second)
				f.requireUnhealthyFor(partialWalkInterval + 10*time.Second)
				require.Zero(t, f.getService("n0").getDamage().LostBlockCount)
				problems := f.getStatus().Problems
				require.Contains(t, problems[len(problems)-1], "restart nodes ["+holders[0]+"] with that disk")

				if diskReturns {
					f.storeBlocks(holders[0], hidden, 0)
				}
				f.GetNode(holders[0]).HasUnreadableDisk.Store(false)
				time.Sleep(2 * partialWalkInterval)
				if diskReturns {
					require.Empty(t, f.getStatus().Problems)
					f.requireThreeCopies(hidden)
				} else {
					require.Equal(t, []string{"the last scrub found no copy of 1 retained blocks"}, f.getStatus().Problems)
				}
			})
		})
	}
}

func TestScrubReportsABlockOfAMissingDiskAsUnavailable(t *testing.T) {
	t.Parallel()
	checkMissingDisk(t, func(f *fixture, holders []id.Node) {
		report := f.scrubCluster()
		require.Zero(f.t, report.LostBlockCount)
		require.EqualValues(f.t, 1, report.UnavailableBlockCount)
		require.Contains(f.t, report.Problems[0], "restart nodes ["+holders[0]+"] with that disk")
	})
}

func TestCheckAfterThreeLossesWaitsForAMissingDisk(t *testing.T) {
	t.Parallel()
	checkMissingDisk(t, func(f *fixture, holders []id.Node) {
		require.NoError(f.t, f.getService("n0").diskLosses.addNodes(f.ctx, lossCertain, holders[:3]...))
	})
}

func TestCheckAfterThreeCrashesWaitsForAMissingDisk(t *testing.T) {
	t.Parallel()
	checkMissingDisk(t, func(f *fixture, holders []id.Node) {
		// One transaction records all three, because the pool is repaired, and the resolver would clear one or two without a walk.
		require.NoError(f.t, f.getService(holders[0]).diskLosses.addNodes(f.ctx, lossByCrash, holders[:3]...))
	})
}

func TestDrainWaitsForAMissingDiskThatMayHaveALastCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, holders, hidden := hideLastCopy(t)
		f.scrubCluster()
		require.Equal(t, holders[:1], f.getService(holders[1]).ListNodesWithUnreadableDisks(t.Context()))
		f.Members.SetState(holders[0], membership.Draining)
		time.Sleep(2 * time.Minute)
		require.Contains(t, f.GetNode("n0").ListHolders(hidden[0].Hash), holders[0])
		require.Contains(t, f.getStatus().DrainWaits[holders[0]], "its unreadable disk")

		f.storeBlocks(holders[1], hidden, 0)
		f.waitUntilConverged()
	})
}

func TestPoolStaysUnhealthyWhenTheHolderOfAnUnavailableBlockIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newReplacementFixture(t)
		_, blocks := f.createVolume()
		owners := f.listOwners(blocks[0].Hash)
		f.deleteCopy(owners[1], blocks[0].Hash)
		f.deleteCopy(owners[2], blocks[0].Hash)
		disk := f.killNode(owners[0])
		require.EqualValues(t, 1, f.scrubCluster().UnavailableBlockCount)
		f.requireUnhealthyFor(2 * time.Minute)
		require.Zero(t, f.getService(owners[1]).getDamage().LostBlockCount)

		f.StartNode(owners[0], disk)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}

func TestGetThatWaitsForADelistedNodeSucceedsAtItsReturn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newReplacementFixture(t)
		volume, blocks := f.createVolume()
		delisted := f.listOwners(volume.Root)[0]
		disk := f.killNode(delisted)
		f.waitUntilConverged()
		f.wipeNodes(f.listOwners(volume.Root)...)
		f.requireUnhealthyFor(10 * time.Second)
		client := f.ListNodes()[0].Client
		f.StartNode(delisted, disk)
		require.NoError(t, client.Locate(f.ctx, blocks[0].Hash, time.Second, func([]byte) {}))
	})
}
