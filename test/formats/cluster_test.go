// Package formats opens clusters that earlier releases stored. A fixture in testdata never changes after its release.
package formats

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const (
	nodeCount = config.VoterCount
	// Addresses are constant, because the catalog stores those of its voters and peers.
	host      = "127.254.86.1"
	firstPort = 7880
	// credentialValidity is nearly that of the authority.
	credentialValidity = 29 * 365 * units.Day
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// fixture has two paired clusters. A volume is moving from source to main.
type fixture struct {
	directory    string
	main, source *storedCluster
}

// storedCluster has its configuration files, and one data directory for each node, named after it.
type storedCluster struct {
	harness.Cluster
	name, runtimeDirectory string
	firstPort              int
}

// newFixture returns clusters without files.
func newFixture(t *testing.T) *fixture {
	lockAddresses(t)
	runtimeDirectory, err := os.MkdirTemp("/tmp", "varve-test-sockets-") // TMPDIR can be too long for a socket path.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(runtimeDirectory)) })
	directory := testenv.CreateClusterDirectory(t)
	newCluster := func(name string, firstPort int) *storedCluster {
		c := &storedCluster{name: name, runtimeDirectory: runtimeDirectory, firstPort: firstPort}
		c.Directory = filepath.Join(directory, name)
		c.Environment = []string{"VARVE_CONFIG=" + c.getConfigPath()}
		return c
	}
	return &fixture{directory: directory, main: newCluster("main", firstPort), source: newCluster("source", firstPort+2*nodeCount)}
}

// lockAddresses excludes other runs of these tests on this machine, by binding one further port.
func lockAddresses(t *testing.T) {
	address := formatAddress(firstPort - 1)
	harness.WaitUntil(t, "no other test uses "+address, func() bool {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			t.Cleanup(func() { require.NoError(t, listener.Close()) })
		}
		return err == nil
	})
}

func formatAddress(port int) string { return fmt.Sprintf("%s:%d", host, port) }

func getNodeName(index int) string { return fmt.Sprintf("node-%d", index) }

func (c *storedCluster) getConfigPath() string {
	return filepath.Join(c.Directory, config.ClientFileName)
}

func (c *storedCluster) getDataDirectory(index int) string {
	return filepath.Join(c.Directory, getNodeName(index))
}

func (c *storedCluster) getMetricsAddress(index int) string {
	return formatAddress(c.firstPort + nodeCount + index)
}

// writeConfiguration is `cluster init` with long-lived credentials.
func (c *storedCluster) writeConfiguration(t *testing.T) {
	options := config.InitOptions{Name: c.name, PartitionCount: 16}
	for index := range nodeCount {
		options.Voters = append(options.Voters, formatAddress(c.firstPort+index))
	}
	join, client, err := config.NewCluster(options)
	require.NoError(t, err)
	join.Credential, err = client.Authority.Issue(pki.RoleNode, "node", credentialValidity)
	require.NoError(t, err)
	client.Credential, err = client.Authority.Issue(pki.RoleAdministrator, "administrator", credentialValidity)
	require.NoError(t, err)
	require.NoError(t, config.InitCluster(c.Directory, join, client))
}

func (c *storedCluster) getNodeArguments(index int) []string {
	arguments := []string{
		"node", "run", "--join", filepath.Join(c.Directory, config.JoinFileName), "--name", getNodeName(index), "--advertise", formatAddress(c.firstPort + index),
		"--data-dir", c.getDataDirectory(index), "--runtime-dir", c.runtimeDirectory, "--metrics-address", c.getMetricsAddress(index), "--log-level", "warn",
	}
	if index == nodeCount-1 {
		arguments = append(arguments, "--extra-disk", filepath.Join(c.Directory, "extra-disk"))
	}
	return arguments
}

// startNodes is startProcesses, and waits until the cluster is healthy.
func (c *storedCluster) startNodes(t *testing.T) (killNodes func()) {
	killNodes = c.startProcesses(t)
	c.WaitUntilHealthy(t)
	return killNodes
}

// startProcesses returns a function that crashes all nodes, which the end of the test also does.
func (c *storedCluster) startProcesses(t *testing.T) (killNodes func()) {
	var commands []*exec.Cmd
	killNodes = sync.OnceFunc(func() {
		for _, command := range commands {
			_ = command.Process.Kill() // The process may have exited.
		}
		for _, command := range commands {
			_ = command.Wait() // It reports the signal.
		}
	})
	t.Cleanup(killNodes)
	for index := range nodeCount {
		command := c.NewCommand(t.Context(), t, c.getNodeArguments(index)...)
		command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	return killNodes
}

func (f *fixture) pairClusters(t *testing.T, rate string) {
	f.main.Run(t, "cluster", "pair", "--peer-config", f.source.getConfigPath(), "--wan-rate", rate)
}

func (f *fixture) getBackupPath() string { return filepath.Join(f.directory, "catalog.backup") }

func (f *fixture) getRestoreArguments(index int) []string {
	return []string{"cluster", "restore", f.getBackupPath(), "--data-dir", f.main.getDataDirectory(index), "--no-peers"}
}

// restoreBackup replaces the catalog of the stopped main cluster.
func (f *fixture) restoreBackup(t *testing.T) {
	for index := range nodeCount {
		f.main.Run(t, f.getRestoreArguments(index)...)
	}
}
