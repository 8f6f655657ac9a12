package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

const clientVolumeBytes = 16 << 20

// countStoredSamples returns how many of one sample per MiB of content, which is incompressible, are in the files under directory.
func countStoredSamples(t *testing.T, directory string, content []byte) (count int) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			stored, _ := os.ReadFile(path) // A temporary file may have been renamed.
			for part := range slices.Chunk(content, 1<<20) {
				count += bytes.Count(stored, part[:64])
			}
		}
		return err
	}))
	return count
}

func isClientNode(name string) bool { return strings.Contains(name, ".client-") }

func TestClientOnlyNodesStoreNothingAndMayVanish(t *testing.T) {
	t.Parallel()
	// The client-only nodes outnumber the others, so a majority of all nodes has no disk.
	cluster := harness.StartCluster(t, "--client-nodes", "6")
	before := cluster.WaitUntilHealthy(t)
	require.Len(t, before.Nodes, 5)
	require.Len(t, before.ClientNodes, 6)

	content, otherContent := harness.GenerateBytes(clientVolumeBytes), harness.GenerateBytes(clientVolumeBytes)
	cluster.CreateAndAttachVolume(t, "db", clientVolumeBytes, "--node", "a.client-0").WriteBytes(t, 0, content)
	cluster.CreateAndAttachVolume(t, "other", clientVolumeBytes, "--node", "a-0").WriteBytes(t, 0, otherContent)
	for _, name := range []string{"db", "other"} {
		require.False(t, slices.ContainsFunc(cluster.ShowVolume(t, name).LogNodes, isClientNode))
	}
	cluster.Run(t, "cluster", "gc")
	cluster.Run(t, "cluster", "scrub")
	var clients []string
	for _, node := range cluster.ListNodes(t) {
		if isClientNode(node.Name) {
			clients = append(clients, node.Name)
			require.Zero(t, countStoredSamples(t, node.DataDirectory, slices.Concat(content, otherContent)), node.Name)
		}
	}
	require.Positive(t, countStoredSamples(t, filepath.Join(cluster.GetNode(t, "a-0").DataDirectory, "pool"), content))
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "remove", "a.client-1"), "needs no drain")

	cluster.KillNodes(t, clients...)
	harness.WaitUntil(t, "all client-only nodes are down", func() bool {
		status := cluster.GetStatus(t)
		require.Empty(t, status.Problems)
		require.Equal(t, before.PlacementVersion, status.PlacementVersion)
		return len(status.Warnings) == 1 && strings.Contains(status.Warnings[0], "a.client-0 is down, and has 1 attached volumes")
	})
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "remove", "a.client-0"), "has 1 attached volumes")
	cluster.AttachVolume(t, "db", "--node", "a-1", "--force").RequireContent(t, 0, content)
	cluster.Run(t, "node", "remove", "a.client-0")
	harness.WaitUntil(t, "the node is unlisted", func() bool { return len(cluster.GetStatus(t).ClientNodes) == 5 })

	cluster.StartNode(t, "a.client-0")
	harness.WaitUntil(t, "the removed node attaches again", func() bool {
		return cluster.Execute(t, "volume", "attach", "db", "--node", "a.client-0", "--force").ExitStatus == 0
	})
	cluster.AttachVolume(t, "db", "--node", "a.client-0").RequireContent(t, 0, content)
}

func TestClientOnlyWriterSurvivesTwoFailuresAndIsFenced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--client-nodes", "2")
	first, second := harness.GenerateBytes(clientVolumeBytes), harness.GenerateBytes(clientVolumeBytes)
	attachment := cluster.CreateAndAttachVolume(t, "db", clientVolumeBytes, "--node", "a.client-0")
	attachment.WriteBytes(t, 0, first)
	instant := harness.FormatTime(time.Now())
	cluster.KillNodes(t, "a-3", "a-4") // One of them keeps the space ledger.
	attachment.WriteBytes(t, 0, second)
	cluster.StartNode(t, "a-3")
	cluster.StartNode(t, "a-4")
	cluster.WaitUntilHealthy(t)

	connection := attachment.Dial(t)
	cluster.SignalNodes(t, syscall.SIGSTOP, "a.client-0")
	successor := cluster.AttachVolume(t, "db", "--node", "a.client-1", "--force")
	cluster.SignalNodes(t, syscall.SIGCONT, "a.client-0")
	require.Error(t, connection.Write(t.Context(), 0, first[:4096]))
	successor.RequireContent(t, 0, second)
	cluster.Run(t, "volume", "restore", "db", "--to", instant, "--force")
	cluster.AttachVolume(t, "db", "--node", "a.client-0").RequireContent(t, 0, first)
}

func TestClientOnlyNodeRefusesWhatBelongsToAStorageNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--nodes", "6", "--client-nodes", "1")
	storage, client, joinPath := cluster.GetNode(t, "a-5"), cluster.GetNode(t, "a.client-0"), filepath.Join(cluster.Directory, "clusters", "a", "join.yaml")
	cluster.KillNodes(t, storage.Name, client.Name)
	runNode := func(exitStatus int, name, directory, address string, flags ...string) string {
		return cluster.RequireFailure(t, exitStatus, append([]string{"node", "run", "--join", joinPath, "--name", name, "--data-dir", directory, "--advertise", address}, flags...)...)
	}
	require.Contains(t, runNode(1, storage.Name, storage.DataDirectory, storage.Address, "--client-only"), "--client-only=false")
	require.Contains(t, runNode(1, client.Name, client.DataDirectory, client.Address), "--client-only=true")
	require.Contains(t, runNode(1, storage.Name, t.TempDir(), storage.Address, "--client-only"), "a storage node has it")
	require.Contains(t, runNode(1, "new", t.TempDir(), cluster.GetNode(t, "a-0").Address, "--client-only"), "as a voter")
	require.Contains(t, runNode(2, "new", t.TempDir(), client.Address, "--client-only", "--capacity", "1Gi"), "stores no data")
	cluster.StartNode(t, storage.Name)
	require.Len(t, cluster.WaitUntilHealthy(t).Nodes, 6)
}
