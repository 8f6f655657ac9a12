package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func getFullStatus(t *testing.T, cluster *harness.Cluster) *varvev1.ClusterStatus {
	status := &varvev1.ClusterStatus{}
	require.NoError(t, protojson.Unmarshal([]byte(cluster.Run(t, "cluster", "status", "--json")), status))
	return status
}

func copyToNewDirectory(t *testing.T, sourcePath string) string {
	path := filepath.Join(t.TempDir(), filepath.Base(sourcePath))
	harness.RunProgram(t, "cp", sourcePath, path)
	return path
}

func startCSIController(t *testing.T, cluster *harness.Cluster, configPath, endpoint string) *nodeProcess {
	process := &nodeProcess{Cmd: cluster.NewCommand(t.Context(), t, "csi", "--config", configPath, "--endpoint", endpoint)}
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, process.Start())
	t.Cleanup(process.killAndWait)
	return process
}

func TestClientsNodesAndPeersOutliveTheFiveFirstVoters(t *testing.T) {
	t.Parallel()
	cluster, addresses := harness.StartCluster(t, "--clusters", "a,b"), testenv.AllocateAddresses(t, 6)
	joinPath := filepath.Join(cluster.Directory, "clusters", "a", "join.yaml")
	join, err := config.LoadJoin(joinPath)
	require.NoError(t, err)
	cluster.Run(t, "cluster", "pair", "--peer-config", cluster.ConfigPath, "--gateways", strings.Join(join.Voters, ","))
	activeConfig, unusedConfig, driverConfig := copyToNewDirectory(t, cluster.ConfigPath), copyToNewDirectory(t, cluster.ConfigPath), copyToNewDirectory(t, cluster.ConfigPath)
	socketDirectory, err := os.MkdirTemp("/tmp", "varve-test-sockets-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(socketDirectory)) })
	endpoint := "unix://" + filepath.Join(socketDirectory, "csi.sock")
	driver := startCSIController(t, cluster, driverConfig, endpoint)
	expected := harness.GenerateBytes(1 << 20)
	cluster.CreateAndAttachVolume(t, "db", len(expected)).WriteBytes(t, 0, expected)
	cluster.Run(t, "volume", "detach", "db")

	for index, address := range addresses[:5] {
		startNodeProcess(t, cluster, fmt.Sprint("n", index), fmt.Sprint("n", index), address)
	}
	waitForHealthyNodes(t, cluster, 10)
	const advice = "varve cluster refresh"
	for index := range 5 {
		cluster.Run(t, "node", "remove", fmt.Sprint("a-", index))
		waitForHealthyNodes(t, cluster, 9-index)
		result := cluster.Execute(t, "--config", activeConfig, "cluster", "status")
		require.Zero(t, result.ExitStatus, result.Stderr)
		require.Equal(t, index >= 2, strings.Contains(result.Stderr, advice), "warning about the configuration: %s", result.Stderr)
		require.Equal(t, index >= 2, strings.Contains(result.Stdout, advice), "warning about the join file: %s", result.Stdout)
	}

	driver.killAndWait()
	startCSIController(t, cluster, driverConfig, endpoint)
	connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	_, err = spec.NewControllerClient(connection).ListSnapshots(harness.NewContext(t), &spec.ListSnapshotsRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	require.NoError(t, connection.Close())

	cluster.RequireFailure(t, 1, "--config", unusedConfig, "volume", "list", "--timeout", "1s")
	require.Contains(t, cluster.RequireFailure(t, 1, "cluster", "refresh", filepath.Join(cluster.Directory, "clusters", "b", "join.yaml")), "no credential of cluster")
	cluster.Run(t, "cluster", "refresh", joinPath, unusedConfig)
	require.NotContains(t, cluster.Run(t, "--config", unusedConfig, "cluster", "status"), advice)
	cluster.Run(t, "--config", copyToNewDirectory(t, cluster.ConfigPath), "volume", "list")
	startNodeProcess(t, cluster, "n5", "n5", addresses[5])
	waitForHealthyNodes(t, cluster, 6)

	cluster.Run(t, "volume", "move", "db", "--to", "b")
	cluster.SelectCluster("b").AttachVolume(t, "db").RequireContent(t, 0, expected)
}

func TestClientFollowsAChangeOfEveryAddress(t *testing.T) {
	t.Parallel()
	cluster, addresses := harness.StartCluster(t), testenv.AllocateAddresses(t, 5)
	cluster.CreateVolume(t, "db", 1<<20)
	nodes, processes := cluster.ListNodes(t), make([]*nodeProcess, len(addresses))
	startAtNewAddress := func(index int) {
		directoryName, err := filepath.Rel(cluster.Directory, nodes[index].DataDirectory)
		require.NoError(t, err)
		processes[index] = startNodeProcess(t, cluster, nodes[index].Name, directoryName, addresses[index])
	}
	for index, node := range nodes {
		cluster.KillNodes(t, node.Name)
		startAtNewAddress(index)
		waitForHealthyNodes(t, cluster, 5)
	}
	cluster.ShowVolume(t, "db")

	// A cold start with the refreshed join file, and with one empty disk, finds the same catalog.
	cluster.Run(t, "cluster", "refresh", filepath.Join(cluster.Directory, "clusters", "a", "join.yaml"))
	for _, process := range processes {
		process.killAndWait()
	}
	require.NoError(t, os.RemoveAll(nodes[0].DataDirectory))
	for index := range nodes {
		startAtNewAddress(index)
	}
	waitUntilReady(t, processes)
	waitForHealthyNodes(t, cluster, 5)
	cluster.ShowVolume(t, "db")
}

func TestClientSkipsEndpointsOfAnotherCatalog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--nodes", "6")
	waitForHealthyNodes(t, cluster, 6)
	otherConfig := copyToNewDirectory(t, cluster.ConfigPath)
	voters := cluster.StopAllNodes(t)[:5]
	removeStartMarker(t, cluster)
	for _, voter := range voters {
		require.NoError(t, os.RemoveAll(voter.DataDirectory))
	}
	for _, voter := range voters {
		cluster.StartNode(t, voter.Name)
	}
	cluster.Run(t, "--config", otherConfig, "volume", "list")

	// The first catalog may still exist, because a-5 does not answer.
	require.Contains(t, cluster.RequireFailure(t, 1, "volume", "create", "db", "--size", "1MiB", "--timeout", "5s"), "another catalog")
	require.JSONEq(t, "[]", cluster.Run(t, "--config", otherConfig, "volume", "list", "--json"))

	require.NoError(t, os.RemoveAll(cluster.GetNode(t, "a-5").DataDirectory))
	cluster.StartNode(t, "a-5")
	harness.WaitUntil(t, "the status describes the second catalog", func() bool {
		return strings.Contains(cluster.Execute(t, "cluster", "status").Stdout, "another catalog")
	})

	// Every known endpoint now answers for the second catalog, but the first may have moved or be unmounted.
	for _, command := range [][]string{{"volume", "create", "db", "--size", "1MiB"}, {"volume", "list"}} {
		require.Contains(t, cluster.RequireFailure(t, 1, append(command, "--timeout", "3s")...), "another catalog")
	}
	require.JSONEq(t, "[]", cluster.Run(t, "--config", otherConfig, "volume", "list", "--json"))
	status := cluster.GetStatus(t)
	require.False(t, status.Healthy)
	cachePaths, err := filepath.Glob(filepath.Join(filepath.Dir(cluster.ConfigPath), ".varve-endpoints-*"))
	require.NoError(t, err)
	require.Len(t, cachePaths, 1)
	require.Contains(t, status.Problems[0], "delete "+cachePaths[0])
	require.NoError(t, os.Remove(cachePaths[0]))
	cluster.CreateVolume(t, "db", 1<<20)
}

func TestNodeRefusesARequestForAnotherCatalog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	configuration, err := config.LoadClient(cluster.ConfigPath)
	require.NoError(t, err)
	api, err := client.New(configuration.Clusters[0])
	require.NoError(t, err)
	defer func() { require.NoError(t, api.Close()) }()
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), varvev1.CatalogKey, "another"), harness.Timeout)
	defer cancel()
	api.OnRetry = func(cause error) {
		if strings.Contains(cause.Error(), "another catalog") {
			cancel()
		}
	}
	_, err = api.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "db", SizeBytes: 1 << 20})
	require.ErrorIs(t, ctx.Err(), context.Canceled, "the request has returned %v", err)
	require.JSONEq(t, "[]", cluster.Run(t, "volume", "list", "--json"))
}

func TestOneCommandEndsAllWaitsAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	cluster, expected := harness.StartCluster(t, "--nodes", "6"), harness.GenerateBytes(64<<10)
	waitForHealthyNodes(t, cluster, 6)
	writers := []string{"a-0", "a-4", "a-5"}
	var attachments []harness.Attachment
	for _, name := range writers {
		attachments = append(attachments, cluster.CreateAndAttachVolume(t, name, 1<<20, "--node", name))
	}
	time.Sleep(2 * time.Second) // Nodes save their membership at most once a second.
	for _, attachment := range attachments {
		attachment.WriteBytes(t, 0, expected)
	}
	cluster.KillNodes(t, "a-0", "a-1", "a-2", "a-3", "a-4", "a-5")
	for _, name := range []string{"a-0", "a-1", "a-2"} {
		cluster.StartNode(t, name)
	}
	harness.WaitUntil(t, "the status advises against a release", func() bool {
		status := getFullStatus(t, cluster)
		require.Empty(t, status.ReleaseCommand)
		return strings.Contains(strings.Join(status.Problems, "\n"), "3 nodes are missing")
	})
	cluster.StartNode(t, "a-3")
	const command = "varve node remove a-4 a-5 --destroyed"
	harness.WaitUntil(t, "the status prints "+command, func() bool { return strings.Contains(cluster.Run(t, "cluster", "status"), command) })
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "remove", "a-4", "a-3", "--destroyed"), "is running")
	require.False(t, getFullStatus(t, cluster).CatalogAvailable)

	cluster.Run(t, strings.Fields(command)[1:]...)
	for _, name := range writers {
		cluster.AttachVolume(t, name, "--node", "a-1", "--force").RequireContent(t, 0, expected)
	}
	cluster.StartNode(t, "a-4")
	cluster.StartNode(t, "a-5")
	waitForHealthyNodes(t, cluster, 6)
	cluster.Run(t, "cluster", "scrub")
}

