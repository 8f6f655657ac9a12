package repair

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestWalkLeavesAWorkerThatBecomesPartlyConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		f.createVolume()
		worker := f.Members.GetSnapshot().SelectCoordinator(0)
		var peers []id.Node
		for _, node := range f.ListNodes() {
			peers = append(peers, node.Name)
		}
		peers = slices.DeleteFunc(peers, func(name id.Node) bool { return name == worker })
		for _, peer := range peers[1:] {
			f.Network.Cut(worker, peer)
		}
		time.AfterFunc(time.Second, func() {
			f.Members.UpdateNode(worker, func(node *membership.Node) { node.IsPartlyConnected = true })
		})
		service := f.getService(peers[0])
		report, err := service.finishScrub(f.ctx, service.newClusterScrub(walkOptions{}))
		require.NoError(t, err)
		require.Empty(t, report.Problems)
	})
}

func TestScrubDoesNotWaitForABrokenLinkOncePerPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 256})
		f.createVolume()
		for _, peer := range []id.Node{"n1", "n2", "n3"} {
			f.Network.Cut("n4", peer)
			f.Members.UpdateNode(peer, func(node *membership.Node) { node.UnreachableCount = 1 })
		}
		f.Members.UpdateNode("n4", func(node *membership.Node) { node.IsPartlyConnected, node.UnreachableCount = true, 3 })
		f.Network.SetDelay("n4", "n0", 50*time.Millisecond) // Without it, all tasks would fail with one attempt to connect.
		start := time.Now()
		report, err := f.getService("n0").ScrubCluster(f.ctx)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.Less(t, time.Since(start), time.Minute)

		f.Network.Heal()
		f.waitUntilConverged()
	})
}
