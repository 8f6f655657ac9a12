package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// createDetachedVolume returns the content of the new volume "db".
func createDetachedVolume(t *testing.T, cluster *harness.Cluster) []byte {
	content := harness.GenerateBytes(1 << 20)
	cluster.CreateAndAttachVolume(t, "db", len(content)).WriteBytes(t, 0, content)
	cluster.Run(t, "volume", "detach", "db")
	return content
}

// removeStartMarker lets empty voters with a fresh join file create a second catalog.
func removeStartMarker(t *testing.T, cluster *harness.Cluster) {
	paths, err := filepath.Glob(filepath.Join(cluster.Directory, "clusters", "a", "started-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
}

// backdateJoinFile makes the authority in the join file older by age. No peer verifies the signature of a trusted root.
func backdateJoinFile(t *testing.T, cluster *harness.Cluster, age time.Duration) {
	path := filepath.Join(cluster.Directory, "clusters", "a", config.JoinFileName)
	join, err := config.LoadJoin(path)
	require.NoError(t, err)
	block, _ := pem.Decode([]byte(join.Credential.Authority))
	authority, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	authority.NotAfter, authority.SignatureAlgorithm = authority.NotAfter.Add(-age), x509.PureEd25519
	block.Bytes, err = x509.CreateCertificate(rand.Reader, authority, &x509.Certificate{RawSubject: authority.RawSubject}, authority.PublicKey, key)
	require.NoError(t, err)
	join.Credential.Authority = string(pem.EncodeToMemory(block))
	require.NoError(t, join.Save(path))
}

func TestReinstalledVotersWaitForClusterCreate(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	newConfig := copyToNewDirectory(t, cluster.ConfigPath) // This client has no cached catalog ID.
	for _, node := range cluster.StopAllNodes(t) {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	removeStartMarker(t, cluster)
	backdateJoinFile(t, cluster, time.Hour)
	for _, name := range allNodes {
		cluster.StartNode(t, name)
	}
	harness.WaitUntil(t, "the status names the command", func() bool {
		return strings.Contains(cluster.Run(t, "--config", newConfig, "cluster", "status"), "varve cluster create")
	})
	cluster.Run(t, "--config", newConfig, "cluster", "create")
	cluster.Run(t, "--config", newConfig, "volume", "create", "db", "--size", "1Mi")
}

func TestColdStartWithReinstalledVotersWaitsForTheReleaseCommand(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	expected := createDetachedVolume(t, cluster)
	cluster.WaitUntilHealthy(t)
	for _, node := range cluster.StopAllNodes(t)[:2] {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	markers, err := filepath.Glob(filepath.Join(cluster.Directory, "clusters", "a", "voter-*"))
	require.NoError(t, err)
	require.Len(t, markers, len(allNodes))
	for _, path := range markers {
		require.NoError(t, os.Remove(path))
	}
	for _, name := range allNodes {
		cluster.StartNode(t, name)
	}
	harness.WaitUntil(t, "the status has the command", func() bool {
		return strings.Contains(cluster.Run(t, "cluster", "status"), "varve node remove a-0 a-1 --destroyed")
	})
	cluster.Run(t, "node", "remove", "a-0", "a-1", "--destroyed")
	cluster.WaitUntilHealthy(t)
	cluster.AttachVolume(t, "db").RequireContent(t, 0, expected)
}

func TestCatalogSurvivesBootOfAllVotersWithoutDisks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	expected, nodes := createDetachedVolume(t, cluster), cluster.ListNodes(t)
	cluster.KillNodes(t, allNodes...)
	for _, node := range nodes {
		require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".unmounted"))
	}
	removeStartMarker(t, cluster)
	cluster.StartAllNodes(t)
	for index, node := range nodes {
		cluster.KillNodes(t, node.Name)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(node.DataDirectory+".unmounted", node.DataDirectory))
		process := startNodeProcess(t, cluster, node.Name, filepath.Join("nodes", node.Name, "data"), node.Address)
		if index < len(nodes)-1 {
			process.waitForLog(t, "a data directory of another catalog")
		}
	}
	cluster.WaitUntilHealthy(t)
	cluster.AttachVolume(t, "db").RequireContent(t, 0, expected)
}

func TestHealthyCatalogSurvivesTwoMoreLostVoters(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--nodes", "7")
	cluster.CreateVolume(t, "before", 1<<20)
	cluster.KillNodes(t, "a-0", "a-1")
	harness.WaitUntil(t, "the status counts the voters", func() bool {
		status := cluster.GetStatus(t)
		require.False(t, status.Healthy)
		return strings.Contains(strings.Join(status.Problems, "\n"), "3 running voters")
	})
	cluster.Run(t, "node", "remove", "a-0", "--destroyed")
	cluster.Run(t, "node", "remove", "a-1", "--destroyed")
	cluster.WaitUntilHealthy(t)

	cluster.KillNodes(t, "a-2", "a-3")
	cluster.CreateVolume(t, "after", 1<<20)
	cluster.ShowVolume(t, "before")
}

func TestColdStartWithVotersAtNewAndSwappedAddresses(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	expected, nodes := createDetachedVolume(t, cluster), cluster.ListNodes(t)
	cluster.KillNodes(t, allNodes...)
	addresses := append(testenv.AllocateAddresses(t, 2), nodes[3].Address, nodes[2].Address, nodes[0].Address)
	var processes []*nodeProcess
	for index, node := range nodes {
		processes = append(processes, startNodeProcess(t, cluster, node.Name, filepath.Join("nodes", node.Name, "data"), addresses[index]))
	}
	waitUntilReady(t, processes)
	waitForHealthyNodes(t, cluster, len(nodes))
	cluster.AttachVolume(t, "db").RequireContent(t, 0, expected)
}

func TestCloneOfVoterIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	original := cluster.GetNode(t, "a-0")
	cluster.SignalNodes(t, syscall.SIGSTOP, original.Name)
	harness.RunProgram(t, "cp", "-a", original.DataDirectory, filepath.Join(cluster.Directory, "clone"))
	cluster.SignalNodes(t, syscall.SIGCONT, original.Name)

	clone := startNodeProcess(t, cluster, original.Name, "clone", original.Address, "--listen", testenv.AllocateAddresses(t, 1)[0])
	clone.waitForLog(t, "node name is in use")
	require.Error(t, clone.Wait())
	require.False(t, clone.hasLogged(t, "catalog member started"))
	cluster.KillNodes(t, "a-3", "a-4")
	cluster.CreateVolume(t, "needs-the-original", 1<<20)
}
