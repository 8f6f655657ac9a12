package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestDiskCacheSurvivesRestartsAndFollowsTheVolumeUntilItsPurge(t *testing.T) {
	t.Parallel()
	// A node of five lacks two fifths of the blocks. An attach prefetches only half of them into memory.
	const blockCount, minRemoteCount = 8192, 8192 / 4
	cluster, marker := harness.StartCluster(t), harness.GenerateBytes(32)
	content := generateMarkedBlocks(marker, blockCount)
	readMetric := func(node, name string) float64 {
		_, sample, _ := strings.Cut(scrapeMetrics(t, cluster.GetNode(t, node)), "\nvarve_disk_cache_"+name+" ")
		var value float64
		_, err := fmt.Sscan(sample, &value)
		require.NoError(t, err)
		return value
	}
	listCacheFiles := func(node string) []string {
		paths, err := filepath.Glob(filepath.Join(cluster.GetNode(t, node).DataDirectory, "cache", "*"))
		require.NoError(t, err)
		return paths
	}
	// The number of files depends on the free space, and a file may hold only metadata blocks.
	listCacheFilesWithData := func(node string) []string {
		markedPaths := findFilesWithMarker(t, cluster, marker)
		return slices.DeleteFunc(listCacheFiles(node), func(path string) bool { return !slices.Contains(markedPaths, path) })
	}
	waitForFill := func(node string) {
		harness.WaitUntil(t, "the cache of "+node+" is filled", func() bool { return readMetric(node, "bytes") > minRemoteCount*block.Size*9/8 })
		cluster.Run(t, "volume", "detach", "data")
	}
	restartAndRead := func(node string) {
		cluster.StartNode(t, node)
		cluster.WaitUntilHealthy(t)
		cluster.AttachVolume(t, "data", "--node", node).RequireContent(t, 0, content)
	}
	cluster.CreateAndAttachVolume(t, "data", len(content), "--node", "a-3").WriteBytes(t, 0, content)
	cluster.Run(t, "volume", "detach", "data")
	require.Empty(t, listCacheFilesWithData("a-3"), "writes do not fill the cache")

	cluster.AttachVolume(t, "data", "--node", "a-3").RequireContent(t, 0, content)
	cluster.Run(t, "volume", "detach", "data")
	cluster.AttachVolume(t, "data", "--node", "a-3") // One scan fills the heat map, but not the cache.
	waitForFill("a-3")
	cluster.KillNodes(t, "a-3")
	restartAndRead("a-3")
	require.Positive(t, readMetric("a-3", "hits_total"))
	cluster.Run(t, "volume", "detach", "data")

	// The next node gets the blocks without any read.
	cluster.AttachVolume(t, "data", "--node", "a-4")
	waitForFill("a-4")
	cluster.KillNodes(t, "a-4")
	for _, path := range listCacheFiles("a-4") {
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(stored, marker, make([]byte, len(marker))), 0o600))
	}
	restartAndRead("a-4")
	require.Positive(t, readMetric("a-4", "failed_reads_total"))

	require.NotEmpty(t, listCacheFilesWithData("a-3"))
	cluster.Run(t, "volume", "delete", "data", "--force")
	cluster.Run(t, "volume", "purge", "data")
	require.Empty(t, collectGarbage(t, cluster))
	require.Empty(t, findFilesWithMarker(t, cluster, marker))
}
