package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// stallingConn blocks its reads from when isStalled is set until ctx ends.
type stallingConn struct {
	net.Conn
	ctx       context.Context
	isStalled atomic.Bool
}

func (c *stallingConn) Read(buffer []byte) (int, error) {
	if c.isStalled.Load() {
		<-c.ctx.Done()
		return 0, net.ErrClosed
	}
	return c.Conn.Read(buffer)
}

func startStalledRead(t *testing.T, attachment harness.Attachment, buffer []byte) {
	socketPath, exportName, err := nbd.ParseURI(attachment.URI)
	require.NoError(t, err)
	socket, err := net.Dial("unix", socketPath)
	require.NoError(t, err)
	connection := &stallingConn{Conn: socket, ctx: t.Context()}
	client, err := nbd.NewClient(t.Context(), connection, exportName)
	require.NoError(t, err)
	connection.isStalled.Store(true)
	client.StartRead(0, buffer, func(error) {})
}

// The test takes minutes. VARVE_TEST_CGROUP is a cgroup v2 directory whose children have the memory controller.
func TestLargeLoadsStayWithinAKernelMemoryCap(t *testing.T) {
	parent := os.Getenv("VARVE_TEST_CGROUP")
	if parent == "" {
		t.Skip("VARVE_TEST_CGROUP is not set")
	}
	const capBytes, volumeCount, readVolumeCount, readerCount = 1536 << 20, 300, 30, 640
	cluster, expected := harness.StartCluster(t), harness.GenerateBytes(nbd.MaxPayloadSize)
	writeControl := func(group, name string, value int) {
		require.NoError(t, os.MkdirAll(filepath.Join(parent, group), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(parent, group, name), fmt.Append(nil, value), 0o600))
	}
	nodes := cluster.StopAllNodes(t)
	for _, node := range nodes {
		writeControl(node.Name, "memory.max", capBytes)
		writeControl(node.Name, "cgroup.procs", os.Getpid())
		cluster.StartNode(t, node.Name)
	}
	writeControl("client", "cgroup.procs", os.Getpid())
	cluster.WaitUntilHealthy(t)
	requireNoKill := func(load string) {
		for _, node := range cluster.ListNodes(t) {
			events := harness.RunProgram(t, "cat", filepath.Join(parent, node.Name, "memory.events"))
			require.Contains(t, events, "oom_kill 0\n")
			t.Logf("%s: node %s has a peak of %d MiB resident, and events %q", load, node.Name, readPeakResidentBytes(t, node.PID)>>20, events)
		}
	}
	var attachments []harness.Attachment
	writeVolumes := func(count int) {
		for index := len(attachments); index < count; index++ {
			attachments = append(attachments, cluster.CreateAndAttachVolume(t, fmt.Sprint("volume-", index), len(expected), "--node", nodes[0].Name))
		}
		var writes errgroup.Group
		for _, attachment := range attachments {
			writer := attachment.Dial(t)
			writes.Go(func() error { return writer.Write(t.Context(), 0, expected) })
		}
		require.NoError(t, writes.Wait())
		requireNoKill(fmt.Sprint(count, " writes"))
	}

	writeVolumes(readVolumeCount)
	t.Run("stalled readers", func(t *testing.T) {
		buffer := make([]byte, len(expected))
		for index := range readerCount {
			startStalledRead(t, attachments[1+index%(readVolumeCount-1)], buffer)
		}
		attachments[0].RequireContent(t, 0, expected)
	})
	requireNoKill("stalled readers")
	writeVolumes(volumeCount)
	attachments[volumeCount-1].RequireContent(t, 0, expected)
}
