package node_test

import (
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/service/node"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

func attachNewVolume(t *testing.T, cluster *nodetest.Cluster, nodeName string) (uri string) {
	_, err := cluster.CreateVolume(t.Context(), &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: 1 << 20})
	require.NoError(t, err)
	attachment, err := cluster.AttachVolume(t.Context(), &varvev1.AttachVolumeRequest{Name: "data", Node: nodeName})
	require.NoError(t, err)
	return attachment.NbdUri
}

// dialExport waits until the socket exists.
func dialExport(t *testing.T, uri string) (export *nbd.Client) {
	require.Eventually(t, func() bool {
		var err error
		export, err = nbd.Dial(t.Context(), uri)
		return err == nil
	}, testTimeout, pollInterval)
	t.Cleanup(func() { _ = export.Close() })
	return export
}

func writeRandomContent(t *testing.T, export *nbd.Client) []byte {
	content := make([]byte, 64*block.Size)
	_, _ = rand.Read(content)
	require.NoError(t, export.Write(t.Context(), 0, content))
	return content
}

func requireContent(t *testing.T, export *nbd.Client, expected []byte) {
	actual := make([]byte, len(expected))
	require.NoError(t, export.Read(t.Context(), 0, actual))
	require.Equal(t, expected, actual)
}

func waitForStates(t *testing.T, cluster *nodetest.Cluster, expected ...string) *varvev1.ClusterStatus {
	t.Helper()
	return cluster.WaitForStatus(t, func(status *varvev1.ClusterStatus) bool {
		return slices.EqualFunc(status.Nodes, expected, func(node *varvev1.NodeStatus, state string) bool { return node.State == state })
	})
}

func TestRestartWithExtraDiskKeepsAttachmentAndSocketPath(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	uri := attachNewVolume(t, cluster, "a-2")
	content := writeRandomContent(t, dialExport(t, uri))
	socketPath, _, err := nbd.ParseURI(uri)
	require.NoError(t, err)
	socket, err := os.Stat(socketPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), socket.Mode().Perm())

	writer, extraDisk := cluster.Nodes[2], t.TempDir()
	nodetest.StopNodes(t, writer)
	require.NoDirExists(t, filepath.Dir(socketPath))
	writer.Options.ExtraDisks = []string{extraDisk}
	writer.Start()
	requireContent(t, dialExport(t, uri), content)
	require.DirExists(t, filepath.Join(extraDisk, "pool"))

	reported := waitForStates(t, cluster, "up", "up", "up", "up", "up").Nodes[2]
	require.EqualValues(t, 1, reported.AttachedVolumeCount)
	require.Positive(t, reported.CpuSeconds)
	require.Positive(t, reported.ResidentBytes)
	require.Positive(t, reported.ConnectionCount)
}

func TestNodeRefusesUnsafeDirectories(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	require.ErrorContains(t, node.Run(t.Context(), cluster.Nodes[0].Options), "it is in use")
	nodetest.StopNodes(t, cluster.Nodes[0])

	otherJoinPath, sharedDirectory := filepath.Join(t.TempDir(), "join.yaml"), filepath.Join(cluster.Nodes[0].Options.RuntimeDirectory, "shared")
	otherJoin, _, err := config.NewCluster(config.InitOptions{Name: "a", Voters: cluster.Config.Endpoints})
	require.NoError(t, err)
	require.NoError(t, otherJoin.Save(otherJoinPath))
	require.NoError(t, os.Mkdir(sharedDirectory, 0o700))
	require.NoError(t, os.Chmod(sharedDirectory, 0o777))
	for message, change := range map[string]func(*node.Options){
		`belongs to node "a-0"`:      func(options *node.Options) { options.Name = "a-9" },
		"belongs to another cluster": func(options *node.Options) { options.JoinPath = otherJoinPath },
		"writable by other users":    func(options *node.Options) { options.RuntimeDirectory = sharedDirectory },
		"are swapped": func(options *node.Options) {
			options.DataDirectory, options.ExtraDisks = t.TempDir(), []string{options.DataDirectory}
		},
	} {
		options := cluster.Nodes[0].Options
		change(&options)
		require.ErrorContains(t, node.Run(t.Context(), options), message)
	}
}

func TestStatusWithoutQuorumNamesTheAwaitedNode(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	uri := attachNewVolume(t, cluster, "a-0")
	content := writeRandomContent(t, dialExport(t, uri))
	nodetest.StopNodes(t, cluster.Nodes...)
	for _, restarted := range cluster.Nodes[:4] {
		restarted.Start()
	}
	waitForStates(t, cluster, "starting", "starting", "starting", "starting", "down")
	waiting := cluster.WaitForStatus(t, func(status *varvev1.ClusterStatus) bool {
		return len(status.WaitingRecoveries) == 1 && slices.Equal(status.WaitingRecoveries[0].WaitingFor, []string{"a-4"})
	})
	require.False(t, waiting.Healthy)
	require.False(t, waiting.CatalogAvailable)

	_, err := cluster.RemoveNode(t.Context(), &varvev1.RemoveNodeRequest{Node: "a-3", Destroyed: true})
	require.ErrorContains(t, err, "node a-3 is running")
	_, err = cluster.RemoveNode(t.Context(), &varvev1.RemoveNodeRequest{Node: "a-4", Destroyed: true})
	require.NoError(t, err)
	requireContent(t, dialExport(t, uri), content)
	cluster.WaitForStatus(t, func(status *varvev1.ClusterStatus) bool {
		return len(status.Problems) == 1 && strings.Contains(status.Problems[0], "the catalog has 4 running voters")
	})
	cluster.Nodes[4].Start()
	cluster.WaitForStatus(t, (*varvev1.ClusterStatus).GetHealthy)
}

