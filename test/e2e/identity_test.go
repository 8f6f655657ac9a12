package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// nodeProcess is a node of a dev cluster whose address and directory the test selects.
type nodeProcess struct {
	*exec.Cmd
	logPath string
}

func startNodeProcess(t *testing.T, cluster *harness.Cluster, name, directoryName, address string, flags ...string) *nodeProcess {
	log, err := os.CreateTemp(cluster.Directory, name+"-*.log")
	require.NoError(t, err)
	runtimeDirectory, err := os.MkdirTemp("/tmp", "varve-test-sockets-")
	require.NoError(t, err)
	command := cluster.NewCommand(t.Context(), t, append([]string{
		"node", "run", "--join", filepath.Join(cluster.Directory, "clusters", "a", "join.yaml"), "--name", name, "--advertise", address,
		"--data-dir", filepath.Join(cluster.Directory, directoryName), "--runtime-dir", runtimeDirectory, "--log-preallocation", "16MiB",
	}, flags...)...)
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	require.NoError(t, log.Close())
	process := &nodeProcess{Cmd: command, logPath: log.Name()}
	t.Cleanup(func() {
		process.killAndWait()
		harness.LogTailOnFailure(t, "node process "+name, process.logPath)
		require.NoError(t, os.RemoveAll(runtimeDirectory))
	})
	return process
}

func (p *nodeProcess) killAndWait() {
	_ = p.Process.Kill() // The process may have exited.
	_ = p.Wait()
}

func (p *nodeProcess) waitForLog(t *testing.T, text string) {
	t.Helper()
	harness.WaitUntil(t, "the node has logged "+text, func() bool { return p.hasLogged(t, text) })
}

// waitUntilReady must precede a status request after a cold start, which fails if no node answers within its timeout.
func waitUntilReady(t *testing.T, processes []*nodeProcess) {
	t.Helper()
	for _, process := range processes {
		process.waitForLog(t, "node is ready")
	}
}

func (p *nodeProcess) hasLogged(t *testing.T, text string) bool {
	log, err := os.ReadFile(p.logPath)
	require.NoError(t, err)
	return bytes.Contains(log, []byte(text))
}

func waitForHealthyNodes(t *testing.T, cluster *harness.Cluster, expectedCount int) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%d nodes are up", expectedCount), func() bool {
		upCount := 0
		for _, node := range cluster.WaitUntilHealthy(t).Nodes {
			if node.State == "up" {
				upCount++
			}
		}
		return upCount == expectedCount
	})
}

func TestWritesAfterRotatedAddressesSurviveTwoLostMachines(t *testing.T) {
	t.Parallel()
	const volumeSize = 16 << 20
	cluster, addresses := harness.StartCluster(t), testenv.AllocateAddresses(t, 3)
	members := make([]*nodeProcess, len(addresses))
	startMember := func(index, addressShift int) {
		name := fmt.Sprintf("n%d", index)
		members[index] = startNodeProcess(t, cluster, name, name, addresses[(index+addressShift)%len(addresses)])
		members[index].waitForLog(t, "node is ready")
	}
	for index := range members {
		startMember(index, 0)
	}
	waitForHealthyNodes(t, cluster, 8)
	harness.WaitUntil(t, "the new nodes own partitions", func() bool {
		var status struct {
			PlacementVersion      int `json:"placement_version"`
			PendingPartitionCount int `json:"pending_partition_count"`
		}
		cluster.RunJSON(t, &status, "cluster", "status")
		return status.PlacementVersion > 1 && status.PendingPartitionCount == 0
	})
	attachment := cluster.CreateAndAttachVolume(t, "db", volumeSize, "--node", "a-0")

	for _, member := range members {
		member.killAndWait()
	}
	for index := range members {
		startMember(index, 1)
		// The puts for the next node go to the address at which this one listens now.
		attachment.WriteBytes(t, 0, harness.GenerateBytes(1<<20))
		snapshot := cluster.NewCommand(t.Context(), t, "snapshot", "create", "db", fmt.Sprintf("rotated-%d", index), "--timeout", "2s")
		_ = snapshot.Run() // It may wait for the remaining nodes.
	}
	waitForHealthyNodes(t, cluster, 8)
	expected := harness.GenerateBytes(volumeSize)
	attachment.WriteBytes(t, 0, expected)
	cluster.Run(t, "volume", "detach", "db")
	waitForHealthyNodes(t, cluster, 8)

	members[0].killAndWait()
	cluster.KillNodes(t, "a-0")
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "n0")))
	require.NoError(t, os.RemoveAll(cluster.GetNode(t, "a-0").DataDirectory))
	startMember(0, 1)
	cluster.StartNode(t, "a-0")
	cluster.AttachVolume(t, "db", "--node", "a-1").RequireContent(t, 0, expected)
}

