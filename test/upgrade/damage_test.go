package upgrade

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const damagedVolumeSize = 16 << 20

var (
	voterNames = []string{"a-0", "a-1", "a-2", "a-3", "a-4"}
	extraNames = []string{"n0", "n1", "n2"}
)

// extraNode is a non-voter whose address a test selects.
type extraNode struct {
	name, address string
	process       *exec.Cmd
}

func (f fixture) getDataDirectory(name string) string {
	return filepath.Join(f.current.Directory, "nodes", name, "data")
}

func (f fixture) startExtraNode(t *testing.T, release *harness.Cluster, node *extraNode) {
	f.launchExtraNode(t, release, node)()
}

func (f fixture) launchExtraNode(t *testing.T, release *harness.Cluster, node *extraNode) (waitUntilReady func()) {
	process := release.NewCommand(t.Context(), t, f.getNodeArguments(node.name, node.address, f.getDataDirectory(node.name))...)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	readLog := func() string {
		log, _ := os.ReadFile(logFile.Name())
		return string(log)
	}
	process.Stderr, process.SysProcAttr = logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, process.Start())
	node.process = process
	t.Cleanup(func() {
		_ = process.Wait() // It was killed.
		require.NoError(t, logFile.Close())
		if t.Failed() {
			t.Logf("log of a process of node %s:\n%s", node.name, readLog())
		}
	})
	return func() {
		harness.WaitUntil(t, "node "+node.name+" is ready", func() bool { return strings.Contains(readLog(), "node is ready") })
	}
}

func (n *extraNode) stopProcess(t *testing.T, signal syscall.Signal) {
	require.NoError(t, n.process.Process.Signal(signal))
	_ = n.process.Wait() // The signal may be the exit status.
}

// listCopies returns, for each block of content, the nodes that store it. It reads copies of their files.
func (f fixture) listCopies(t *testing.T, names []string, content []byte) [][]string {
	copies := make([][]string, len(content)/block.Size)
	for _, name := range names {
		directory := filepath.Join(t.TempDir(), "pool")
		harness.WaitUntil(t, "no file of the running node "+name+" disappears during the copy", func() bool {
			require.NoError(t, os.RemoveAll(directory))
			return exec.CommandContext(t.Context(), "cp", "-a", filepath.Join(f.getDataDirectory(name), "pool"), directory).Run() == nil
		})
		store, err := blockstore.Open(blockstore.Config{Directories: []string{directory}})
		require.NoError(t, err)
		for index := range copies {
			if _, err := store.GetEntry(block.New(content[index*block.Size:][:block.Size]).Hash); err == nil {
				copies[index] = append(copies[index], name)
			}
		}
		require.NoError(t, store.Close())
	}
	return copies
}

// damagedCluster reports itself as healthy, although some blocks of its volume "data" have only two copies.
type damagedCluster struct {
	fixture
	extraNodes map[string]*extraNode
	content    []byte
	// onlyHolders are the nodes that have one of those blocks.
	onlyHolders []string
}

func startDamagedCluster(t *testing.T) *damagedCluster {
	c := &damagedCluster{fixture: startFirstRelease(t), extraNodes: map[string]*extraNode{}}
	addresses := testenv.AllocateAddresses(t, len(extraNames))
	c.startExtraNodes(t, addresses)
	attachment := c.previous.CreateAndAttachVolume(t, "data", damagedVolumeSize, "--node", "a-0")
	// The damage needs a put that dials a node's old address before that node has registered its new one.
	harness.WaitUntil(t, "a change of addresses has left a block with two copies", func() bool {
		for _, node := range c.extraNodes {
			node.stopProcess(t, syscall.SIGTERM)
		}
		attachment.WriteBytes(t, 0, harness.GenerateBytes(1<<20))
		c.previous.RequireFailure(t, 1, "snapshot", "create", "data", "outage-"+strings.ToLower(rand.Text()), "--timeout", "1s") // Its puts wait for the nodes.
		addresses = append(addresses[1:], addresses[0])
		c.startExtraNodes(t, addresses)

		c.content = harness.GenerateBytes(damagedVolumeSize)
		attachment.WriteBytes(t, 0, c.content)
		c.previous.Run(t, "snapshot", "create", "data", "flushed-"+strings.ToLower(rand.Text()))
		c.waitForPool(t)
		c.onlyHolders = c.findFewestHolders(t)
		t.Logf("the block with the fewest copies is on nodes %v", c.onlyHolders)
		return len(c.onlyHolders) == 2
	})
	return c
}

