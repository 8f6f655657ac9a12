package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

const logExcerptSize = 6000

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// cleanupScript waits for the end of its standard input, which also comes when the test binary dies.
// Unless the input says that the test has passed, it copies the node logs to the directory $4.
const cleanupScript = `read -r result; "$1" dev down --dir "$2"
if [ "$result" != passed ]; then
  for log in "$2"/nodes/*/output.log; do
    mkdir -p "$4" && cp "$log" "$4/$(basename "$(dirname "$log")").log"
  done
fi
rm -rf "$2" "$3"`

// Cluster is a directory of `varve dev up`. Its commands use that directory's configuration.
type Cluster struct {
	CLI
	Directory  string
	ConfigPath string
}

// Node is an element of the output of `varve dev status`. The harness declares its own
// types, so that renaming a JSON field in the product fails the tests.
type Node struct {
	Cluster       string `json:"cluster"`
	Name          string `json:"name"`
	PID           int    `json:"pid"`
	Running       bool   `json:"running"`
	Voter         bool   `json:"voter"`
	Address       string `json:"address"`
	DataDirectory string `json:"data_dir"`
	LogFile       string `json:"log_file"`
	MetricsURL    string `json:"metrics_url"`
}

// Status is the output of `varve cluster status`.
type Status struct {
	Healthy  bool     `json:"healthy"`
	Problems []string `json:"problems"`
	Nodes    []struct {
		Name  string `json:"name"`
		State string `json:"state"`
	} `json:"nodes"`
	ClientNodes []struct {
		Name  string `json:"name"`
		State string `json:"state"`
	} `json:"client_nodes"`
	Warnings         []string `json:"warnings"`
	PlacementVersion uint64   `json:"placement_version"`
	LogicalBytes     uint64   `json:"logical_bytes"`
	UniqueBytes      uint64   `json:"unique_bytes"`
	PhysicalBytes    uint64   `json:"physical_bytes"`
}

// StartCluster runs `varve dev up --detach` with additional arguments. When the test ends,
// the cluster is removed, and the test fails if a node's log shows a crash or a data race.
func StartCluster(t testing.TB, upArguments ...string) *Cluster {
	t.Helper()
	return StartClusterWithEnvironment(t, nil, upArguments...)
}

// StartClusterWithEnvironment is StartCluster with additional variables for all commands and nodes.
func StartClusterWithEnvironment(t testing.TB, environment []string, upArguments ...string) *Cluster {
	t.Helper()
	return StartClusterWithCLI(t, CLI{Environment: environment}, upArguments...)
}

// StartClusterWithCLI is StartCluster with the binary and the additional variables of cli.
func StartClusterWithCLI(t testing.TB, cli CLI, upArguments ...string) *Cluster {
	t.Helper()
	binary := cli.getBinary(t)
	directory, err := os.MkdirTemp(testenv.GetClusterParentDirectory(), "varve-test-")
	require.NoError(t, err)
	c := &Cluster{CLI: cli, Directory: directory, ConfigPath: filepath.Join(directory, "config.yaml")}
	c.Environment = append([]string{"VARVE_CONFIG=" + c.ConfigPath}, cli.Environment...)
	runtimeDirectory, err := os.MkdirTemp("/tmp", "varve-test-sockets-") // TMPDIR can be too long for a socket path.
	require.NoError(t, err)

	logDirectory := filepath.Join(getLogDirectory(t), filepath.Base(directory))
	cleanup := exec.Command("sh", "-c", cleanupScript, "sh", binary, directory, runtimeDirectory, logDirectory)
	cleanup.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Ctrl-C must not reach it.
	trigger, err := cleanup.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, cleanup.Start())
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the node logs, with goroutine dumps, are in %s", logDirectory)
		} else {
			_, _ = fmt.Fprintln(trigger, "passed") // Wait reports a script that has exited.
		}
		require.NoError(t, trigger.Close())
		require.NoError(t, cleanup.Wait())
	})
	t.Cleanup(func() { c.stopAndCheckLogs(t) })
	if !slices.Contains(upArguments, "--") {
		upArguments = slices.Concat(upArguments, []string{"--"})
	}
	c.StartAllNodes(t, slices.Concat(upArguments, []string{"--runtime-dir", runtimeDirectory})...)
	return c
}

// SelectCluster returns a copy whose commands go to the named cluster.
func (c *Cluster) SelectCluster(name string) *Cluster {
	selected := *c
	selected.Environment = append(slices.Clone(c.Environment), "VARVE_CLUSTER="+name)
	return &selected
}

// StartAllNodes runs `varve dev up --detach`.
func (c *Cluster) StartAllNodes(t testing.TB, arguments ...string) []Node {
	t.Helper()
	return c.runDevCommand(t, "up", append([]string{"--detach", "--timeout", "2m"}, arguments...)...)
}

