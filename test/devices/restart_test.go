package devices

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func isLoopDevice(device string) bool { return strings.HasPrefix(device, "/dev/loop") }

func listChildProcesses(t *testing.T, parentPID int) procfs.Procs {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	return slices.DeleteFunc(processes, func(process procfs.Proc) bool {
		stat, err := process.Stat()
		return err != nil || stat.PPID != parentPID
	})
}

// waitForHolder returns the PID of the holder that the node's present process started, once it has a FUSE connection.
func waitForHolder(t *testing.T, cluster *harness.Cluster, node string) (pid int) {
	nodePID := cluster.GetNode(t, node).PID
	harness.WaitUntil(t, "the node has a holder", func() bool {
		return slices.ContainsFunc(listChildProcesses(t, nodePID), func(child procfs.Proc) bool {
			pid = child.PID
			arguments, _ := child.CmdLine()
			targets, _ := child.FileDescriptorTargets()
			return slices.Contains(arguments, "hold") && slices.Contains(targets, "/dev/fuse")
		})
	})
	return pid
}

// waitForExit also accepts a zombie, which has no executable.
func waitForExit(t *testing.T, pid int) { waitUntilRemoved(t, getExecutableLink(pid)) }

func getExecutableLink(pid int) string { return filepath.Join("/proc", strconv.Itoa(pid), "exe") }

func TestMountSurvivesRestarts(t *testing.T) {
	const node = "a-0"
	cluster := startCluster(t)
	f := createExt4(t, cluster, "data", node)
	var holderPID int
	if isLoopDevice(f.device) {
		holderPID = waitForHolder(t, cluster, node)
	}
	upgradedBinary := filepath.Join(cluster.Directory, "varve")
	harness.RunProgram(t, "cp", harness.GetBinary(t), upgradedBinary)
	workload := startFileWorkload(t, f)
	requireRecovery := func(fault string) {
		t.Logf("result: longest stall after %s: %s", fault, workload.waitForProgress(t))
		require.Equal(t, f.device, attachDevice(t, cluster, "data", node))
	}

	cluster.KillNodes(t, node)
	cluster.StartNode(t, node)
	requireRecovery("a crash of the node")

	cluster.SignalNodes(t, syscall.SIGTERM, node)
	harness.WaitUntil(t, "the node has stopped", func() bool { return !cluster.GetNode(t, node).Running })
	harness.RunProgram(t, upgradedBinary, "dev", "start", "--dir", cluster.Directory, node)
	requireRecovery("an upgrade of the node")

	if holderPID != 0 {
		require.NoError(t, syscall.Kill(holderPID, syscall.SIGKILL))
		waitForExit(t, holderPID)
		executable, err := os.Readlink(getExecutableLink(waitForHolder(t, cluster, node)))
		require.NoError(t, err)
		require.Equal(t, upgradedBinary, executable)
		requireRecovery("a crash and upgrade of the holder")
	}

	cluster.KillNodes(t, node)
	require.NoError(t, os.RemoveAll(cluster.GetNode(t, node).DataDirectory))
	cluster.StartNode(t, node)
	requireRecovery("a restart with an empty data directory")

	cluster.SignalNodes(t, syscall.SIGSTOP, "a-2", "a-3", "a-4")
	time.Sleep(5 * time.Second) // Longer than the request timer of an NBD device.
	cluster.SignalNodes(t, syscall.SIGCONT, "a-2", "a-3", "a-4")
	requireRecovery("5 s without a quorum")
	workload.stopAndVerify(t, f)
}

