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
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// startRecount raises the catalog from version.Cluster1.
func (f *fixture) startRecount() {
	_, err := f.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster2))
	require.NoError(f.t, err)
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
		for index, stored := range blocks {
			if index%2 == 0 {
				f.deleteAllCopies(stored.Hash)
			}
			f.storeBlocks(f.ListNodes()[index/2%8].Name, []block.Block{stored}, highestStamp)
		}

		f.startRecount()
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
		disk := f.killNode(holders[4])
		f.startRecount()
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
		f.isPublishFailing.Store(true)
		f.startRecount()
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
		f.deleteAllCopies(blocks[0].Hash)
		f.isLinkDown.Store(true)
		f.startRecount()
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
		f.storeBlocks("n0", pooltest.GenerateBlocks(1, 2000), 0)
		f.startRecount()
		time.Sleep(time.Minute)
		f.requireRecountStage(catalog.RecountVerifying)
		require.False(t, f.getStatus().Healthy)
	})
}

func TestHandoffKeepsItsCopiesUntilAllNodesHaveMergedTheirs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spareSlot = 3
		f, holders := newSinglePartitionFixture(t)
		disk := f.killNode(holders[spareSlot+1])
		f.startRecount()
		blocks := pooltest.GenerateBlocks(1, 10)
		f.storeBlocks(holders[spareSlot], blocks, 0)
		f.getService(holders[spareSlot]).backlog.addSparePuts([]id.Partition{0})
		time.Sleep(time.Minute)
		f.requireRecountStage(catalog.RecountMerging)
		require.ElementsMatch(t, holders[:spareSlot+1], f.ListCopies(blocks[0].Hash))

		f.StartNode(holders[spareSlot+1], disk)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}
