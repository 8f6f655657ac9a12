package pool_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestRepairStartRepeatsOnlyTheBlocksOfItsNode(t *testing.T) {
	const blockCount, repairSource = 400, id.Node("n7")
	runWithPacing(t, pacedNodeCount, func(t *testing.T, f *pacingFixture) {
		waitForCopies := f.startPuts(pacingDuration, blockCount, "n0")
		synctest.Wait()
		f.GetNode(repairSource).Server.RecordRepairStart()
		waitForCopies()
		overlapping := slices.DeleteFunc(pooltest.GenerateBlocks(1, blockCount), func(stored block.Block) bool {
			return !slices.Contains(f.ListCopies(stored.Hash), repairSource)
		})
		require.NotEmpty(t, overlapping)
		require.EqualValues(t, placement.OwnerCount*(blockCount+len(overlapping)), f.putCount.Load())
	})
}
