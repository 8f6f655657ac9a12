package repair

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestZoneWhoseNodesDieOneAfterAnotherIsRepaired(t *testing.T) {
	t.Parallel()
	loseZone(t, 15, 32, 2, time.Second)
}

// The zone limit is relaxed before all nodes have timed out, which takes slots from nodes that are down but not suspended.
func TestZoneThatSlowlyLosesAllNodesButOneIsRepaired(t *testing.T) {
	t.Parallel()
	loseZone(t, 33, 256, 5, 2*time.Second)
}

// loseZone kills every third node from firstIndex on.
func loseZone(t *testing.T, nodeCount, partitionCount, firstIndex int, interval time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: nodeCount, PartitionCount: partitionCount, DownTimeout: 10 * time.Second})
		for index := range nodeCount {
			f.Members.UpdateNode(id.Node(fmt.Sprint("n", index)), func(node *membership.Node) { node.Zone = fmt.Sprint("z", index%3) })
		}
		time.Sleep(time.Second)
		f.waitUntilConverged()
		blocks := f.putBlocks(1, 200)
		for index := firstIndex; index < nodeCount; index += 3 {
			f.killNode(id.Node(fmt.Sprint("n", index)))
			time.Sleep(interval)
		}
		time.Sleep(30 * time.Second)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}
