package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

type diskStatus struct {
	Directory     string `json:"directory"`
	State         string `json:"state"`
	PhysicalBytes uint64 `json:"physical_bytes"`
}

func listExtraDisks(t *testing.T, cluster *harness.Cluster, nodeIndex int) []diskStatus {
	var status struct {
		Nodes []struct {
			Disks []diskStatus `json:"disks"`
		} `json:"nodes"`
	}
	cluster.RunJSON(t, &status, "cluster", "status")
	require.NotEmpty(t, status.Nodes[nodeIndex].Disks)
	return status.Nodes[nodeIndex].Disks[1:]
}

func TestDiskOfARunningNodeIsReplaced(t *testing.T) {
	t.Parallel()
	const node, nodeIndex, sizeBytes = "a-3", 3, 32 << 20
	cluster := harness.StartCluster(t)
	first, second := filepath.Join(cluster.Directory, "disk-1"), filepath.Join(cluster.Directory, "disk-2")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "add-disk", node, first), "create the directory first")
	require.NoError(t, os.Mkdir(first, 0o700))
	require.NoError(t, os.Mkdir(second, 0o700))
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "add-disk", node, cluster.Directory), "must be empty")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "remove-disk", node, second), "no such disk")
	cluster.Run(t, "node", "add-disk", node, first)
	cluster.Run(t, "node", "add-disk", node, first+"/")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "add-disk", "a-2", first), "must be empty")

	content := harness.GenerateBytes(sizeBytes)
	attachment := cluster.CreateAndAttachVolume(t, "database", sizeBytes, "--node", node)
	attachment.WriteBytes(t, 0, content)
	cluster.Run(t, "volume", "detach", "database")

	// The node deletes its socket directory, and subdirectories of its data directory.
	_, socketPath, _ := strings.Cut(attachment.URI, "socket=")
	subdirectory, link := filepath.Join(cluster.GetNode(t, node).DataDirectory, "empty"), filepath.Join(cluster.Directory, "link")
	require.NoError(t, errors.Join(os.Mkdir(subdirectory, 0o700), os.Symlink(subdirectory, link)))
	for _, used := range []string{filepath.Dir(socketPath), subdirectory, link} {
		require.Contains(t, cluster.RequireFailure(t, 1, "node", "add-disk", node, used), "which the node uses already")
	}

	cluster.KillNodes(t, node)
	cluster.StartNode(t, node)
	cluster.WaitUntilHealthy(t)
	disks := listExtraDisks(t, cluster, nodeIndex)
	require.Equal(t, []diskStatus{{first, "up", disks[0].PhysicalBytes}}, disks)
	require.Positive(t, disks[0].PhysicalBytes)

	busy := cluster.CreateAndAttachVolume(t, "busy", 4<<20, "--node", node)
	stopWrites, processID := startMixedWrites(t, busy, make([]byte, 4<<20)), cluster.GetNode(t, node).PID
	cluster.Run(t, "node", "add-disk", node, second)
	cluster.Run(t, "node", "remove-disk", node, first)
	cluster.Run(t, "node", "remove-disk", node, first)
	busy.RequireContent(t, 0, stopWrites())
	require.Equal(t, processID, cluster.GetNode(t, node).PID)
	require.NoError(t, os.Remove(first), "the removed disk is empty")
	cluster.WaitUntilHealthy(t)

	// Only the node's own copies are left of some blocks, and it starts without the removed disk.
	cluster.KillNodes(t, "a-0", "a-1")
	cluster.AttachVolume(t, "database", "--node", node).RequireContent(t, 0, content)
	cluster.StartNode(t, "a-0")
	cluster.StartNode(t, "a-1")
	cluster.KillNodes(t, node)
	cluster.StartNode(t, node)
	cluster.WaitUntilHealthy(t)
	require.Len(t, listExtraDisks(t, cluster, nodeIndex), 1)
	require.NoDirExists(t, first)
	require.Contains(t, cluster.Run(t, "cluster", "status"), second)
}

