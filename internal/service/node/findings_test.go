package node_test

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

func waitForFinding(t *testing.T, cluster *nodetest.Cluster, expected string) *varvev1.ClusterStatus {
	return cluster.WaitForStatus(t, func(status *varvev1.ClusterStatus) bool {
		return strings.Contains(strings.Join(slices.Concat(status.Problems, status.Warnings), "\n"), expected)
	})
}

// forwardSmallTransfers discards what a client sends after its first 48 KiB, and keeps the connection open.
func forwardSmallTransfers(client net.Conn, serverAddress string) {
	defer func() { _ = client.Close() }()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer func() { _ = server.Close() }()
	go func() {
		_, _ = io.Copy(client, server)
		_ = client.Close()
	}()
	_, _ = io.CopyN(server, client, 48<<10)
	_, _ = io.Copy(io.Discard, client)
}

func TestStatusNamesIdleNodeThatLosesLargeMessages(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 6)
	lossy, serverAddress := cluster.Nodes[5], testenv.AllocateAddresses(t, 1)[0]
	nodetest.StopNodes(t, lossy)
	proxy, err := net.Listen("tcp", lossy.Options.AdvertiseAddress)
	require.NoError(t, err)
	defer func() { require.NoError(t, proxy.Close()) }()
	go func() {
		for client, err := proxy.Accept(); err == nil; client, err = proxy.Accept() {
			go forwardSmallTransfers(client, serverAddress)
		}
	}()
	lossy.Options.ListenAddress = serverAddress
	lossy.Start()
	require.False(t, waitForFinding(t, cluster, "small messages reach node a-5, but large ones are lost").Healthy)
}

func TestStatusNamesZoneWithThreeVoters(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	nodetest.StopNodes(t, cluster.Nodes...)
	for index, zone := range []string{"rack1", "rack1", "rack1", "rack2", "rack3"} {
		cluster.Nodes[index].Options.Zone = zone
		cluster.Nodes[index].Start()
	}
	waitForFinding(t, cluster, "3 voters are in zone rack1")
}

func TestStatusNamesUnmountedExtraDisk(t *testing.T) {
	t.Parallel()
	extraDisk := t.TempDir()
	err := unix.Mount("tmpfs", extraDisk, "tmpfs", 0, "")
	if errors.Is(err, unix.EPERM) {
		testenv.ReportMissing(t, "permission to mount")
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Unmount(extraDisk, unix.MNT_DETACH) }) // For a failure before the unmount below.
	cluster := nodetest.StartCluster(t, 5)
	restarted := cluster.Nodes[4]
	nodetest.StopNodes(t, restarted)
	restarted.Options.ExtraDisks = []string{extraDisk}
	restarted.Start()
	cluster.WaitForStatus(t, func(status *varvev1.ClusterStatus) bool { return status.Nodes[4].State == "up" })

	nodetest.StopNodes(t, restarted)
	require.NoError(t, unix.Unmount(extraDisk, unix.MNT_DETACH))
	restarted.Start()
	waitForFinding(t, cluster, extraDisk+" is not mounted")
	entries, err := os.ReadDir(extraDisk)
	require.NoError(t, err)
	require.Empty(t, entries)

	_, err = cluster.CreateVolume(t.Context(), &varvev1.CreateVolumeRequest{Name: "secrets", SizeBytes: 1 << 20})
	require.NoError(t, err)
	_, err = cluster.DeleteVolume(t.Context(), &varvev1.DeleteVolumeRequest{Name: "secrets"})
	require.NoError(t, err)
	_, err = cluster.PurgeVolume(t.Context(), &varvev1.PurgeVolumeRequest{Name: "secrets"})
	require.NoError(t, err)
	collection, err := cluster.CollectGarbage(t.Context(), &varvev1.CollectGarbageRequest{})
	require.NoError(t, err)
	require.True(t, containsFinding(collection.Warnings, extraDisk+" is not mounted"), collection.Warnings)
}

func TestStatusNamesABlockedLogReader(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	nodetest.StopNodes(t, cluster.Nodes[4])
	cluster.Nodes[4].Options.IsLogBlocked = func() bool { return true }
	cluster.Nodes[4].Start()
	waitForFinding(t, cluster, "the reader of its standard error")
}
