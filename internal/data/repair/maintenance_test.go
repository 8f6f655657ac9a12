package repair

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// newMaintenanceFixture also returns the holders of all blocks. The first one is down in a maintenance of one hour.
func newMaintenanceFixture(t *testing.T) (*fixture, []id.Node) {
	f := newFixture(t, pooltest.ClusterOptions{NodeCount: 7, PartitionCount: 1, DownTimeout: 10 * time.Second})
	holders := f.GetNode("n0").ListHolders(block.Hash{})
	f.Members.UpdateNode(holders[0], func(node *membership.Node) { node.MaintenanceEnd = time.Now().Add(time.Hour) })
	f.killNode(holders[0])
	return f, holders
}

func TestDiskLossOfASpareEndsThePostponementOfAMaintenance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newMaintenanceFixture(t)
		blocks, version := f.putBlocks(1, 10), f.getStatus().TableVersion
		copies := f.ListCopies(blocks[0].Hash)
		spare := copies[slices.IndexFunc(copies, func(name id.Node) bool { return slices.Contains(holders[placement.OwnerCount:], name) })]
		f.StartNode(spare, f.CrashNode(spare))
		time.Sleep(time.Minute)
		require.Equal(t, version, f.getStatus().TableVersion, "a crash loses no copy")

		f.wipeNodes(spare)
		time.Sleep(20 * time.Second)
		f.requireThreeCopies(blocks)
	})
}

func TestDrainNamesTheNodeInMaintenanceThatItWaitsFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newMaintenanceFixture(t)
		f.putBlocks(1, 10)
		f.Members.SetState(holders[1], membership.Draining)
		time.Sleep(time.Minute)
		require.Contains(t, f.getStatus().DrainWaits[holders[1]], "node "+string(holders[0])+", which is down")

		f.Members.UpdateNode(holders[0], func(node *membership.Node) { node.MaintenanceEnd = time.Now() })
		f.waitUntilConverged()
		require.Empty(t, f.getStatus().DrainWaits)
	})
}

func TestDrainNamesTheFullOwnerThatItWaitsFor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var fullName id.Node
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 4, PartitionCount: 1, ConfigureStore: func(name id.Node, config *blockstore.Config) {
			if name == fullName {
				config.CapacityBytes = 4 << 20
			}
		}})
		holders := f.GetNode("n0").ListHolders(block.Hash{})
		drained, spare := holders[0], holders[placement.OwnerCount]
		fullName = spare
		f.StartNode(spare, f.killNode(spare))
		f.waitUntilConverged()
		for _, owner := range holders[:placement.OwnerCount] {
			f.storeBlocks(owner, pooltest.GenerateBlocks(1, 1200), 0)
		}
		f.Members.SetState(drained, membership.Draining)
		time.Sleep(time.Minute)
		require.Contains(t, f.getStatus().DrainWaits[drained], "space on node "+string(spare))

		fullName = ""
		f.StartNode(spare, f.killNode(spare))
		f.waitUntilConverged()
		require.Empty(t, f.getStatus().DrainWaits)
	})
}