func TestSecondProcessUnderANameNeverRunsBesideTheFirst(t *testing.T) {
	t.Parallel()
	const refusal = "node name is in use"
	cluster, addresses := harness.StartCluster(t), testenv.AllocateAddresses(t, 4)
	original := startNodeProcess(t, cluster, "n0", "original", addresses[0])
	waitForHealthyNodes(t, cluster, 6)
	expected := harness.GenerateBytes(1 << 20)
	attachment := cluster.CreateAndAttachVolume(t, "db", len(expected), "--node", "n0")
	harness.SignalProcesses(t, syscall.SIGSTOP, original.Process.Pid)
	for _, name := range []string{"clone", "moved-clone"} {
		harness.RunProgram(t, "cp", "-a", filepath.Join(cluster.Directory, "original"), filepath.Join(cluster.Directory, name))
	}
	require.NoError(t, original.Process.Signal(syscall.SIGCONT))
	waitForHealthyNodes(t, cluster, 6)

	for _, newcomer := range []*nodeProcess{
		startNodeProcess(t, cluster, "n0", "clone", addresses[0], "--listen", addresses[1]),
		startNodeProcess(t, cluster, "n0", "empty", addresses[0], "--listen", addresses[2]),
		startNodeProcess(t, cluster, "n0", "moved-clone", addresses[3]),
	} {
		attachment.WriteBytes(t, 0, expected)
		newcomer.waitForLog(t, refusal)
		require.Error(t, newcomer.Wait())
	}
	attachment.RequireContent(t, 0, expected)

	// A paused process cannot be told from a dead one. Its clone lacks the last writes.
	harness.SignalProcesses(t, syscall.SIGSTOP, original.Process.Pid)
	startNodeProcess(t, cluster, "n0", "moved-clone", addresses[3]).waitForLog(t, "node is ready")
	require.NoError(t, original.Process.Signal(syscall.SIGCONT))
	original.waitForLog(t, refusal)
	require.Error(t, original.Wait())
	waitForHealthyNodes(t, cluster, 6)
	cluster.AttachVolume(t, "db", "--node", "a-1", "--force").RequireContent(t, 0, expected)
}

func TestWritesWhileDisksWereUnmountedSurviveTwoLostMachines(t *testing.T) {
	t.Parallel()
	cluster, expected := harness.StartCluster(t), harness.GenerateBytes(8<<20)
	restartNodes := func(changeDirectory func(path string) error, names ...string) {
		cluster.KillNodes(t, names...)
		for _, name := range names {
			require.NoError(t, changeDirectory(cluster.GetNode(t, name).DataDirectory))
			cluster.StartNode(t, name)
		}
		waitForHealthyNodes(t, cluster, 5)
	}
	restartNodes(func(path string) error { return os.Rename(path, path+".unmounted") }, "a-3", "a-4")
	cluster.CreateAndAttachVolume(t, "db", len(expected), "--node", "a-0").WriteBytes(t, 0, expected)
	cluster.Run(t, "volume", "detach", "db")
	restartNodes(func(path string) error { return errors.Join(os.RemoveAll(path), os.Rename(path+".unmounted", path)) }, "a-3", "a-4")
	restartNodes(os.RemoveAll, "a-0", "a-1")
	cluster.AttachVolume(t, "db", "--node", "a-1").RequireContent(t, 0, expected)
}
