package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

const refusalOfVersion2 = "this release is too old for the cluster"

func (f fixture) getNodeArguments(name, address, dataDirectory string) []string {
	return []string{
		"node", "run", "--join", filepath.Join(f.current.Directory, "clusters", "a", "join.yaml"),
		"--name", name, "--advertise", address, "--data-dir", dataDirectory,
	}
}

func computeTreeDigest(t *testing.T, directory string) string {
	return harness.RunProgram(t, "sh", "-c", `tar -c --sort=name -C "$0" . | sha256sum`, directory)
}

// requireRefusal starts the previous release as a stopped node: on its own disk, an empty one, and oldDisk.
func (f fixture) requireRefusal(t *testing.T, node harness.Node, oldDisk string) {
	t.Helper()
	expectedDigest := computeTreeDigest(t, node.DataDirectory)
	for directory, expectedError := range map[string]string{
		node.DataDirectory: "its layout has version 3",
		t.TempDir():        refusalOfVersion2,
		oldDisk:            refusalOfVersion2,
	} {
		require.Contains(t, f.previous.RequireFailure(t, 1, f.getNodeArguments(node.Name, node.Address, directory)...), expectedError)
	}
	require.Equal(t, expectedDigest, computeTreeDigest(t, node.DataDirectory))
	status := f.waitForStatus(t, func(clusterStatus) bool { return true })
	require.Contains(t, status.Nodes, nodeStatus{Name: node.Name, State: "down", MaxClusterVersion: 3}, "the previous release must not register")
}

func TestVersionRisesWithTheLastNodeAndThenRefusesThePreviousRelease(t *testing.T) {
	const voter, nonVoter, garbageBytes = "a-1", "a-5", 4 << 20
	f := startPreviousRelease(t, "--nodes", "6")
	oldDisks := t.TempDir()
	copyDiskAndUpgrade := func(name string) {
		f.stopNode(t, name)
		harness.RunProgram(t, "cp", "-a", f.current.GetNode(t, name).DataDirectory, filepath.Join(oldDisks, name))
		f.current.StartNode(t, name)
		f.waitForStatus(t, clusterStatus.isReadyForNextNode)
	}
	copyDiskAndUpgrade(nonVoter)
	f.previous.CreateAndAttachVolume(t, "garbage", garbageBytes).WriteBytes(t, 0, harness.GenerateBytes(garbageBytes))
	f.previous.Run(t, "volume", "detach", "garbage")
	f.previous.Run(t, "volume", "delete", "garbage")
	f.previous.Run(t, "volume", "purge", "garbage")
	copyDiskAndUpgrade(voter)
	f.previous.Run(t, "cluster", "gc") // Collection continues while the releases are mixed.
	require.Less(t, f.current.GetStatus(t).UniqueBytes, uint64(garbageBytes))

	status := f.installRelease(t, f.current, "a-0", "a-2", "a-3")
	require.Equal(t, 2, status.ClusterVersion)
	require.Contains(t, strings.Join(status.Warnings, "\n"), "until these nodes are upgraded or removed: a-4")

	require.Equal(t, 3, f.installRelease(t, f.current, "a-4").ClusterVersion)
	for _, name := range []string{voter, nonVoter} {
		f.stopNode(t, name)
		f.requireRefusal(t, f.current.GetNode(t, name), filepath.Join(oldDisks, name))
		f.current.StartNode(t, name)
		f.waitForStatus(t, clusterStatus.isSettled)
	}
}

func TestRestoreOfABackupFromBeforeTheRiseKeepsTheVersion(t *testing.T) {
	const sizeBytes, lostNode = 1 << 20, "a-5"
	f := startPreviousRelease(t, "--nodes", "6")
	content, backupPath := harness.GenerateBytes(sizeBytes), filepath.Join(t.TempDir(), "catalog.backup")
	f.previous.CreateAndAttachVolume(t, "data", sizeBytes).WriteBytes(t, 0, content)
	f.previous.Run(t, "volume", "detach", "data")
	f.previous.Run(t, "cluster", "backup", "--out", backupPath)
	f.previous.StopAllNodes(t)
	f.current.StartAllNodes(t)
	require.Equal(t, 3, f.waitForStatus(t, clusterStatus.isSettled).ClusterVersion)

	// In the restored catalog, the node that stays down still runs the previous release.
	for _, node := range f.current.StopAllNodes(t) {
		if node.Name != lostNode {
			f.current.Run(t, "cluster", "restore", backupPath, "--data-dir", node.DataDirectory, "--no-peers")
			harness.StartDaemon(t, f.current.Binary, append(f.getNodeArguments(node.Name, node.Address, node.DataDirectory), "--log-preallocation", "4MiB")...)
		}
	}
	harness.WaitUntil(t, "the restored catalog answers", func() bool { return f.current.Execute(t, "volume", "show", "data").ExitStatus == 0 })
	arguments := f.getNodeArguments(lostNode, f.current.GetNode(t, lostNode).Address, t.TempDir())
	require.Contains(t, f.previous.RequireFailure(t, 1, arguments...), refusalOfVersion2)

	f.current.Run(t, "node", "remove", lostNode, "--destroyed")
	harness.WaitUntil(t, "the volume is claimed", func() bool { return f.current.Execute(t, "cluster", "claim", "--all").ExitStatus == 0 })
	f.current.AttachVolume(t, "data").RequireContent(t, 0, content)
}
