package devices

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// isResizingDevice reports whether the node has a child process for a resize. It is quicker than listChildProcesses.
func isResizingDevice(nodePID int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", nodePID))
	return slices.ContainsFunc(paths, func(path string) bool {
		children, _ := os.ReadFile(path)
		return slices.ContainsFunc(strings.Fields(string(children)), func(pid string) bool {
			arguments, _ := os.ReadFile(filepath.Join("/proc", pid, "cmdline"))
			return strings.Contains(string(arguments), `"resize"`)
		})
	})
}

func resizeVolume(t *testing.T, cluster *harness.Cluster, volume, device string, sizeBytes int) {
	t.Helper()
	cluster.Run(t, "volume", "resize", volume, "--size", strconv.Itoa(sizeBytes))
	require.Equal(t, fmt.Sprintln(sizeBytes), harness.RunProgram(t, "blockdev", "--getsize64", device))
}

func TestMountSurvivesCrashesDuringResizes(t *testing.T) {
	const node = "a-0"
	cluster := startCluster(t)
	cluster.CreateVolume(t, "data", volumeSize)
	f := formatAndMount(t, attachDevice(t, cluster, "data", node), "xfs")
	workload, sizeBytes := startFileWorkload(t, f), volumeSize
	// startResize returns once the node resizes the device, or the command has ended.
	startResize := func() (command process, nodePID int) {
		sizeBytes += volumeSize
		nodePID = cluster.GetNode(t, node).PID
		command = startProcess(t, cluster.NewCommand(t.Context(), t, "volume", "resize", "data", "--size", strconv.Itoa(sizeBytes)))
		for !isResizingDevice(nodePID) && !command.hasExited() {
			time.Sleep(100 * time.Microsecond)
		}
		return command, nodePID
	}

	// The crashes are spread over the duration of an undisturbed resize, which depends on the machine.
	command, nodePID := startResize()
	startTime := time.Now()
	require.Eventually(t, func() bool { return !isResizingDevice(nodePID) }, harness.Timeout, time.Millisecond)
	duration := time.Since(startTime)
	command.waitForExit(t)
	crashCount := 3
	if *isFullSize {
		crashCount = 12
	}
	for index := range crashCount {
		command, nodePID := startResize()
		time.Sleep(duration * time.Duration(index) / time.Duration(crashCount))
		wasResizing := isResizingDevice(nodePID)
		require.NoError(t, syscall.Kill(nodePID, syscall.SIGKILL))
		harness.WaitUntil(t, "the node has exited", func() bool { return !cluster.GetNode(t, node).Running })
		t.Logf("result: crash %d: during the resize: %t; device has %s of %d sectors",
			index, wasResizing, readDeviceAttribute(t, f.device, "size"), sizeBytes/512)
		cluster.StartNode(t, node)
		command.waitForExit(t)
		workload.waitForProgress(t)
		resizeVolume(t, cluster, "data", f.device, sizeBytes)
		harness.RunProgram(t, "xfs_growfs", f.directory)
	}
	workload.stopWorkers(t)
	f.unmount(t)
	harness.RunProgram(t, "xfs_repair", "-n", f.device)
	workload.verifyFiles(t, f.device)
}

func TestMountSurvivesUpgradeAndRollback(t *testing.T) {
	const node = "a-0"
	t.Parallel()
	testenv.RequireBlockDevices(t)
	previous := harness.StartClusterWithCLI(t, harness.CLI{Binary: harness.GetPreviousReleaseBinary(t)})
	current := *previous
	current.Binary = harness.GetBinary(t)
	restartNode := func(release *harness.Cluster, name string) {
		release.KillNodes(t, name)
		release.StartNode(t, name)
	}
	first := createExt4(t, previous, "first", node)
	firstWorkload := startFileWorkload(t, first)

	restartNode(&current, node)
	firstWorkload.waitForProgress(t)
	resizeVolume(t, &current, "first", first.device, 2*volumeSize)
	second := createExt4(t, &current, "second", node)
	secondWorkload := startFileWorkload(t, second)

	restartNode(previous, node)
	secondWorkload.waitForProgress(t)
	secondWorkload.stopAndVerify(t, second)

	for _, member := range previous.ListNodes(t) {
		restartNode(&current, member.Name)
	}
	harness.WaitUntil(t, "the cluster version has risen", func() bool {
		var status struct {
			ClusterVersion int `json:"cluster_version"`
		}
		current.RunJSON(t, &status, "cluster", "status")
		return status.ClusterVersion == 3
	})
	restartNode(&current, node)
	firstWorkload.waitForProgress(t)
	require.Equal(t, first.device, attachDevice(t, &current, "first", node))
	resizeVolume(t, &current, "first", first.device, 3*volumeSize)
	firstWorkload.stopAndVerify(t, first)

	current.Run(t, "volume", "detach", "first")
	device := attachDevice(t, &current, "first", node)
	require.Regexp(t, `^/dev/(nbd\d+p1|loop\d+)$`, device)
	firstWorkload.verifyFiles(t, device)
}

func readDeviceAttribute(t *testing.T, device, name string) string {
	content, err := os.ReadFile(filepath.Join("/sys/class/block", filepath.Base(device), name))
	require.NoError(t, err)
	return strings.TrimSpace(string(content))
}
