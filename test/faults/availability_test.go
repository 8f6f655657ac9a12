package faults

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

// requireNoReconnect requires that the connections of each volume's first session lasted until the final scan.
func requireNoReconnect(t *testing.T, report *verify.Report, config verify.Config) {
	t.Helper()
	require.Equal(t, 2*config.VolumeCount, report.Requests[verify.KindScan].SuccessCount)
}

func TestIsolatedWriterWaitsAndResumes(t *testing.T) {
	t.Parallel()
	testbed.RequireNamespaces(t)
	cluster := testbed.StartCluster(t, testbed.Options{})
	writer := cluster.Nodes[0]
	config := cluster.NewWorkloadConfig(writer)
	config.VolumeCount = 1
	workload := cluster.StartWorkload(config)
	for _, seconds := range selectSize([]int{12}, []int{10, 30, 120}) {
		workload.WaitForWrites(50)
		heal := cluster.IsolateNodes(writer)
		time.Sleep(time.Duration(seconds) * time.Second)
		heal()
		healedAt := time.Now()
		workload.WaitForWrites(20)
		t.Logf("result: writes resumed %s after a partition of %d s", time.Since(healedAt), seconds)
		cluster.WaitUntilHealthy()
	}
	requireNoReconnect(t, workload.RequirePromises(), config)
}

func TestRollingRestartCausesNoErrorAndCopiesOnlyMissedData(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{NodeCount: 6})
	stored := fillVolume(t, cluster, "stored", selectSize(64<<20, 1<<30))
	for _, node := range cluster.Nodes {
		before := cluster.WaitUntilHealthy()
		config := cluster.NewWorkloadConfig(cluster.ListOtherNodes(node)...)
		onOtherNodes, onThisNode := cluster.StartWorkload(config), cluster.StartWorkload(cluster.NewWorkloadConfig(node))
		cluster.StopNodes(node)
		onOtherNodes.WaitForWrites(200)
		cluster.StartNodes(node)
		cluster.WaitUntilHealthy()
		copiedBytes, after := cluster.ReadMetric(node, copiedBytesMetric), cluster.WaitUntilHealthy()
		// The workloads write at a fixed rate, so the missed data grows with the duration of the restart.
		heldBytes, writtenBytes := node.FindStatus(after).PhysicalBytes, cluster.ReadMetric(node, "varve_blockstore_written_bytes_total")
		// The tolerance is for blocks that a put delivers while the repair copies them.
		require.Less(t, copiedBytes-writtenBytes, float64(heldBytes)/50, "the node has copied blocks that it had")
		shareBytes := (float64(after.UniqueBytes) - float64(before.UniqueBytes)) * placement.OwnerCount / float64(len(cluster.Nodes))
		require.Less(t, copiedBytes-shareBytes, float64(heldBytes)/50, "the node has copied more than its share of the new blocks")
		onThisNode.RequirePromises()
		report := onOtherNodes.RequirePromises()
		requireNoReconnect(t, report, config)
		t.Logf("result: %s copied %.0f of %d bytes, and wrote %.0f; other nodes' writes: p99 %.4f s, max %.4f s",
			node, copiedBytes, heldBytes, writtenBytes, report.WriteStall.P99Seconds, report.WriteStall.MaxSeconds)
	}
	stored.requireContent(t, cluster.Nodes[0])
}

func TestPausedWriterIsRefusedAndErasedNodeRejoins(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{})
	oldWriter, newWriter := cluster.Nodes[0], cluster.Nodes[1]
	volume := fillVolume(t, cluster, "database", selectSize(16<<20, 512<<20))
	stale := cluster.CLI.AttachVolume(t, volume.name, "--node", oldWriter.Name).Dial(t)
	require.NoError(t, stale.Write(harness.NewContext(t), 0, volume.content[:block.Size]))

	cluster.SignalNodes(syscall.SIGSTOP, oldWriter)
	cluster.WaitForStatus("the paused node is down", func(status *varvev1.ClusterStatus) bool { return oldWriter.FindStatus(status).State == "down" })
	copy(volume.content, harness.GenerateBytes(block.Size))
	cluster.CLI.AttachVolume(t, volume.name, "--node", newWriter.Name, "--force").WriteBytes(t, 0, volume.content[:block.Size])
	results := make(chan error, 2)
	stale.StartRead(0, make([]byte, block.Size), func(err error) { results <- err })
	stale.StartWrite(block.Size, harness.GenerateBytes(block.Size), func(err error) { results <- err })
	cluster.SignalNodes(syscall.SIGCONT, oldWriter)
	harness.WaitUntil(t, "the old writer has answered", func() bool { return len(results) == cap(results) })
	require.Error(t, <-results)
	require.Error(t, <-results)

	cluster.KillNodes(oldWriter)
	cluster.DeleteData(oldWriter)
	cluster.StartNodes(oldWriter)
	require.Len(t, cluster.WaitUntilHealthy().Nodes, len(cluster.Nodes))
	require.Equal(t, newWriter.Name, cluster.CLI.ShowVolume(t, volume.name).AttachedNode)
	volume.requireContentAfterLossOf(t, cluster.Nodes[1:3]...) // The status must have been true.
}

func TestClusterReturnsAfterPowerLossDuringAttachesAndRestores(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{DataMode: testbed.DataOrdered})
	config := cluster.NewWorkloadConfig(cluster.Nodes...)
	config.Actions, config.ActionInterval, config.VolumeCount = []string{"failover", "reattach", "restore"}, 20*time.Millisecond, 8
	workload := cluster.StartWorkload(config)
	for range selectSize(2, 20) {
		workload.WaitForWrites(300)
		cluster.CutPower(cluster.Nodes...)
		cluster.StartNodes(cluster.Nodes...)
		cluster.WaitUntilHealthy()
	}
	require.Positive(t, workload.RequirePromises().Requests[verify.KindRestore].SuccessCount)
	cluster.RequireCleanScrub()
}
