package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestWritesOfAClosedClientDoNotReplaceThoseOfItsSuccessor(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t), harness.NewContext(t)
	cluster.CreateVolume(t, "limited", 1<<20, "--max-write-bytes-per-second", "40KiB")
	attachment := cluster.AttachVolume(t, "limited")
	for _, successor := range []*nbd.Client{attachment.Dial(t), nil} { // It connects before or after the close.
		const writeCount = 16
		closed, results := attachment.Dial(t), make(chan error, writeCount)
		for range writeCount {
			closed.StartWrite(0, harness.GenerateBytes(block.Size), func(err error) { results <- err })
		}
		require.NoError(t, <-results)
		require.NoError(t, closed.Close())
		if successor == nil {
			successor = attachment.Dial(t)
		}
		expected := harness.GenerateBytes(block.Size)
		require.NoError(t, successor.Write(ctx, 0, expected))
		for range 3 { // The limit admits any remaining write in between.
			require.NoError(t, successor.Write(ctx, block.Size, expected))
		}
		attachment.RequireContent(t, 0, expected)
	}
}

func TestLargeRequestsOfManyVolumesStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const limitBytes, volumeCount, readerCount = 512 << 20, 10, 3
	cluster := harness.StartClusterWithEnvironment(t, []string{fmt.Sprint("VARVE_MEMORY_LIMIT=", limitBytes)})
	node, ctx, expected := cluster.ListNodes(t)[0], harness.NewContext(t), harness.GenerateBytes(nbd.MaxPayloadSize)
	var attachments []harness.Attachment
	for index := range volumeCount {
		attachments = append(attachments, cluster.CreateAndAttachVolume(t, fmt.Sprint("volume-", index), len(expected), "--node", node.Name))
	}
	var requests errgroup.Group
	for _, attachment := range attachments {
		writer := attachment.Dial(t)
		requests.Go(func() error { return writer.Write(ctx, 0, expected) })
		for range readerCount {
			reader := attachment.Dial(t)
			requests.Go(func() error { return reader.Read(ctx, 0, make([]byte, len(expected)/readerCount)) })
		}
	}
	require.NoError(t, requests.Wait())
	for _, attachment := range attachments {
		attachment.RequireContent(t, 0, expected)
	}
	require.LessOrEqual(t, readPeakResidentBytes(t, node.PID), limitBytes)
}

func readPeakResidentBytes(t *testing.T, processID int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	require.NoError(t, err)
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int
	_, err = fmt.Sscan(field, &kibibytes)
	require.NoError(t, err)
	return kibibytes << 10
}
