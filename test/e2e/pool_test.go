package e2e

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func mapOffset(t *testing.T, cluster *harness.Cluster, name string, offset int, flags ...string) string {
	t.Helper()
	var result struct {
		Hash string `json:"hash"`
	}
	cluster.RunJSON(t, &result, append([]string{"volume", "map", name, "--offset", strconv.Itoa(offset)}, flags...)...)
	return result.Hash
}

func formatHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func TestSecondCopyAddsNoDataBlocks(t *testing.T) {
	t.Parallel()
	const blockCount = 8192
	const size = blockCount * block.Size
	cluster := harness.StartCluster(t)
	content := harness.GenerateBytes(size)
	writeCopy := func(name, node string) harness.Status {
		cluster.CreateAndAttachVolume(t, name, size, "--node", node).WriteBytes(t, 0, content)
		cluster.Run(t, "volume", "detach", name)
		return cluster.WaitUntilHealthy(t)
	}
	first, second := writeCopy("first", "a-0"), writeCopy("second", "a-3")
	require.GreaterOrEqual(t, first.UniqueBytes, uint64(size))
	require.GreaterOrEqual(t, first.PhysicalBytes, uint64(3*size))
	require.EqualValues(t, 2*size, second.LogicalBytes)

	// The pool also stores the time index: one timeline entry and one checkpoint entry per block.
	const maxIndexBytes = 100 * blockCount
	require.LessOrEqual(t, second.UniqueBytes, first.UniqueBytes+maxIndexBytes)

	// A put to a slow owner also goes to a spare. Only a collection frees the spare's space after the handoff.
	cluster.Run(t, "cluster", "gc")
	require.LessOrEqual(t, cluster.GetStatus(t).PhysicalBytes, uint64(1.25*3*size))

	for index, node := range allNodes {
		offset := index * (blockCount - 1) / (len(allNodes) - 1) * block.Size
		expected := content[offset:][:block.Size]
		require.Equal(t, formatHash(expected), mapOffset(t, cluster, "first", offset))
		require.Equal(t, formatHash(expected), mapOffset(t, cluster, "second", offset+block.Size-1))
		require.Equal(t, expected, []byte(cluster.Run(t, "block", "get", formatHash(expected), "--node", node)))
	}
}
