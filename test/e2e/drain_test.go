package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestDrainBesideAMaintenanceNamesItsWaitAndItsRemedy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--nodes", "7")
	waitForHealthyNodes(t, cluster, 7)
	cluster.CreateAndAttachVolume(t, "db", 2<<20, "--node", "a-0").WriteBytes(t, 0, harness.GenerateBytes(2<<20))
	cluster.Run(t, "volume", "detach", "db")
	harness.WaitUntil(t, "rebalancing has ended", func() bool { return getFullStatus(t, cluster).PendingPartitionCount == 0 })
	cluster.Run(t, "node", "maintenance", "a-5", "--duration", "1h")
	cluster.KillNodes(t, "a-5")
	harness.WaitUntil(t, "the command names a-5", func() bool {
		result := cluster.Execute(t, "node", "remove", "a-6", "--timeout", "8s")
		require.Equal(t, 1, result.ExitStatus)
		return strings.Contains(result.Stderr, "the drain of node a-6 waits for node a-5")
	})

	cluster.StartNode(t, "a-5")
	harness.WaitUntil(t, "the status advises to repeat the command", func() bool {
		return strings.Contains(cluster.Run(t, "cluster", "status"), "node a-6 is drained; unless `varve node remove a-6 --cluster a` is still running")
	})
	cluster.Run(t, "node", "remove", "a-6")
}
