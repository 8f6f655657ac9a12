package testbed

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// Options describes a cluster. The zero value is five nodes of the ordinary binary.
type Options struct {
	Name      string
	NodeCount int
	// Binary and Environment apply to the nodes.
	Binary      string
	Environment []string
	// NodeArguments are appended to `varve node run`.
	NodeArguments []string
	// DataMode, if set, gives each node a file system of its own, which CutPower needs.
	DataMode DataMode
	// DiskBytes, if set, gives each node a file system of that size instead.
	DiskBytes int
	// DiskType is the type of that file system: "ext4", "xfs" or, by default, "tmpfs".
	DiskType string
	// HasClockOffsets selects a binary whose clocks Cluster.Clock can change.
	HasClockOffsets bool
}

// Cluster is a running cluster. Its methods end the test on failure, so they must run on the test's goroutine.
type Cluster struct {
	// CLI runs commands against the cluster. Its `varve dev` methods do not apply.
	CLI    *harness.Cluster
	Client *client.Client
	Nodes  []*Node
	// Clock must only be read, unless Options.HasClockOffsets is set.
	Clock *Clock

	t            testing.TB
	options      Options
	clientConfig config.Cluster
	// directory holds the configuration, node logs and records. It is kept if the test fails.
	directory, socketDirectory string
	subnet                     string
	machineCount               int
}

// StartCluster starts a cluster and waits until it is healthy.
func StartCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.Name, options.Binary = cmp.Or(options.Name, "a"), cmp.Or(options.Binary, harness.GetBinary(t))
	c := &Cluster{t: t, options: options, subnet: allocateSubnet()}
	c.createDirectories()
	c.Clock = newClock(c)
	if options.HasClockOffsets {
		c.options.Binary = harness.GetDefectsBinary(t)
	}
	for range cmp.Or(options.NodeCount, config.VoterCount) {
		c.AddNode()
	}
	initOptions := config.InitOptions{Name: options.Name, PartitionCount: 256}
	for _, node := range c.ListVoters() {
		initOptions.Voters = append(initOptions.Voters, node.host+nodePort)
	}
	join, clusterConfig, err := config.NewCluster(initOptions)
	require.NoError(t, err)
	require.NoError(t, config.InitCluster(c.directory, join, clusterConfig))
	c.CLI = &harness.Cluster{ConfigPath: filepath.Join(c.directory, config.ClientFileName)}
	c.CLI.Environment = []string{"VARVE_CONFIG=" + c.CLI.ConfigPath}
	c.clientConfig = clusterConfig
	c.Client = c.newClientWithDialer(transport.DialTCP, c.ListVoters()...)
	c.StartNodes(c.Nodes...)
	c.WaitUntilHealthy()
	return c
}

// ListVoters returns the initial voters.
func (c *Cluster) ListVoters() []*Node { return slices.Clone(c.Nodes[:config.VoterCount]) }

// NewClient returns a client that reaches only node, although it learns of the others. It is closed when the test ends.
func (c *Cluster) NewClient(node *Node) *client.Client {
	nodeAddress := node.host + nodePort
	return c.newClientWithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if address != nodeAddress {
			return nil, fmt.Errorf("address %s is not that of node %s", address, node.Name)
		}
		return transport.DialTCP(ctx, address)
	}, node)
}

func (c *Cluster) newClientWithDialer(dial transport.Dialer, nodes ...*Node) *client.Client {
	clientConfig := c.clientConfig
	clientConfig.Endpoints = nil
	for _, node := range nodes {
		clientConfig.Endpoints = append(clientConfig.Endpoints, node.host+nodePort)
	}
	created, err := client.NewWithDialer(clientConfig, dial)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, created.Close()) })
	return created
}

func (c *Cluster) createDirectories() {
	var err error
	c.directory, err = os.MkdirTemp(testenv.GetClusterParentDirectory(), "varve-faults-")
	require.NoError(c.t, err)
	c.socketDirectory, err = os.MkdirTemp("/tmp", "varve-faults-sockets-") // TMPDIR can be too long for a socket path.
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		require.NoError(c.t, os.RemoveAll(c.socketDirectory))
		if c.t.Failed() {
			c.t.Logf("the records and the node logs, with goroutine dumps, are in %s", c.directory)
		} else {
			require.NoError(c.t, os.RemoveAll(c.directory))
		}
	})
}

