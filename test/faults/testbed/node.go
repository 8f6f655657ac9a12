package testbed

import (
	"cmp"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const (
	nodePort    = ":7411"
	metricsPort = ":7412"
)

// Node is one machine of a Cluster.
type Node struct {
	Name          string
	DataDirectory string
	// Arguments follow Options.NodeArguments at the next start.
	Arguments []string
	// Binary, if set, replaces Options.Binary at the next start.
	Binary string

	host, directory string
	// advertisedHost, if set, differs from host, on which the node listens.
	advertisedHost string
	fileSystem     FileSystem
	clocks         nodeClocks
	// command is nil while the node is meant to be down.
	command *exec.Cmd
	exited  chan struct{}
	// isLeaving exempts the node from faults, and lets it exit by itself.
	isLeaving bool
}

func (n *Node) String() string { return n.Name }

func (n *Node) getLogPath() string { return n.directory + ".log" }

func (n *Node) hasExited() bool {
	select {
	case <-n.exited:
		return true
	default:
		return false
	}
}

// FindStatus returns the node's part of status, or nil.
func (n *Node) FindStatus(status *varvev1.ClusterStatus) *varvev1.NodeStatus {
	for _, node := range status.Nodes {
		if node.Name == n.Name {
			return node
		}
	}
	return nil
}

// StartNodes starts the processes of nodes, and does not wait for them.
func (c *Cluster) StartNodes(nodes ...*Node) {
	for _, node := range nodes {
		arguments := slices.Concat([]string{
			cmp.Or(node.Binary, c.options.Binary), "node", "run", "--name", node.Name, "--join", filepath.Join(c.directory, config.JoinFileName),
			"--data-dir", node.DataDirectory, "--runtime-dir", c.socketDirectory,
			"--advertise", cmp.Or(node.advertisedHost, node.host) + nodePort,
			"--listen", node.host + nodePort, "--metrics-address", node.host + metricsPort,
		}, c.options.NodeArguments, node.Arguments)
		if HasNamespaces() {
			arguments = slices.Insert(arguments, 0, "nsenter", node.getNamespaceFlag())
		}
		log, err := os.OpenFile(node.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(c.t, err)
		command, exited := exec.Command(arguments[0], arguments[1:]...), make(chan struct{})
		command.Env = slices.Concat(os.Environ(), []string{"GORACE=halt_on_error=1"}, c.options.Environment, node.clocks.environment)
		command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(c.t, command.Start())
		require.NoError(c.t, log.Close())
		node.command, node.exited = command, exited
		go func() {
			_ = command.Wait() // ProcessState has the outcome.
			close(exited)
		}()
	}
}

func (c *Cluster) requireNoCrash() {
	for _, node := range c.Nodes {
		require.False(c.t, node.command != nil && !node.isLeaving && node.hasExited(), "node %s has crashed", node.Name)
	}
}

// SignalNodes sends signal to running nodes.
func (c *Cluster) SignalNodes(signal syscall.Signal, nodes ...*Node) {
	for _, node := range nodes {
		require.NoError(c.t, node.command.Process.Signal(signal), "node %s has crashed", node.Name)
	}
}

// waitUntilStopped waits until SIGSTOP has stopped every thread of node.
func (c *Cluster) waitUntilStopped(node *Node) {
	harness.WaitUntil(c.t, "node "+node.Name+" has stopped", func() bool {
		var info unix.Siginfo
		require.NoError(c.t, unix.Waitid(unix.P_PID, node.command.Process.Pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil))
		return info.Signo != 0
	})
}

// KillNodes sends SIGKILL to running nodes and waits until they have exited.
func (c *Cluster) KillNodes(nodes ...*Node) {
	for index, state := range c.endNodes(syscall.SIGKILL, nodes) {
		require.False(c.t, state.Exited(), "node %s exited by itself with %s", nodes[index].Name, state)
	}
}

// StopNodes sends SIGTERM to running nodes and requires an orderly exit.
func (c *Cluster) StopNodes(nodes ...*Node) {
	for index, state := range c.endNodes(syscall.SIGTERM, nodes) {
		// The signal itself ends a process that has not yet installed its handler.
		require.True(c.t, state.Success() || state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM, "node %s ended with %s", nodes[index].Name, state)
	}
}

func (c *Cluster) endNodes(signal syscall.Signal, nodes []*Node) (states []*os.ProcessState) {
	c.SignalNodes(signal, nodes...)
	for _, node := range nodes {
		harness.WaitUntil(c.t, "node "+node.Name+" has exited", node.hasExited)
		states, node.command = append(states, node.command.ProcessState), nil
	}
	return states
}

// ReadMetric returns the value of a metric without labels.
func (c *Cluster) ReadMetric(node *Node, name string) float64 {
	direct := http.Client{Timeout: harness.Timeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := direct.Get("http://" + node.host + metricsPort + "/metrics")
	require.NoError(c.t, err)
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(text)
	require.NotNil(c.t, match, "node %s has no metric %s", node.Name, name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return value
}