func TestFencedDeviceFails(t *testing.T) {
	cluster := startCluster(t)
	faults := []struct {
		name   string
		signal syscall.Signal
	}{{"running", syscall.SIGCONT}, {"paused", syscall.SIGSTOP}, {"killed", syscall.SIGKILL}}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			stale, content := createExt4(t, cluster, fault.name, "a-0"), harness.GenerateBytes(1<<20)
			writeSyncedFile(t, filepath.Join(stale.directory, "file"), content)
			workload := startFileWorkload(t, stale)
			cluster.SignalNodes(t, fault.signal, "a-0")
			current := mountDevice(t, attachDevice(t, cluster, fault.name, "a-1", "--force"), "rw")
			require.NotEqual(t, stale.device, current.device)
			cluster.StartNode(t, "a-0")

			harness.WaitUntil(t, "the stale device fails", func() bool { return workload.ctx.Err() != nil })
			require.ErrorAs(t, workload.workers.Wait(), new(syscall.Errno))
			stale.unmount(t)
			waitUntilRemoved(t, stale.device)
			requireFileContent(t, filepath.Join(current.directory, "file"), content)
			current.unmountAndCheck(t)
		})
	}
}

// After `dev down`, as after a reboot, the catalog has an attachment and the kernel has no device.
func TestLostDeviceIsReplacedUnderNewName(t *testing.T) {
	cluster := startCluster(t)
	f, content := createExt4(t, cluster, "data", "a-0"), bytes.Repeat([]byte("content"), 1000)
	writeSyncedFile(t, filepath.Join(f.directory, "file"), content)
	requireReplacement := func() {
		waitUntilRemoved(t, f.device)
		f = mountDevice(t, attachDevice(t, cluster, "data", "a-0"), "rw")
		requireFileContent(t, filepath.Join(f.directory, "file"), content)
		f.unmount(t)
	}
	f.unmount(t)
	cluster.StopAllNodes(t)
	waitUntilRemoved(t, f.device)
	cluster.StartAllNodes(t)
	requireReplacement()
	if !isLoopDevice(f.device) {
		return
	}

	holderPID := waitForHolder(t, cluster, "a-0")
	cluster.KillNodes(t, "a-0")
	require.NoError(t, syscall.Kill(holderPID, syscall.SIGKILL))
	cluster.StartNode(t, "a-0")
	requireReplacement()

	holderPID = waitForHolder(t, cluster, "a-0")
	cluster.StopAllNodes(t)
	waitForExit(t, holderPID)
	require.NoFileExists(t, f.device)
}

// The node has its own network namespace and a separate holder, as in a container.
func TestMountSurvivesPartition(t *testing.T) {
	t.Parallel()
	testenv.RequireBlockDevices(t)
	testbed.RequireNamespaces(t)
	cluster := testbed.StartCluster(t, testbed.Options{})
	writer, socketPath := cluster.AddNode(), filepath.Join(createPublicDirectory(t), "holder.sock")
	startProcess(t, cluster.CLI.NewCommand(t.Context(), t, "device", "hold", "--socket", socketPath))
	writer.Arguments = []string{"--device-holder", socketPath}
	cluster.StartNodes(writer)
	cluster.WaitUntilHealthy()
	f := createExt4(t, cluster.CLI, "data", writer.Name)
	removal := append([]string{"device", "remove", "--data-dir", writer.DataDirectory}, writer.Arguments...)
	defer func() {
		cluster.KillNodes(writer)
		cluster.CLI.Run(t, removal...)
		require.NoFileExists(t, f.device)
	}()
	workload := startFileWorkload(t, f)
	require.Contains(t, cluster.CLI.RequireFailure(t, 1, removal...), "stop the node")

	durations := []time.Duration{12 * time.Second}
	if *isFullSize {
		durations = []time.Duration{10 * time.Second, 30 * time.Second, 2 * time.Minute}
	}
	for _, duration := range durations {
		heal := cluster.IsolateNodes(writer)
		time.Sleep(duration)
		heal()
		stall := workload.waitForProgress(t)
		require.Greater(t, stall, duration/2, "the partition had no effect")
		t.Logf("result: longest stall in a partition of %s: %s", duration, stall)
	}
	cluster.KillNodes(writer)
	cluster.StartNodes(writer)
	workload.waitForProgress(t)
	workload.stopAndVerify(t, f)
}