// AddNode adds a node that is not yet started.
func (c *Cluster) AddNode() *Node {
	node := c.createMachine(fmt.Sprintf("%s-%d", c.options.Name, len(c.Nodes)))
	c.Clock.addNode(node)
	c.Nodes = append(c.Nodes, node)
	return node
}

// createMachine returns a node with an address and a disk of its own.
func (c *Cluster) createMachine(name string) *Node {
	c.machineCount++
	node := &Node{Name: name, host: fmt.Sprintf("%s.%d", c.subnet, c.machineCount), directory: filepath.Join(c.directory, name)}
	node.DataDirectory = filepath.Join(node.directory, "disk", "data")
	require.NoError(c.t, os.MkdirAll(node.directory, 0o700))
	c.t.Cleanup(func() { require.NoError(c.t, os.RemoveAll(node.directory)) })
	if c.options.DiskBytes != 0 {
		c.mountSmallDisk(node)
	}
	if HasNamespaces() {
		node.createNamespace(c.t, c.subnet+".254")
	}
	if c.options.DataMode != "" {
		node.fileSystem = c.CreateFileSystem(node, "disk", c.options.DataMode)
	}
	c.t.Cleanup(func() { c.stopFinally(node) })
	return node
}

func (c *Cluster) stopFinally(node *Node) {
	isStopped := node.command == nil || node.isLeaving && node.hasExited()
	// The machine of a CI run, and so c.directory, does not outlive the output.
	if c.t.Failed() || !isStopped && node.hasExited() {
		harness.LogTail(c.t, "node "+node.Name, node.getLogPath())
	}
	switch {
	case isStopped:
	case node.hasExited():
		c.t.Errorf("node %s exited by itself with %s; see %s", node.Name, node.command.ProcessState, node.getLogPath())
	case c.t.Failed():
		c.SignalNodes(syscall.SIGCONT, node)
		c.endNodes(syscall.SIGQUIT, []*Node{node})
	default:
		c.KillNodes(node)
	}
}

// Logf adds a line to the test's log, with the time in the format of counterexamples.
func (c *Cluster) Logf(format string, arguments ...any) {
	c.t.Helper()
	c.t.Logf("%s %s", time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// WaitForStatus returns the first cluster status that satisfies condition. It fails the test if a node crashes.
func (c *Cluster) WaitForStatus(description string, condition func(*varvev1.ClusterStatus) bool) (status *varvev1.ClusterStatus) {
	c.t.Helper()
	var err error
	isSatisfied := false
	defer func() {
		if !isSatisfied {
			c.Logf("last status: problems %q, warnings %q, error %v", status.GetProblems(), status.GetWarnings(), err)
		}
	}()
	harness.WaitUntil(c.t, description, func() bool {
		c.requireNoCrash()
		ctx, cancel := context.WithTimeout(c.t.Context(), harness.Timeout)
		defer cancel()
		status, err = c.Client.GetStatus(ctx, &varvev1.GetStatusRequest{})
		isSatisfied = err == nil && condition(status)
		return isSatisfied
	})
	return status
}

// WaitUntilHealthy waits until the cluster reports three copies of everything, and every started node as up.
func (c *Cluster) WaitUntilHealthy() *varvev1.ClusterStatus {
	c.t.Helper()
	return c.WaitForStatus("the cluster is healthy", func(status *varvev1.ClusterStatus) bool {
		return status.Healthy && !slices.ContainsFunc(c.Nodes, func(node *Node) bool {
			return node.command != nil && node.FindStatus(status).GetState() != "up"
		})
	})
}

// RequireCleanScrub scrubs until a scrub covers the whole cluster, and requires that no retained block is missing.
func (c *Cluster) RequireCleanScrub() (result *varvev1.ScrubResponse) {
	c.t.Helper()
	harness.WaitUntil(c.t, "a scrub is complete", func() bool {
		c.WaitUntilHealthy()
		var err error
		result, err = c.Client.Scrub(harness.NewContext(c.t), &varvev1.ScrubRequest{})
		require.NoError(c.t, err)
		require.Zero(c.t, result.LostBlockCount, "scrub: %v", result)
		c.Logf("scrub: %v", result)
		return len(result.Warnings) == 0 && len(result.Problems) == 0 && result.UnavailableBlockCount == 0
	})
	return result
}
