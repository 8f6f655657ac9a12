package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const (
	// tailWriteBytes is about the mean of `varve bench`.
	tailWriteBytes = 2 * block.Size
	// tailQueueDepth makes all writes commits. A stream gets no long tail.
	tailQueueDepth = 8
)

// visitTail calls visit with every stride-th write of a tail that exceeds its node's memory for tails.
// At full size, it is the longest tail with which a new node does not yet slow a volume's writes.
func visitTail(t *testing.T, stride int, visit func(offset block.Offset, content []byte) error) {
	tailBytes := selectSize(80<<20, 896<<20)
	visitGeneratedData(t, tailBytes/tailWriteBytes, stride, tailWriteBytes, tailQueueDepth, func(index int, content []byte) error {
		return visit(block.Offset(index*tailWriteBytes), content)
	})
}

func requireTail(t *testing.T, attachment harness.Attachment, stride int) {
	visitTail(t, stride, newContentCheck(t, attachment))
}

func TestLongTailReachesTheNextWriter(t *testing.T) {
	t.Parallel()
	for _, name := range selectSize([]string{"two-kills"}, []string{"two-kills", "forced-attach", "detach", "snapshot", "restore", "move"}) {
		t.Run(name, func(t *testing.T) { checkLongTail(t, name) })
	}
}

func checkLongTail(t *testing.T, scenario string) {
	pausePath := filepath.Join(t.TempDir(), string(defect.PointDestage))
	source := testbed.StartCluster(t, testbed.Options{
		Name: "a", Binary: harness.GetDefectsBinary(t), Environment: []string{"VARVE_PAUSE_DIRECTORY=" + filepath.Dir(pausePath)},
		NodeArguments: []string{"--memory-limit", selectSize("256Mi", "1Gi")},
	})
	target := source
	if scenario == "move" {
		target = testbed.StartCluster(t, testbed.Options{Name: "b"})
		source.CLI.Run(t, "cluster", "pair", "--peer-config", target.CLI.ConfigPath)
	}
	require.NoError(t, os.WriteFile(pausePath, nil, 0o600))
	connection := source.CLI.CreateAndAttachVolume(t, "data", 1<<30, "--node", "a-4").Dial(t)
	visitTail(t, 1, func(offset block.Offset, content []byte) error { return connection.Write(t.Context(), offset, content) })
	require.Positive(t, source.ReadMetric(source.Nodes[4], "varve_volume_evicted_bytes_total"))

	start := time.Now()
	if scenario == "two-kills" {
		source.KillNodes(source.Nodes[3:]...)
	}
	require.NoError(t, os.Remove(pausePath))
	switch scenario {
	case "detach":
		source.CLI.Run(t, "volume", "detach", "data")
	case "snapshot":
		source.CLI.Run(t, "snapshot", "create", "data", "first")
	case "restore":
		source.CLI.Run(t, "volume", "restore", "data", "--force", "--to", harness.FormatTime(start))
	case "move":
		source.CLI.Run(t, "volume", "move", "data", "--to", "b", "--warm", "0s")
	}
	attachment, added := target.CLI.AttachVolume(t, "data", "--node", target.Nodes[2].Name, "--force"), harness.GenerateBytes(block.Size)
	attachment.WriteBytes(t, 0, added)
	requireTail(t, attachment, 10007)
	t.Logf("result: the next writer had served a write and reads of the tail %s after the command", time.Since(start))
	target.CLI.Run(t, "snapshot", "create", "data", "second")
	t.Logf("result: the tail was published %s after the command", time.Since(start))
	requireTail(t, attachment, 1)
	attachment.RequireContent(t, 0, added)
}

// A deep queue is a stream, whose tail is limited to memory and is written in large batches or directly.
func TestTailOfADeepQueueReachesTheNextWriter(t *testing.T) {
	t.Parallel()
	const tailBytes, queueDepth = 8 << 20, 32
	visitWrites := func(visit func(offset block.Offset, content []byte) error) {
		visitGeneratedData(t, tailBytes/tailWriteBytes, 1, tailWriteBytes, queueDepth, func(index int, content []byte) error {
			return visit(block.Offset(index*tailWriteBytes), content)
		})
	}
	pausePath := filepath.Join(t.TempDir(), string(defect.PointDestage))
	cluster := testbed.StartCluster(t, testbed.Options{
		Binary: harness.GetDefectsBinary(t), Environment: []string{"VARVE_PAUSE_DIRECTORY=" + filepath.Dir(pausePath)},
	})
	require.NoError(t, os.WriteFile(pausePath, nil, 0o600))
	ctx, connection := harness.NewContext(t), cluster.CLI.CreateAndAttachVolume(t, "data", 1<<30, "--node", "a-4").Dial(t)
	visitWrites(func(offset block.Offset, content []byte) error { return connection.Write(ctx, offset, content) })
	cluster.KillNodes(cluster.Nodes[3:]...)
	require.NoError(t, os.Remove(pausePath))

	attachment := cluster.CLI.AttachVolume(t, "data", "--node", "a-2", "--force")
	visitWrites(newContentCheck(t, attachment))
	cluster.CLI.Run(t, "snapshot", "create", "data", "published")
	visitWrites(newContentCheck(t, attachment))
}
