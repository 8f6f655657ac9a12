package repair

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// startUpgrade makes oldNode the only node that does not support version.Cluster2.
func (f *fixture) startUpgrade(oldNode id.Node) {
	f.Members.UpdateNode(oldNode, func(node *membership.Node) { node.MaxClusterVersion = version.Cluster1 })
	f.Members.SetClusterVersion(version.Cluster1)
}

func (f *fixture) finishUpgrade(oldNode id.Node) {
	f.Members.UpdateNode(oldNode, func(node *membership.Node) { node.MaxClusterVersion = version.Cluster2 })
	_, err := f.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster2))
	require.NoError(f.t, err)
	f.Members.SetClusterVersion(version.Cluster2)
	synctest.Wait()
}

func (f *fixture) requireRecountStage(expected catalog.RecountStage) {
	f.t.Helper()
	stage, err := f.Catalog.GetRecountStage(f.ctx)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, stage)
}

func TestRecountRestoresCopiesAndStampsFromAnyNodeBeforeThePoolIsHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const highestStamp = 7
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 8})
		_, blocks := f.createVolume()
		f.startUpgrade("n7")
		for index, stored := range blocks {
			if index%2 == 0 {
				f.deleteAllCopies(stored.Hash)
			}
			f.storeBlocks(f.ListNodes()[index/2%8].Name, []block.Block{stored}, highestStamp)
		}
		require.True(t, f.getStatus().Healthy, "the wait between two nodes of an upgrade must end")

		f.finishUpgrade("n7")
		f.waitUntilHealthy()
		f.requireThreeCopies(blocks)
		f.requireRecountStage(catalog.RecountComplete)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, highestStamp)
	})
}

func TestRecountReportsLostBlocksAndSurvivesRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		_, blocks := f.createVolume()
		f.startUpgrade("n4")
		disk := f.killNode(holders[4])
		f.finishUpgrade("n4")
		time.Sleep(time.Minute)
		f.requireRecountStage(catalog.RecountMerging)

		for _, node := range f.ListNodes() {
			f.StartNode(node.Name, f.CrashNode(node.Name))
		}
		time.Sleep(time.Minute)
		f.deleteAllCopies(blocks[0].Hash) // A crash would undo this.
		f.StartNode(holders[4], disk)
		require.Never(t, func() bool { return f.getStatus().Healthy }, 10*time.Second, 20*time.Millisecond)
		require.Equal(t, []string{"the last scrub found no copy of 1 retained blocks"}, f.getStatus().Problems)
		f.requireRecountStage(catalog.RecountComplete)
	})
}

func TestRecountReportsALostIndexPageThatFailsThePublish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newSinglePartitionFixture(t)
		volume, _ := f.createVolume()
		f.startUpgrade("n4")
		f.isPublishFailing.Store(true)
		f.finishUpgrade("n4")
		time.Sleep(5 * time.Second)
		f.requireRecountStage(catalog.RecountVerifying)

		f.deleteAllCopies(volume.Root)
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"the last scrub found no copy of 1 retained blocks"}, f.getStatus().Problems)
	})
}

func TestRecountIsRepeatedWhenTheSourceOfAMoveReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		_, blocks := f.createVolume(1)
		f.startUpgrade("n4")
		f.deleteAllCopies(blocks[0].Hash)
		f.isLinkDown.Store(true)
		f.finishUpgrade("n4")
		f.waitUntilHealthy()
		require.Len(t, f.getStatus().Warnings, 1)

		f.isLinkDown.Store(false)
		time.Sleep(2 * sourceRetryDelay)
		require.Equal(t, []string{"the last scrub found no copy of 1 retained blocks"}, f.getStatus().Problems)
		f.requireRecountStage(catalog.RecountComplete)
	})
}

func TestPoolIsUnhealthyUntilANodeHasOfferedTheBlocksThatItIsNoHolderOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 8})
		blocks := slices.DeleteFunc(pooltest.GenerateBlocks(1, 50), func(stored block.Block) bool {
			return slices.Contains(f.GetNode("n7").ListHolders(stored.Hash), "n7")
		})
		f.storeBlocks("n7", blocks, 0)
		node := f.GetNode("n7")
		started := newBacklog(node.Name, node.Tables, node.Members, false)
		require.Contains(t, started.getProgress().Degraded, node.Tables.GetTable().GetPartition(blocks[0].Hash))

		f.StartNode("n7", f.CrashNode("n7"))
		f.waitUntilHealthy()
		f.requireOnlyOnOwners(blocks, 0)
	})
}