func TestMaintenancePostponesReplacementUntilABlockIsAtRisk(t *testing.T) {
	t.Parallel()
	cluster, expected := harness.StartCluster(t), harness.GenerateBytes(1<<20)
	attachment := cluster.CreateAndAttachVolume(t, "db", len(expected), "--node", "a-0")
	attachment.WriteBytes(t, 0, expected)
	cluster.Run(t, "snapshot", "create", "db", "published")
	cluster.RequireFailure(t, 1, "node", "maintenance", "a-3", "a-9")
	cluster.RequireFailure(t, 1, "node", "maintenance", "a-3", "--duration", "7d")
	cluster.Run(t, "node", "maintenance", "a-2", "a-4", "--duration", "1h")
	cluster.Run(t, "node", "maintenance", "a-2", "--duration", "0s")
	placementVersion := getFullStatus(t, cluster).PlacementVersion

	cluster.KillNodes(t, "a-4")
	time.Sleep(placement.ComputeDownTimeout(0) + 7*time.Second)
	status := getFullStatus(t, cluster)
	require.Equal(t, placementVersion, status.PlacementVersion)
	require.False(t, status.Healthy)
	require.Equal(t, 4, slices.IndexFunc(status.Nodes, func(node *varvev1.NodeStatus) bool { return node.MaintenanceEndTime != nil }))
	require.Regexp(t, "a-4 is in maintenance until .* postpones", cluster.Run(t, "cluster", "status"))

	// a-3 returns before its own down timeout, so only the replacement of a-4 restores three copies.
	cluster.KillNodes(t, "a-3")
	harness.WaitUntil(t, "a-4 is replaced", func() bool { return getFullStatus(t, cluster).PlacementVersion > placementVersion })
	cluster.StartNode(t, "a-3")
	harness.WaitUntil(t, "all blocks have three copies", func() bool {
		status := getFullStatus(t, cluster)
		return status.PlacementVersion > placementVersion && status.DegradedPartitionCount == 0
	})
	attachment.RequireContent(t, 0, expected)
}