// killDuringDiskCommand kills node once hasProgressed, while `varve node COMMAND node directory` runs. It starts the node and repeats the command.
func killDuringDiskCommand(t *testing.T, cluster *harness.Cluster, node, command, directory string, hasProgressed func() bool) {
	t.Helper()
	processID := cluster.GetNode(t, node).PID
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	interrupted := cluster.NewCommand(ctx, t, "node", command, node, directory)
	require.NoError(t, interrupted.Start())
	for !hasProgressed() { // The steps are shorter than the interval of WaitUntil.
		require.NoError(t, ctx.Err())
	}
	require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
	cancel()
	_ = interrupted.Wait() // It may have ended before the kill.
	harness.WaitUntil(t, "the node has exited", func() bool { return !cluster.GetNode(t, node).Running })
	cluster.StartNode(t, node)
	cluster.WaitUntilHealthy(t)
	cluster.Run(t, "node", command, node, directory)
	cluster.WaitUntilHealthy(t)
}

func listPacks(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "pool", "*.pack")) // The pattern is valid.
	return paths
}

func countPackBytes(directory string) (sizeBytes int64) {
	for _, path := range listPacks(directory) {
		if info, err := os.Stat(path); err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

func TestNodeThatIsKilledDuringADiskChangeKeepsEveryCopy(t *testing.T) {
	t.Parallel()
	const node, nodeIndex, sizeBytes = "a-3", 3, 32 << 20
	cluster := harness.StartCluster(t)
	var disks []string
	for _, name := range []string{"disk-1", "disk-2", "disk-3"} {
		disks = append(disks, filepath.Join(cluster.Directory, name))
		require.NoError(t, os.Mkdir(filepath.Join(cluster.Directory, name), 0o700))
	}
	exists := func(elements ...string) bool {
		_, err := os.Stat(filepath.Join(elements...))
		return err == nil
	}
	cluster.Run(t, "node", "add-disk", node, disks[0])
	content := harness.GenerateBytes(sizeBytes)
	cluster.CreateAndAttachVolume(t, "database", sizeBytes, "--node", "a-0").WriteBytes(t, 0, content)
	cluster.Run(t, "volume", "detach", "database")
	cluster.Run(t, "cluster", "scrub")

	// Nothing is written meanwhile, so repair would copy only what the node has lost.
	runStep := func(command, directory string, hasProgressed func() bool) {
		t.Helper()
		killDuringDiskCommand(t, cluster, node, command, directory, hasProgressed)
		require.Contains(t, scrapeMetrics(t, cluster.GetNode(t, node)), "\nvarve_repair_copied_bytes_total 0\n", "%s %s", command, directory)
	}
	runStep("add-disk", disks[1], func() bool { return exists(disks[1], "identity") })
	require.Positive(t, countPackBytes(disks[0]))
	dataDirectory := cluster.GetNode(t, node).DataDirectory
	countOtherBytes := func() int64 { return countPackBytes(dataDirectory) + countPackBytes(disks[1]) }
	otherBytes := countOtherBytes()
	runStep("remove-disk", disks[0], func() bool { return countOtherBytes() != otherBytes || !exists(disks[0], "pool") })
	runStep("add-disk", disks[2], func() bool { return exists(disks[2], "pool") })
	runStep("remove-disk", disks[1], func() bool { return !exists(disks[1], "pool", "LABEL") })

	cluster.KillNodes(t, node)
	cluster.StartNode(t, node)
	cluster.WaitUntilHealthy(t)
	for _, removed := range disks[:2] {
		cluster.Run(t, "node", "remove-disk", node, removed)
		require.NoError(t, os.Remove(removed), "the removed disk is empty")
	}
	remaining := listExtraDisks(t, cluster, nodeIndex)
	require.Len(t, remaining, 1)
	require.Equal(t, disks[2], remaining[0].Directory)
	cluster.KillNodes(t, "a-0", "a-1")
	cluster.AttachVolume(t, "database", "--node", node).RequireContent(t, 0, content)
}

// countCopies returns, for each block of the incompressible content, the number of packs in directories that have it.
func countCopies(t *testing.T, content []byte, directories []string) []int {
	counts := make([]int, len(content)/block.Size)
	for _, directory := range directories {
		for _, path := range listPacks(directory) {
			pack, err := os.ReadFile(path)
			require.NoError(t, err)
			for index := range counts {
				if bytes.Contains(pack, content[index*block.Size:][:block.Size]) {
					counts[index]++
				}
			}
		}
	}
	return counts
}

func TestLockedClusterGivesUpNoDiskWithALastCopy(t *testing.T) {
	t.Parallel()
	const sizeBytes = 16 << 20
	cluster := harness.StartCluster(t)
	nodes := []string{"a-1", "a-2", "a-3"}
	getDisk := func(node string) string { return filepath.Join(cluster.Directory, "disk-of-"+node) }
	for _, node := range nodes {
		require.NoError(t, os.Mkdir(getDisk(node), 0o700))
		cluster.Run(t, "node", "add-disk", node, getDisk(node))
	}
	content := harness.GenerateBytes(sizeBytes)
	attachment := cluster.CreateAndAttachVolume(t, "database", sizeBytes)
	extraDisks, dataDirectories := []string{getDisk("a-1"), getDisk("a-2"), getDisk("a-3")}, []string{}
	for _, node := range cluster.ListNodes(t) {
		dataDirectories = append(dataDirectories, node.DataDirectory)
	}
	// A node selects the disk for a whole put, so about one part in ten has a block only on the extra disks. A snapshot publishes the part.
	const partBytes = sizeBytes / 256
	writtenBytes := 0
	for hasLastCopies := false; !hasLastCopies; writtenBytes += partBytes {
		require.Less(t, writtenBytes, sizeBytes-partBytes, "no block has its copies only on the extra disks")
		part := content[writtenBytes:][:partBytes]
		attachment.WriteBytes(t, block.Offset(writtenBytes), part)
		cluster.Run(t, "snapshot", "create", "database", "part-"+strconv.Itoa(writtenBytes))
		otherCounts := countCopies(t, part, dataDirectories)
		for index, count := range countCopies(t, part, extraDisks) {
			hasLastCopies = hasLastCopies || count == len(extraDisks) && otherCounts[index] == 0
		}
	}
	attachment.WriteBytes(t, block.Offset(writtenBytes), content[writtenBytes:])
	cluster.Run(t, "volume", "detach", "database")
	cluster.Run(t, "cluster", "lock", "--unlock-delay", "1h")

	cluster.KillNodes(t, nodes...)
	for _, node := range nodes {
		require.NoError(t, os.Rename(getDisk(node), getDisk(node)+".absent"))
		require.NoError(t, os.WriteFile(getDisk(node), nil, 0o600))
	}
	cluster.StartAllNodes(t)
	for _, node := range nodes {
		require.Contains(t, cluster.RequireFailure(t, 1, "node", "remove-disk", node, getDisk(node), "--destroyed"), "the cluster is locked")
	}

	t.Log("a disk whose copies repair has replaced can be given up, and returns with --extra-disk")
	returnDisk := func(node string, flags ...string) {
		cluster.KillNodes(t, node)
		require.NoError(t, os.Remove(getDisk(node)))
		require.NoError(t, os.Rename(getDisk(node)+".absent", getDisk(node)))
		cluster.Run(t, append([]string{"dev", "start", "--dir", cluster.Directory, node, "--"}, flags...)...)
	}
	returnDisk("a-2")
	returnDisk("a-3")
	harness.WaitUntil(t, "a scrub finds all blocks", func() bool { return cluster.Execute(t, "cluster", "scrub").ExitStatus == 0 })
	cluster.WaitUntilHealthy(t)
	cluster.Run(t, "node", "remove-disk", "a-1", getDisk("a-1"), "--destroyed")
	returnDisk("a-1", "--extra-disk", getDisk("a-1"))
	cluster.WaitUntilHealthy(t)
	require.Len(t, listExtraDisks(t, cluster, 1), 1)
	cluster.AttachVolume(t, "database").RequireContent(t, 0, content)
}
