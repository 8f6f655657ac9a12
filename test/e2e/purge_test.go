package e2e

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// generateMarkedBlocks returns incompressible blocks that each contain marker.
func generateMarkedBlocks(marker []byte, blockCount int) []byte {
	content := harness.GenerateBytes(blockCount * block.Size)
	for data := range slices.Chunk(content, block.Size) {
		copy(data[100:], marker)
	}
	return content
}

// findFilesWithMarker searches the data directories and the process logs of all nodes.
func findFilesWithMarker(t *testing.T, cluster *harness.Cluster, marker []byte) (paths []string) {
	require.NoError(t, filepath.WalkDir(filepath.Join(cluster.Directory, "nodes"), func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		if bytes.Contains(content, marker) {
			paths = append(paths, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return paths
}

// startMixedWrites sends logged and direct writes until stop is called, which returns the volume's content.
func startMixedWrites(t *testing.T, attachment harness.Attachment, content []byte) (stop func() []byte) {
	const directWriteSize, directWritePeriod = 2 << 20, 100
	client := attachment.Dial(t)
	var isStopped atomic.Bool
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for index := 0; err == nil && !isStopped.Load(); index++ {
			data := harness.GenerateBytes(block.Size)
			if index%directWritePeriod < 2 {
				data = harness.GenerateBytes(directWriteSize)
			}
			copy(content, data)
			err = client.Write(t.Context(), 0, data)
			time.Sleep(5 * time.Millisecond)
		}
		return err
	})
	return func() []byte {
		isStopped.Store(true)
		require.NoError(t, writer.Wait())
		return content
	}
}

func TestPurgedDataLeavesEveryFileOfABusyCluster(t *testing.T) {
	t.Parallel()
	const size = 8 << 20
	cluster, marker := harness.StartCluster(t), harness.GenerateBytes(32)
	secret, kept := generateMarkedBlocks(marker, 16), harness.GenerateBytes(size)
	cluster.CreateAndAttachVolume(t, "secret", size).WriteBytes(t, 0, secret)
	hash := mapOffset(t, cluster, "secret", 0)
	neighbor := cluster.CreateAndAttachVolume(t, "neighbor", size)
	neighbor.WriteBytes(t, 0, kept)
	for _, node := range allNodes {
		cluster.AttachVolume(t, "secret", "--at", "0s ago", "--node", node).RequireContent(t, 0, secret)
	}
	cluster.Run(t, "snapshot", "create", "secret", "nightly")
	cluster.Run(t, "volume", "clone", "secret", "child")
	cluster.Run(t, "volume", "clone", "child", "grandchild")
	cluster.Run(t, "cluster", "backup", "--out", filepath.Join(t.TempDir(), "catalog.backup"))
	stopWrites := startMixedWrites(t, neighbor, kept)

	purgeVolume := func(name string) string {
		cluster.Run(t, "volume", "delete", name, "--force")
		return cluster.Run(t, "volume", "purge", name)
	}
	require.Regexp(t, `(?s)backup 2.*release-backups.*clone child:.*clone grandchild:.*snapshot nightly:`, purgeVolume("secret"))
	purgeVolume("child")
	purgeVolume("grandchild")
	cluster.Run(t, "snapshot", "delete", "secret", "nightly")
	cluster.Run(t, "cluster", "gc")
	require.Equal(t, secret[:block.Size], []byte(cluster.Run(t, "block", "get", hash)), "the backup retains the block")

	cluster.Run(t, "cluster", "release-backups")
	require.Empty(t, collectGarbage(t, cluster))
	require.Empty(t, findFilesWithMarker(t, cluster, marker))
	for _, node := range allNodes {
		require.Contains(t, cluster.RequireFailure(t, 1, "block", "get", hash, "--node", node), "has no block")
	}
	neighbor.RequireContent(t, 0, stopWrites())
}

func TestNodeThatMissedAPurgeErasesItsFilesLater(t *testing.T) {
	t.Parallel()
	cluster, marker := harness.StartCluster(t), harness.GenerateBytes(32)
	cluster.CreateAndAttachVolume(t, "secret", 1<<20, "--node", "a-3").WriteBytes(t, 0, generateMarkedBlocks(marker, 64))
	cluster.AttachVolume(t, "secret", "--at", "0s ago", "--node", "a-3")
	cluster.KillNodes(t, "a-3")
	cluster.Run(t, "volume", "delete", "secret", "--force")
	cluster.Run(t, "volume", "purge", "secret")
	require.Contains(t, collectGarbage(t, cluster), "node a-3 may keep purged data in its files; run `varve cluster gc --cluster a` again when it takes part")
	require.NotEmpty(t, findFilesWithMarker(t, cluster, marker))

	cluster.StartNode(t, "a-3")
	cluster.WaitUntilHealthy(t)
	require.Empty(t, collectGarbage(t, cluster))
	require.Empty(t, findFilesWithMarker(t, cluster, marker))
}

func collectGarbage(t *testing.T, cluster *harness.Cluster) (warnings []string) {
	var result struct {
		Warnings []string `json:"warnings"`
	}
	cluster.RunJSON(t, &result, "cluster", "gc")
	return result.Warnings
}
