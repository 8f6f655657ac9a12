package upgrade

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestUpgradedNodesServeNothingUntilEachNodeOfTheFirstReleaseIsUpgradedOrDestroyed(t *testing.T) {
	const sizeBytes, lastNode = 1 << 20, "a-5"
	f, content := startFirstRelease(t, "--nodes", "6"), harness.GenerateBytes(sizeBytes)
	f.previous.CreateAndAttachVolume(t, "data", sizeBytes, "--node", "a-0").WriteBytes(t, 0, content)
	f.previous.KillNodes(t, voterNames...) // The last node keeps running by mistake.
	for _, name := range voterNames {
		node := f.current.GetNode(t, name)
		harness.StartDaemon(t, f.current.Binary, append(f.getNodeArguments(name, node.Address, node.DataDirectory), "--log-preallocation", "4MiB")...)
	}
	status := f.waitForStatus(t, func(status clusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool {
			return strings.HasPrefix(problem, "release 0.1.0 cannot run beside this release") && strings.HasSuffix(problem, ": "+lastNode)
		})
	})
	require.False(t, status.Healthy)
	require.Equal(t, 1, status.ClusterVersion)

	f.previous.KillNodes(t, lastNode)
	require.NotZero(t, f.current.Execute(t, "volume", "create", "refused", "--size", "1Mi", "--timeout", "2s").ExitStatus)
	f.current.Run(t, "node", "remove", lastNode, "--destroyed")
	require.Equal(t, 3, f.waitForStatus(t, clusterStatus.isSettled).ClusterVersion)
	f.current.AttachVolume(t, "data", "--node", "a-1", "--force").RequireContent(t, 0, content)
	require.Equal(t, 4096, f.current.CreateVolume(t, "data", sizeBytes).SectorSize, "a repeated command accepts its earlier result")
	f.requireCleanScrub(t)

	node := f.current.GetNode(t, lastNode)
	require.Contains(t, f.previous.RequireFailure(t, 1, f.getNodeArguments(lastNode, node.Address, t.TempDir())...), "unknown catalog format version 2")
}
