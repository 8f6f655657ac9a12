package faults

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const copiedBytesMetric = "varve_repair_copied_bytes_total"

func TestInterruptedRepairResumes(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{})
	sizeBytes := selectSize(128<<20, 1<<30)
	volume := fillVolume(t, cluster, "database", sizeBytes)
	node := cluster.Nodes[0]
	// The node's files can also contain copies that it took for slow or down nodes. The repair restores only its own share.
	shareBytes := uint64(sizeBytes / len(cluster.Nodes) * placement.OwnerCount)
	heldBytes := min(shareBytes, node.FindStatus(cluster.WaitUntilHealthy()).PhysicalBytes)
	cluster.KillNodes(node)
	cluster.DeleteData(node)

	node.Arguments = []string{"--repair-rate", selectSize("4Mbit", "16Mbit")} // The test must see the repair in progress.
	stepCount := selectSize[uint64](3, 10)
	var pendingCounts []uint64
	for step := range stepCount {
		cluster.StartNodes(node)
		status := cluster.WaitForStatus("the repair has advanced", func(status *varvev1.ClusterStatus) bool {
			return node.FindStatus(status).GetState() == "up" && node.FindStatus(status).PhysicalBytes > heldBytes*2/3*(step+1)/stepCount
		})
		cluster.KillNodes(node)
		require.False(t, status.Healthy)
		pendingCounts = append(pendingCounts, status.PendingPartitionCount)
	}
	t.Logf("result: pending partitions at each interruption: %v", pendingCounts)
	require.Positive(t, slices.Min(pendingCounts))

	node.Arguments = nil
	cluster.StartNodes(node)
	cluster.WaitUntilHealthy()
	require.Less(t, cluster.ReadMetric(node, copiedBytesMetric), float64(heldBytes)/2, "the repair started over")
	volume.requireContentAfterLossOf(t, cluster.Nodes[1:3]...)
}

func waitForFinding(cluster *testbed.Cluster, text string) {
	cluster.WaitForStatus("the status mentions "+text, func(status *varvev1.ClusterStatus) bool {
		return strings.Contains(strings.Join(slices.Concat(status.Problems, status.Warnings), "\n"), text)
	})
}

func TestFailedDiskIsNamedAndRepaired(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{})
	node := cluster.Nodes[0]
	extraDisk := cluster.CreateFileSystem(node, "extra", testbed.DataOrdered)
	cluster.StopNodes(node)
	node.Arguments = []string{"--extra-disk", extraDisk.MountPoint}
	cluster.StartNodes(node)
	cluster.WaitUntilHealthy()
	volume := fillVolume(t, cluster, "database", selectSize(32<<20, 1<<30))
	// A restart begins a new pack, on the next disk.
	cluster.StopNodes(node)
	cluster.StartNodes(node)
	cluster.WaitUntilHealthy()
	second := fillVolume(t, cluster, "queue", 16<<20)

	extraDisk.ShutDown(t)
	volume.requireContent(t, node)
	second.requireContent(t, node)
	cluster.RequireCleanScrub()
	waitForFinding(cluster, extraDisk.MountPoint)
	require.Positive(t, cluster.ReadMetric(node, copiedBytesMetric))
	volume.requireContentAfterLossOf(t, cluster.Nodes[1:3]...)
}

func TestCorruptBlocksAreNamedAndRepaired(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{})
	volume := fillVolume(t, cluster, "database", selectSize(32<<20, 1<<30))
	damaged := cluster.Nodes[:2]
	cluster.StopNodes(damaged[0]) // This empties the reader's cache.
	cluster.StartNodes(damaged[0])
	cluster.WaitUntilHealthy()
	random := rand.New(rand.NewPCG(*firstSeed, 0))
	for _, node := range damaged {
		require.Positive(t, cluster.FlipBits(node, testbed.PackFiles, 500, random))
	}
	volume.requireContent(t, damaged[0])
	waitForFinding(cluster, damaged[0].DataDirectory)
	cluster.RequireCleanScrub()
	waitForFinding(cluster, damaged[1].DataDirectory)
	volume.requireContentAfterLossOf(t, cluster.Nodes[2:4]...)
}
