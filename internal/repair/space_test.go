package repair

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/blockstore"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/pool/pooltest"
	"github.com/varve-storage/varve/internal/testenv"
)

func TestRepairLeavesSpaceForWritesUntilTheMissingNodesAreDestroyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 256, DownTimeout: time.Second, ConfigureStore: func(_ id.Node, config *blockstore.Config) {
			config.CapacityBytes = 16 << 20
		}})
		for seed := uint64(1); f.GetNode("n0").Store.GetUsage().AvailableBytes > 5<<20; seed++ {
			f.putBlocks(seed, 100)
		}
		missingNames, remainingNames := []id.Node{"n3", "n4"}, []id.Node{"n0", "n1", "n2"}
		for _, name := range missingNames {
			f.killNode(name)
		}
		time.Sleep(time.Minute)
		for _, name := range remainingNames {
			usage := f.GetNode(name).Store.GetUsage()
			require.False(t, usage.Full, name)
			require.Less(t, usage.AvailableBytes, usage.ReserveBytes, name)
		}
		f.putBlocks(1000, 20)

		for _, name := range missingNames {
			f.Members.SetState(name, membership.Destroyed)
		}
		time.Sleep(time.Minute)
		require.True(t, f.GetNode("n0").Store.GetUsage().Full)
	})
}

func TestKnownIssueFullOwnerKeepsThePoolUnhealthyAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		capacityBytes := uint64(16 << 20)
		f := newFixture(t, pooltest.ClusterOptions{ConfigureStore: func(name id.Node, config *blockstore.Config) {
			if name == "n1" {
				config.CapacityBytes = capacityBytes
			}
		}})
		for seed := range 2 * capacityBytes / (100 * block.Size) {
			f.putBlocks(1+seed, 100)
		}
		blocks := f.putBlocks(1000, 100)
		require.True(t, f.GetNode("n1").Store.GetUsage().Full)
		f.waitUntilHealthy()

		f.StartNode("n2", f.killNode("n2"))
		time.Sleep(time.Minute)
		f.requireThreeCopies(blocks)
		var violation error
		if status := f.getStatus(); !status.Healthy {
			violation = fmt.Errorf("the blocks have three copies, but the status reports %v", status.Problems)
		}
		testenv.ExpectFailure(t, violation)

		capacityBytes *= 2
		f.StartNode("n1", f.killNode("n1"))
		f.waitUntilConverged()
	})
}
