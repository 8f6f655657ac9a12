// Package nodetest runs complete nodes inside the test process, on loopback ports and real files.
package nodetest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/service/node"
)

const (
	partitionCount = 16
	waitTimeout    = 2 * time.Minute
)

// Cluster is a running cluster named "a". It stops when the test ends.
type Cluster struct {
	// Client has the administrator's credential.
	*client.Client
	Config               config.Cluster
	ConfigPath, JoinPath string
	Nodes                []*Node
}

// Node is one node of a Cluster.
type Node struct {
	Options node.Options
	reload  chan os.Signal
	cancel  context.CancelFunc
	// result is nil while the node is stopped.
	result chan error
}

// StartCluster starts nodeCount nodes, of which the first five are voters, and waits until all are up.
func StartCluster(t testing.TB, nodeCount int) *Cluster {
	testenv.SkipIfShort(t)
	directory, addresses := t.TempDir(), testenv.AllocateAddresses(t, nodeCount)
	join, configuration, err := config.NewCluster(config.InitOptions{Name: "a", Voters: addresses[:config.VoterCount], PartitionCount: partitionCount})
	require.NoError(t, err)
	require.NoError(t, config.InitCluster(directory, join, configuration))
	runtimeDirectory, err := os.MkdirTemp("/tmp", "varve-test-sockets-") // TMPDIR can be too long for a socket path.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(runtimeDirectory)) })

	c := &Cluster{
		Client: newClient(t, configuration), Config: configuration,
		ConfigPath: filepath.Join(directory, config.ClientFileName), JoinPath: filepath.Join(directory, config.JoinFileName),
	}
	for index, address := range addresses {
		name := fmt.Sprintf("a-%d", index)
		added := &Node{reload: make(chan os.Signal)}
		added.Options = node.Options{
			JoinPath: c.JoinPath, DataDirectory: filepath.Join(directory, name), AdvertiseAddress: address, Name: id.Node(name),
			RuntimeDirectory: runtimeDirectory, Reload: added.reload,
			Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		}
		added.Start()
		c.Nodes = append(c.Nodes, added)
	}
	t.Cleanup(func() { StopNodes(t, c.Nodes...) })
	c.WaitForStatus(t, func(status *varvev1.ClusterStatus) bool { return status.Healthy && len(status.Nodes) == nodeCount })
	return c
}

func newClient(t testing.TB, configuration config.Cluster) *client.Client {
	created, err := client.New(configuration)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, created.Close()) })
	return created
}

// NewClient returns a client with a new credential of role.
func (c *Cluster) NewClient(t testing.TB, role pki.Role) *client.Client {
	credential, err := c.Config.Authority.Issue(role, "test-"+string(role), time.Hour)
	require.NoError(t, err)
	return newClient(t, config.Cluster{Name: c.Config.Name, Endpoints: c.Config.Endpoints, Credential: credential})
}

// WaitForStatus returns the first cluster status that satisfies condition.
func (c *Cluster) WaitForStatus(t testing.TB, condition func(*varvev1.ClusterStatus) bool) (status *varvev1.ClusterStatus) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	err := retry.UntilSuccess(ctx, func() error {
		latest, err := c.GetStatus(ctx, &varvev1.GetStatusRequest{})
		if err != nil {
			return err
		}
		if status = latest; !condition(status) {
			return errors.New("the condition is false")
		}
		return nil
	})
	require.NoError(t, err, "last status: %v", status)
	return status
}

// Start starts a stopped node with its Options. It does not wait for the node.
func (n *Node) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	result, options := make(chan error, 1), n.Options
	n.cancel, n.result = cancel, result
	go func() { result <- node.Run(ctx, options) }()
}

// ReloadCredential does what SIGHUP does. It does not wait for the reload.
func (n *Node) ReloadCredential() { n.reload <- syscall.SIGHUP }

// WaitUntilStopped requires the node to stop without an error.
func (n *Node) WaitUntilStopped(t testing.TB) {
	t.Helper()
	if result := n.result; result != nil {
		n.result = nil
		require.NoError(t, <-result, "node %s", n.Options.Name)
	}
}

// StopNodes stops nodes gracefully, all at once.
func StopNodes(t testing.TB, nodes ...*Node) {
	t.Helper()
	for _, stopping := range nodes {
		stopping.cancel()
	}
	for _, stopping := range nodes {
		stopping.WaitUntilStopped(t)
	}
}