func (c *damagedCluster) startExtraNodes(t *testing.T, addresses []string) {
	for index, name := range extraNames {
		c.extraNodes[name] = &extraNode{name: name, address: addresses[index]}
		c.startExtraNode(t, c.previous, c.extraNodes[name])
	}
	c.waitForPool(t)
}

// waitForPool is for the status of release 0.1.0, in which a log with a misdirected member is a problem for as long as its writer runs.
func (c *damagedCluster) waitForPool(t *testing.T) {
	c.waitForStatus(t, func(status clusterStatus) bool {
		status.Healthy = !slices.ContainsFunc(status.Problems, func(problem string) bool { return !strings.HasPrefix(problem, "volume data:") })
		return status.isSettled() && len(status.Nodes) == len(voterNames)+len(extraNames)
	})
}

func (c *damagedCluster) findFewestHolders(t *testing.T) []string {
	return slices.MinFunc(c.listCopies(t, slices.Concat(voterNames, extraNames), c.content), func(a, b []string) int { return len(a) - len(b) })
}

// replaceOnlyHolders destroys both nodes at once, and starts release on their empty disks.
func (c *damagedCluster) replaceOnlyHolders(t *testing.T, release *harness.Cluster) {
	var pids []int
	for _, name := range c.onlyHolders {
		if node := c.extraNodes[name]; node != nil {
			pids = append(pids, node.process.Process.Pid)
		} else {
			pids = append(pids, c.current.GetNode(t, name).PID)
		}
	}
	harness.SignalProcesses(t, syscall.SIGSTOP, pids...)
	for _, name := range c.onlyHolders {
		if node := c.extraNodes[name]; node != nil {
			node.stopProcess(t, syscall.SIGKILL)
		} else {
			c.current.KillNodes(t, name)
		}
		require.NoError(t, os.RemoveAll(c.getDataDirectory(name)))
	}
	for _, name := range c.onlyHolders {
		if node := c.extraNodes[name]; node != nil {
			c.startExtraNode(t, release, node)
		} else {
			release.StartNode(t, name)
		}
	}
}

// upgradeAllNodes stops all nodes before it starts any. None is ready before the last has started.
func (c *damagedCluster) upgradeAllNodes(t *testing.T) {
	for _, node := range c.extraNodes {
		node.stopProcess(t, syscall.SIGTERM)
	}
	c.previous.StopAllNodes(t)
	var waits []func()
	for _, node := range c.extraNodes {
		waits = append(waits, c.launchExtraNode(t, c.current, node))
	}
	c.current.StartAllNodes(t)
	for _, waitUntilReady := range waits {
		waitUntilReady()
	}
}

func TestUpgradeRepairsTheCopiesThatSwappedAddressesCost(t *testing.T) {
	c := startDamagedCluster(t)
	unpublished := c.current.AttachVolume(t, "data", "--node", "a-0")
	for offset := 0; offset < 16*block.Size; offset += block.Size {
		copy(c.content[offset:], harness.GenerateBytes(block.Size))
		unpublished.WriteBytes(t, block.Offset(offset), c.content[offset:][:block.Size])
	}
	c.previous.KillNodes(t, "a-0") // The log is recovered from the nodes that its segment names.
	c.upgradeAllNodes(t)
	c.waitForStatus(t, clusterStatus.isReadyForNextNode)
	c.replaceOnlyHolders(t, c.current)
	require.Equal(t, 3, c.waitForStatus(t, clusterStatus.isSettled).ClusterVersion)
	c.current.AttachVolume(t, "data", "--node", "a-1", "--force").RequireContent(t, 0, c.content)
	require.Len(t, c.findFewestHolders(t), 3)
	c.requireCleanScrub(t)
}

func TestUpgradeReportsTheBlocksThatSwappedAddressesLost(t *testing.T) {
	c := startDamagedCluster(t)
	c.replaceOnlyHolders(t, c.previous)
	c.waitForPool(t)
	require.Empty(t, c.findFewestHolders(t))

	c.upgradeAllNodes(t)
	c.waitForStatus(t, func(status clusterStatus) bool {
		require.False(t, status.Healthy)
		return strings.Contains(strings.Join(status.Problems, "\n"), "found no copy of")
	})
	require.Contains(t, c.current.Execute(t, "cluster", "scrub").Stdout, "volume data")
}
