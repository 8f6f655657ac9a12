package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestDevCommands(t *testing.T) {
	t.Parallel()
	const nodeCount = 6
	cluster := harness.StartCluster(t, "--clusters", "a,b", "--nodes", fmt.Sprint(nodeCount))
	nodes := cluster.ListNodes(t)
	require.Len(t, nodes, 2*nodeCount)
	for index, node := range nodes {
		require.Equal(t, []string{"a", "b"}[index/nodeCount], node.Cluster)
		require.Equal(t, fmt.Sprintf("%s-%d", node.Cluster, index%nodeCount), node.Name)
		require.Equal(t, index%nodeCount < 5, node.Voter)
		require.True(t, node.Running)
		require.True(t, strings.HasPrefix(node.DataDirectory, cluster.Directory+"/"))
		require.DirExists(t, node.DataDirectory)
		response, err := http.Get(node.MetricsURL)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	require.Equal(t, nodes, cluster.StartAllNodes(t), "a second `dev up` starts no process")

	second := cluster.SelectCluster("b")
	require.Len(t, second.WaitUntilHealthy(t).Nodes, nodeCount)
	content := harness.GenerateBytes(1 << 20)
	second.CreateAndAttachVolume(t, "kept", len(content), "--node", "b-5").WriteBytes(t, 0, content)
	cluster.RequireFailure(t, 1, "volume", "show", "kept")

	for _, node := range cluster.StopAllNodes(t) {
		require.False(t, node.Running)
	}
	require.Contains(t, cluster.RequireFailure(t, 1, "volume", "list", "--timeout", "1s"), "unavailable")

	// Without --detach, the command prints the status once the clusters serve, and SIGINT stops them.
	foreground := cluster.NewCommand(harness.NewContext(t), t, "dev", "up", "--json", "--dir", cluster.Directory)
	output, err := foreground.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, foreground.Start())
	require.NoError(t, json.NewDecoder(output).Decode(new(any)))
	second.AttachVolume(t, "kept").RequireContent(t, 0, content)
	require.NoError(t, foreground.Process.Signal(os.Interrupt))
	require.NoError(t, foreground.Wait())
	for _, node := range cluster.ListNodes(t) {
		require.False(t, node.Running)
	}
}

func TestDemoVerifiesAndCleansUp(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var result struct {
		VerifiedBytes int `json:"verified_bytes"`
	}
	harness.CLI{Environment: []string{"TMPDIR=" + directory}}.RunJSON(t, &result, "demo")
	require.Equal(t, 64<<20, result.VerifiedBytes)
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}
