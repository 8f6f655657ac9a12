package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/node"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

func containsFinding(findings []string, text string) bool {
	return slices.ContainsFunc(findings, func(finding string) bool { return strings.Contains(finding, text) })
}

func TestStatusNamesAnAddressThatLeadsToAnotherNode(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 7)
	misconfigured := cluster.Nodes[5]
	nodetest.StopNodes(t, misconfigured)
	options := &misconfigured.Options
	options.ListenAddress, options.AdvertiseAddress = options.AdvertiseAddress, cluster.Nodes[6].Options.AdvertiseAddress
	misconfigured.Start()
	isReported := func(status *varvev1.ClusterStatus) bool {
		return containsFinding(status.Problems, "node a-5 counts as running") && containsFinding(status.Problems, "leads to another node, a-6")
	}
	require.False(t, cluster.WaitForStatus(t, isReported).Healthy)

	configuration := cluster.Config
	configuration.Endpoints = []string{options.ListenAddress}
	direct, err := client.New(configuration)
	require.NoError(t, err)
	(&nodetest.Cluster{Client: direct}).WaitForStatus(t, isReported)
	require.NoError(t, direct.Close())

	nodetest.StopNodes(t, misconfigured)
	status := cluster.WaitForStatus(t, func(status *varvev1.ClusterStatus) bool {
		return containsFinding(status.Warnings, "node a-5 is down, and its address leads to another node, a-6")
	})
	require.Equal(t, "down", status.Nodes[5].State)

	options.AdvertiseAddress = options.ListenAddress
	misconfigured.Start()
	waitForStates(t, cluster, "up", "up", "up", "up", "up", "up", "up")
	cluster.WaitForStatus(t, (*varvev1.ClusterStatus).GetHealthy)
}

func TestDirectoryWithoutIdentityIsNeitherAdoptedNorChanged(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	owner := cluster.Nodes[0]
	getPath := func(name string) string { return filepath.Join(owner.Options.DataDirectory, name) }
	restartOwner := func() {
		owner.Start()
		waitForStates(t, cluster, "up", "up", "up", "up", "up")
		nodetest.StopNodes(t, owner)
	}
	readIdentity := func() []byte {
		content, err := os.ReadFile(getPath("identity"))
		require.NoError(t, err)
		return content
	}
	nodetest.StopNodes(t, owner)
	original, corrupt, other := readIdentity(), []byte("corrupt content of the file"), owner.Options
	other.Name, other.ExtraDisks = "a-9", []string{t.TempDir()}

	require.NoError(t, os.WriteFile(getPath("identity"), corrupt, 0o600))
	require.ErrorContains(t, node.Run(t.Context(), other), `belongs to node "a-0"`)
	require.Equal(t, corrupt, readIdentity())
	require.NoFileExists(t, filepath.Join(other.ExtraDisks[0], "identity"))
	restartOwner()
	require.Equal(t, original, readIdentity())

	require.NoError(t, os.Remove(getPath("identity")))
	require.NoError(t, os.Remove(getPath("identity.copy")))
	require.ErrorContains(t, node.Run(t.Context(), owner.Options), "create the empty file "+getPath("adopt-as-a-0"))
	require.NoError(t, os.WriteFile(getPath("adopt-as-a-0"), nil, 0o600))
	require.ErrorContains(t, node.Run(t.Context(), other), "identity files are missing or corrupt")
	require.NoFileExists(t, getPath("identity"))
	restartOwner()
	require.NoFileExists(t, getPath("adopt-as-a-0"))
}