// StopAllNodes runs `varve dev down`.
func (c *Cluster) StopAllNodes(t testing.TB) []Node {
	t.Helper()
	return c.runDevCommand(t, "down")
}

// StartNode runs `varve dev start`.
func (c *Cluster) StartNode(t testing.TB, name string) {
	t.Helper()
	c.runDevCommand(t, "start", name)
}

// ListNodes runs `varve dev status`.
func (c *Cluster) ListNodes(t testing.TB) []Node {
	t.Helper()
	return c.runDevCommand(t, "status")
}

// GetNode returns one element of ListNodes.
func (c *Cluster) GetNode(t testing.TB, name string) Node {
	t.Helper()
	nodes := c.ListNodes(t)
	index := slices.IndexFunc(nodes, func(node Node) bool { return node.Name == name })
	require.GreaterOrEqual(t, index, 0, "node %q does not exist", name)
	return nodes[index]
}

// SignalNodes sends signal to running nodes at almost the same instant.
func (c *Cluster) SignalNodes(t testing.TB, signal syscall.Signal, names ...string) {
	t.Helper()
	selected := c.selectRunningNodes(t, names)
	require.Len(t, selected, len(names), "not all of %q are running", names)
	var processIDs []int
	for _, node := range selected {
		processIDs = append(processIDs, node.PID)
	}
	SignalProcesses(t, signal, processIDs...)
}

// SignalProcesses sends signal at almost the same instant. After SIGSTOP it waits until the processes run no more code.
func SignalProcesses(t testing.TB, signal syscall.Signal, processIDs ...int) {
	t.Helper()
	for _, processID := range processIDs {
		require.NoError(t, syscall.Kill(processID, signal))
	}
	if signal != syscall.SIGSTOP {
		return
	}
	// The other threads continue until one has been scheduled to take the signal. That one interrupts them before it stops.
	for _, processID := range processIDs {
		WaitUntil(t, "a thread of the process has stopped", func() bool {
			threads, err := procfs.AllThreads(processID)
			require.NoError(t, err)
			return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
				stat, err := thread.Stat()
				return err == nil && stat.State == "T"
			})
		})
	}
}

// KillNodes sends SIGKILL to running nodes and waits until they have released their directories and ports.
func (c *Cluster) KillNodes(t testing.TB, names ...string) {
	t.Helper()
	c.SignalNodes(t, syscall.SIGKILL, names...)
	current := *c
	current.Binary = "" // Release 0.1.0 reports a node as stopped while it still holds its data directory.
	WaitUntil(t, "the killed nodes have exited", func() bool { return len(current.selectRunningNodes(t, names)) == 0 })
}

// GetStatus runs `varve cluster status`.
func (c *Cluster) GetStatus(t testing.TB) (status Status) {
	t.Helper()
	c.RunJSON(t, &status, "cluster", "status")
	return status
}

// WaitUntilHealthy returns the first status that reports three copies of everything.
func (c *Cluster) WaitUntilHealthy(t testing.TB) (status Status) {
	t.Helper()
	defer func() {
		if !status.Healthy {
			t.Logf("last reported problems: %q", status.Problems)
		}
	}()
	WaitUntil(t, "the cluster is healthy", func() bool {
		status = c.GetStatus(t)
		return status.Healthy
	})
	return status
}

func (c *Cluster) selectRunningNodes(t testing.TB, names []string) []Node {
	return slices.DeleteFunc(c.ListNodes(t), func(node Node) bool { return !node.Running || !slices.Contains(names, node.Name) })
}

func (c *Cluster) runDevCommand(t testing.TB, subcommand string, arguments ...string) []Node {
	t.Helper()
	var status struct {
		Nodes []Node `json:"nodes"`
	}
	c.RunJSON(t, &status, append([]string{"dev", subcommand, "--dir", c.Directory}, arguments...)...)
	return status.Nodes
}

// stopAndCheckLogs reports crashes. After a failure it prints the end of each log, and adds goroutine dumps to the logs.
func (c *Cluster) stopAndCheckLogs(t testing.TB) {
	if t.Failed() {
		for _, node := range c.ListNodes(t) {
			LogTail(t, "node "+node.Name, node.LogFile)
			if node.Running {
				_ = syscall.Kill(node.PID, syscall.SIGQUIT) // The node may have exited since.
			}
		}
	}
	for _, node := range c.StopAllNodes(t) {
		log := readLog(node.LogFile)
		if match := crashPattern.FindIndex(log); match != nil {
			t.Errorf("node %s crashed:\n%s", node.Name, log[match[0]:min(match[0]+logExcerptSize, len(log))])
		}
	}
}
