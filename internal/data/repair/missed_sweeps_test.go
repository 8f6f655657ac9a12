package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// sweepBlocks deletes garbage from all nodes but excluded, and records that.
func (f *fixture) sweepBlocks(generation id.Generation, garbage []block.Block, excluded id.Node) {
	isGarbage, deleted := map[block.Hash]bool{}, map[id.Node]map[id.Partition]blockstore.Summary{}
	for _, next := range garbage {
		isGarbage[next.Hash] = true
	}
	for _, node := range f.ListNodes() {
		if node.Name == excluded {
			continue
		}
		var summary blockstore.Summary
		_, err := node.Store.Sweep(f.ctx, blockstore.AllHashes, 1<<32, func(entry blockstore.Entry) (bool, error) {
			if isGarbage[entry.Hash] {
				summary.Add(blockstore.SummarizeEntry(entry))
			}
			return !isGarbage[entry.Hash], nil
		})
		require.NoError(f.t, err)
		require.NoError(f.t, node.Store.EraseGarbage(f.ctx)) // It makes the deletions durable.
		deleted[node.Name] = map[id.Partition]blockstore.Summary{0: summary}
	}
	require.NoError(f.t, f.getService(f.ListNodes()[0].Name).RecordSweeps(f.ctx, generation, deleted))
}

func TestOwnerThatMissedSweepsIsNeitherScannedNorCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 40_000
		f, owners, readBytes := newLargeFixture(t, blockCount)
		disk, garbage, missed := f.killNode(owners[0]), generateShortBlocks(0, 900), generateShortBlocks(blockCount, 20)
		time.Sleep(2 * time.Second) // The kill makes the other owners compare. That would copy garbage back during the sweeps below.
		f.storeBlocks(owners[1], missed, 0)
		f.storeBlocks(owners[2], missed, 0)
		for cycle := range maxGarbageSummaries {
			f.sweepBlocks(id.Generation(cycle+1), garbage[300*cycle:][:300], owners[0])
		}
		f.StartNode(owners[0], disk)
		readBytes.Store(0)
		f.waitUntilConverged()
		t.Logf("the repair read %d bytes of the index", readBytes.Load())
		require.Less(t, readBytes.Load(), int64(blockCount*48/2))
		f.requireOnlyOnOwners(missed, 0)
		require.Equal(t, owners[:1], f.ListCopies(garbage[0].Hash))
	})
}

func TestDifferenceBeyondTheMissedSweepIsRepaired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, owners, _ := newLargeFixture(t, 5000)
		disk, blocks := f.killNode(owners[0]), generateShortBlocks(0, 101)
		f.sweepBlocks(1, blocks[:100], owners[0])
		f.deleteCopy(owners[1], blocks[100].Hash)
		f.deleteCopy(owners[2], blocks[100].Hash)
		f.storeBlocks(owners[1], generateShortBlocks(5000, 1), 0) // The counts still differ by that of the garbage.
		f.StartNode(owners[0], disk)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(append(blocks[100:], generateShortBlocks(5000, 1)...), 0)
	})
}

// The holders of the second put of a swept block have all lost it.
func TestUnsweptGarbageDoesNotCountAsThreeCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1}, 1000)
		owners, revived := f.GetNode("n0").ListHolders(block.Hash{}), generateShortBlocks(3, 1)
		f.beginSweep()
		f.sweepBlocks(1, revived, owners[0]) // A walk that trusts the repair asks only this owner.
		f.crashNodes(owners...)
		f.waitUntilHealthy()
		f.requireThreeCopies(revived)
	})
}
