package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

type diskStatus struct {
	Directory     string `json:"directory"`
	State         string `json:"state"`
	PhysicalBytes uint64 `json:"physical_bytes"`
}

func listExtraDisks(t *testing.T, cluster *harness.Cluster, nodeIndex int) []diskStatus {
	var status struct {
		Nodes []struct {
			Disks []diskStatus `json:"disks"`
		} `json:"nodes"`
	}
	cluster.RunJSON(t, &status, "cluster", "status")
	require.NotEmpty(t, status.Nodes[nodeIndex].Disks)
	return status.Nodes[nodeIndex].Disks[1:]
}

func TestDiskOfARunningNodeIsReplaced(t *testing.T) {
	t.Parallel()
	const node, nodeIndex, sizeBytes = "a-3", 3, 32 << 20
	cluster := harness.StartCluster(t)
	first, second := filepath.Join(cluster.Directory, "disk-1"), filepath.Join(cluster.Directory, "disk-2")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "add-disk", node, first), "create the directory first")
	require.NoError(t, os.Mkdir(first, 0o700))
	require.NoError(t, os.Mkdir(second, 0o700))
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "add-disk", node, cluster.Directory), "must be empty")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "remove-disk", node, second), "no such disk")
	cluster.Run(t, "node", "add-disk", node, first)
	cluster.Run(t, "node", "add-disk", node, first+"/")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "add-disk", "a-2", first), "must be empty")

	content := harness.GenerateBytes(sizeBytes)
	cluster.CreateAndAttachVolume(t, "database", sizeBytes, "--node", node).WriteBytes(t, 0, content)
	cluster.Run(t, "volume", "detach", "database")
	cluster.KillNodes(t, node)
	cluster.StartNode(t, node)
	cluster.WaitUntilHealthy(t)
	disks := listExtraDisks(t, cluster, nodeIndex)
	require.Equal(t, []diskStatus{{first, "up", disks[0].PhysicalBytes}}, disks)
	require.Positive(t, disks[0].PhysicalBytes)

	busy := cluster.CreateAndAttachVolume(t, "busy", 4<<20, "--node", node)
	stopWrites, processID := startMixedWrites(t, busy, make([]byte, 4<<20)), cluster.GetNode(t, node).PID
	cluster.Run(t, "node", "add-disk", node, second)
	cluster.Run(t, "node", "remove-disk", node, first)
	cluster.Run(t, "node", "remove-disk", node, first)
	busy.RequireContent(t, 0, stopWrites())
	require.Equal(t, processID, cluster.GetNode(t, node).PID)
	require.NoError(t, os.Remove(first), "the removed disk is empty")
	cluster.WaitUntilHealthy(t)

	// Only the node's own copies are left of some blocks, and it starts without the removed disk.
	cluster.KillNodes(t, "a-0", "a-1")
	cluster.AttachVolume(t, "database", "--node", node).RequireContent(t, 0, content)
	cluster.StartNode(t, "a-0")
	cluster.StartNode(t, "a-1")
	cluster.KillNodes(t, node)
	cluster.StartNode(t, node)
	cluster.WaitUntilHealthy(t)
	require.Len(t, listExtraDisks(t, cluster, nodeIndex), 1)
	require.NoDirExists(t, first)
	require.Contains(t, cluster.Run(t, "cluster", "status"), second)
}