func TestRemoveNodeDrainsAVoterAndStopsIt(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 6)
	content := writeRandomContent(t, dialExport(t, attachNewVolume(t, cluster, "a-1")))
	removeNode := func(name string) error {
		_, err := cluster.RemoveNode(t.Context(), &varvev1.RemoveNodeRequest{Node: name})
		return err
	}
	require.Equal(t, codes.NotFound, status.Code(removeNode("a-9")))
	require.ErrorContains(t, removeNode("a-1"), "attached volumes")
	attachment, err := cluster.AttachVolume(t.Context(), &varvev1.AttachVolumeRequest{Name: "data", Node: "a-5", Force: true})
	require.NoError(t, err)

	require.NoError(t, removeNode("a-1"))
	cluster.Nodes[1].WaitUntilStopped(t)
	waitForStates(t, cluster, "up", "up", "up", "up", "up")
	// The catalog leader copies the voter flag to the node's record after the promotion.
	cluster.WaitForStatus(t, func(current *varvev1.ClusterStatus) bool {
		return len(current.GetNodes()) == 5 && current.Nodes[4].Voter
	})
	requireContent(t, dialExport(t, attachment.NbdUri), content)
	require.ErrorContains(t, removeNode("a-2"), "would leave 4 running nodes")
}

func TestRemovedNodeIdlesUnderASupervisor(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 6)
	removed := cluster.Nodes[5]
	nodetest.StopNodes(t, removed)
	removed.Options.StaysRemoved, removed.Options.MetricsAddress = true, testenv.AllocateAddresses(t, 1)[0]
	removed.Start()
	waitForStates(t, cluster, "up", "up", "up", "up", "up", "up")
	_, err := cluster.RemoveNode(t.Context(), &varvev1.RemoveNodeRequest{Node: "a-5"})
	require.NoError(t, err)
	removed.WaitUntilStopped(t)

	removed.Start()
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + removed.Options.MetricsAddress + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 10*time.Millisecond)
	waitForStates(t, cluster, "up", "up", "up", "up", "up")

	nodetest.StopNodes(t, removed)
	require.NoError(t, os.Remove(filepath.Join(removed.Options.DataDirectory, "removed")))
	removed.Start()
	waitForStates(t, cluster, "up", "up", "up", "up", "up", "up")
}

func TestNodeThatWasStoppedDuringItsDrainStaysRemoved(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 6)
	removed := cluster.Nodes[5]
	nodetest.StopNodes(t, removed)
	_, err := cluster.RemoveNode(t.Context(), &varvev1.RemoveNodeRequest{Node: "a-5"})
	require.NoError(t, err)

	removed.Options.StaysRemoved = true
	removed.Start()
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(removed.Options.DataDirectory, "removed"))
		return err == nil
	}, 2*time.Minute, 10*time.Millisecond)
	removed.WaitUntilStopped(t)
	waitForStates(t, cluster, "up", "up", "up", "up", "up")
}

func TestNodeCredentialIsRotatedAndRevokedWithoutInterruption(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	export := dialExport(t, attachNewVolume(t, cluster, "a-0"))
	writeRandomContent(t, export)
	previous, err := config.LoadJoin(cluster.JoinPath)
	require.NoError(t, err)
	previousConfig, err := previous.Credential.NewClientConfig(pki.ServiceData)
	require.NoError(t, err)
	dialWithPrevious := func() net.Conn {
		conn, err := transport.DialTLS(t.Context(), cluster.Config.Endpoints[3], previousConfig)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
		return conn
	}
	established := dialWithPrevious()

	rotation, err := cluster.Config.RotateJoinFile(cluster.JoinPath, time.Hour)
	require.NoError(t, err)
	revocation := &varvev1.RevokeCredentialRequest{Serial: rotation.PreviousSerial}
	_, err = cluster.RevokeCredential(t.Context(), revocation)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	for _, rotated := range cluster.Nodes {
		rotated.ReloadCredential()
	}
	cluster.WaitForStatus(t, func(status *varvev1.ClusterStatus) bool {
		return strings.Count(strings.Join(status.Warnings, "\n"), "credential expires") == len(cluster.Nodes)
	})
	_, err = cluster.RevokeCredential(t.Context(), revocation)
	require.NoError(t, err)

	_, err = established.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	_, err = dialWithPrevious().Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	requireContent(t, export, writeRandomContent(t, export))
	_, err = cluster.DetachVolume(t.Context(), &varvev1.DetachVolumeRequest{Name: "data"})
	require.NoError(t, err)
	cluster.WaitForStatus(t, (*varvev1.ClusterStatus).GetHealthy)
}
