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
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 15
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: nodeCount, PartitionCount: 32, DownTimeout: 10 * time.Second})
		for index := range nodeCount {
			f.Members.UpdateNode(id.Node(fmt.Sprint("n", index)), func(node *membership.Node) { node.Zone = fmt.Sprint("z", index%3) })
		}
		time.Sleep(time.Second)
		f.waitUntilConverged()
		blocks := f.putBlocks(1, 200)
		for index := 2; index < nodeCount; index += 3 {
			f.killNode(id.Node(fmt.Sprint("n", index)))
			time.Sleep(time.Second)
		}
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}
