package pool_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestRepairStartRepeatsOnlyTheBlocksThatItMayMiss(t *testing.T) {
	const blockCount = 400
	// An earlier release expects one age for all blocks of a node.
	for clusterVersion, isWholeNode := range map[version.Cluster]bool{version.Cluster2: true, version.Cluster3: false} {
		runWithPacing(t, pacedNodeCount, func(t *testing.T, f *pacingFixture) {
			f.Members.SetClusterVersion(clusterVersion)
			copyCounts := map[block.Hash]int{}
			f.hooks.Store(&storeHooks{observePut: func(blocks []block.Block) {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				for _, stored := range blocks {
					copyCounts[stored.Hash]++
				}
			}})
			blocks := pooltest.GenerateBlocks(1, blockCount)
			waitForCopies := f.startPuts(pacingDuration, blockCount/2, "n0", "n0")
			synctest.Wait()
			source, table := f.GetNode(f.GetNode("n0").ListHolders(blocks[0].Hash)[0]), f.GetNode("n0").Tables.GetTable()
			partition := table.GetPartition(blocks[0].Hash)
			source.Server.RecordRepairStart(partition)
			waitForCopies()
			for index, stored := range blocks {
				expected := placement.OwnerCount
				if slices.Contains(f.ListCopies(stored.Hash), source.Name) && (isWholeNode || table.GetPartition(stored.Hash) == partition) {
					expected *= 2
				}
				require.Equal(t, expected, copyCounts[stored.Hash], "block %d at cluster version %d", index, clusterVersion)
			}
		})
	}
}
