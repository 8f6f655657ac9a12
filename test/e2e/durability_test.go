package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
)

var allNodes = []string{"a-0", "a-1", "a-2", "a-3", "a-4"}

func TestAcknowledgedWritesSurviveWriterAndAnyOtherNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	writer, others := allNodes[0], allNodes[1:]
	for round, other := range others {
		name := "without-" + other
		workload := harness.StartWorkload(t, cluster.CreateAndAttachVolume(t, name, 2*harness.WorkloadSize, "--node", writer), uint64(round))
		workload.WaitForWrites(t, 300<<round)
		cluster.KillNodes(t, writer, other)
		require.ErrorIs(t, workload.Stop(t), nbd.ErrDisconnected)

		attachment := cluster.AttachVolume(t, name, "--force", "--node", others[(round+1)%len(others)])
		workload.RequirePrefix(t, attachment, time.Now())
		added := harness.GenerateBytes(1 << 20)
		attachment.WriteBytes(t, harness.WorkloadSize, added)

		cluster.StartNode(t, writer)
		cluster.StartNode(t, other)
		cluster.StartAllNodes(t)
		cluster.WaitUntilHealthy(t)
		workload.RequirePrefix(t, attachment, time.Now())
		attachment.RequireContent(t, harness.WorkloadSize, added)
	}
}

func TestAcknowledgedWritesSurviveKillOfAllNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	workloads := map[string]*harness.Workload{}
	for round := range 2 {
		var running []*harness.Workload
		for _, node := range allNodes[:3] {
			name := fmt.Sprintf("round-%d-%s", round, node)
			attachment := cluster.CreateAndAttachVolume(t, name, harness.WorkloadSize, "--node", node)
			workloads[name] = harness.StartWorkload(t, attachment, uint64(len(workloads)))
			running = append(running, workloads[name])
		}
		for _, workload := range running {
			workload.WaitForWrites(t, 500)
		}
		cluster.KillNodes(t, allNodes...)
		for _, workload := range running {
			require.ErrorIs(t, workload.Stop(t), nbd.ErrDisconnected)
		}

		cluster.StartAllNodes(t)
		for name, workload := range workloads {
			workload.RequirePrefix(t, cluster.AttachVolume(t, name, "--force", "--node", allNodes[2+round]), time.Now())
		}
	}
}

func TestForcedAttachFencesPreviousWriter(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	for _, name := range []string{"running", "paused"} {
		previous := cluster.CreateAndAttachVolume(t, name, block.Size, "--node", "a-0")
		previous.WriteBytes(t, 0, harness.GenerateBytes(block.Size))
		staleReader, staleWriter := previous.Dial(t), previous.Dial(t)
		if name == "paused" {
			cluster.SignalNodes(t, syscall.SIGSTOP, "a-0")
		}

		current := cluster.AttachVolume(t, name, "--force", "--node", "a-1")
		require.Greater(t, current.Epoch, previous.Epoch)
		require.NotEqual(t, previous.URI, current.URI)
		expected := harness.GenerateBytes(block.Size)
		current.WriteBytes(t, 0, expected)

		// A paused node finds these requests in its sockets at the instant it resumes.
		results := make(chan error, 2)
		staleReader.StartRead(0, make([]byte, block.Size), func(err error) { results <- err })
		staleWriter.StartWrite(0, harness.GenerateBytes(block.Size), func(err error) { results <- err })
		cluster.SignalNodes(t, syscall.SIGCONT, "a-0")
		harness.WaitUntil(t, "the previous writer has answered", func() bool { return len(results) == 2 })
		require.Error(t, <-results)
		require.Error(t, <-results)
		current.RequireContent(t, 0, expected)
	}
}