func TestFullNodeEndsThePauseOfDeletionsButNotTheRecount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, ConfigureStore: func(name id.Node, config *blockstore.Config) {
			if name == "n2" {
				config.CapacityBytes = 4 << 20
			}
		}})
		f.startUpgrade("n1")
		f.storeBlocks("n0", pooltest.GenerateBlocks(1, 2000), 0)
		f.finishUpgrade("n1")
		time.Sleep(time.Minute)
		f.requireRecountStage(catalog.RecountVerifying)
		require.False(t, f.getStatus().Healthy)
	})
}

func TestHandoffKeepsItsCopiesDuringAnUpgrade(t *testing.T) {
	const spareSlot = 3
	for name, oldSlot := range map[string]int{"upgraded sender": 0, "sender of release 0.1.0": spareSlot} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var senderView freezableView
				f, holders := newSinglePartitionFixture(t)
				spare := holders[spareSlot]
				if oldSlot == spareSlot { // Its view shows no upgrade, so it drops after each confirmed offer.
					f.beforeService = func(node *pooltest.Node) { senderView.View, node.Members = node.Members, &senderView }
					f.StartNode(spare, f.CrashNode(spare))
					f.waitUntilConverged()
					senderView.frozen.Store(f.Members.GetSnapshot())
				}
				f.startUpgrade(holders[oldSlot])
				blocks := pooltest.GenerateBlocks(1, 10)
				f.storeBlocks(spare, blocks, 0)
				f.getService(spare).backlog.addSparePuts([]id.Partition{0})
				time.Sleep(time.Minute)
				require.ElementsMatch(t, holders[:spareSlot+1], f.ListCopies(blocks[0].Hash))
				require.True(t, f.getStatus().Healthy)
				f.scrubCluster()

				senderView.frozen.Store(nil)
				f.finishUpgrade(holders[oldSlot])
				f.waitUntilConverged()
				f.requireOnlyOnOwners(blocks, 0)
			})
		})
	}
}

func TestFormerHolderStaysListedDuringAnUpgradeUnlessItDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		blocks := f.putBlocks(1, 200)
		f.startUpgrade("n4")
		for _, name := range []id.Node{"n5", "n6", "n7"} {
			f.StartNode(name, nil)
		}
		time.Sleep(time.Minute)
		require.True(t, f.getStatus().Healthy)
		require.Positive(t, f.GetNode("n0").Tables.GetTable().CountFormerHolders())
		for _, stored := range blocks {
			require.Subset(t, f.GetNode("n0").ListHolders(stored.Hash), f.ListCopies(stored.Hash))
		}

		f.Members.SetState("n4", membership.Draining)
		require.NoError(t, f.GetNode("n0").Tables.WaitUntilDelisted(f.ctx, "n4"))
		require.False(t, slices.ContainsFunc(blocks, func(stored block.Block) bool { return slices.Contains(f.ListCopies(stored.Hash), "n4") }))
		f.requireThreeCopies(blocks)
	})
}

func TestPoolBecomesHealthyAfterACrashedOwnerReturnsDuringItsReplacementInAnUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 1, DownTimeout: time.Second})
		blocks, holders := f.putBlocks(1, 10), f.GetNode("n0").ListHolders(block.Hash{})
		f.startUpgrade(holders[1])
		for _, spare := range holders[3:] { // The new owner has a part of the blocks, and cannot copy the rest.
			f.storeBlocks(spare, blocks[:1], 0)
			f.Network.Cut(spare, holders[1])
		}
		disk := f.killNode(holders[0])
		time.Sleep(5 * time.Second)
		require.NotContains(t, f.listOwners(block.Hash{}), holders[0])
		f.StartNode(holders[0], disk)
		time.Sleep(5 * time.Second)
		f.Network.Heal()
		time.Sleep(time.Minute)
		require.Empty(t, f.getStatus().Problems)

		f.finishUpgrade(holders[1])
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}
