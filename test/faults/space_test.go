package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestFullPoolRefusesWritesAndKeepsHistory(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{NodeArguments: []string{"--capacity", selectSize("64MiB", "512MiB")}})
	cli := cluster.CLI
	kept := fillVolume(t, cluster, "kept", 4<<20)
	obsolete := fillVolume(t, cluster, "obsolete", selectSize(32<<20, 256<<20), "--retention", "5s")
	beforeOverwrite := time.Now()
	overwritten := harness.GenerateBytes(len(kept.content))
	keptAttachment := cli.AttachVolume(t, kept.name)
	keptAttachment.WriteBytes(t, 0, overwritten)

	filler := cli.CreateAndAttachVolume(t, "filler", 4<<30)
	connection := filler.Dial(t)
	var acknowledged []byte
	for {
		chunk := harness.GenerateBytes(1 << 20)
		if err := connection.Write(harness.NewContext(t), block.Offset(len(acknowledged)), chunk); err != nil {
			require.ErrorIs(t, err, nbd.ErrNoSpace)
			t.Logf("result: after %d MiB: %v", len(acknowledged)>>20, err)
			break
		}
		acknowledged = append(acknowledged, chunk...)
	}
	waitForFinding(cluster, "full")
	filler.RequireContent(t, 0, acknowledged)
	keptAttachment.RequireContent(t, 0, overwritten)
	cli.Run(t, "volume", "restore", kept.name, "--force", "--to", harness.FormatTime(beforeOverwrite))
	kept.requireContent(t, cluster.Nodes[0])

	cli.Run(t, "volume", "delete", "obsolete")
	// On each node, two packs also have blocks of other volumes. A compaction leaves a pack of which less than a third is garbage.
	maxKeptBytes := uint64(len(cluster.Nodes)) * 2 * selectSize[uint64](2<<20, 8<<20) / 3
	var freedBytes, deletedCopyCount uint64
	harness.WaitUntil(t, "the space of the deleted volume is free", func() bool {
		result, err := cluster.Client.CollectGarbage(harness.NewContext(t), &varvev1.CollectGarbageRequest{})
		require.NoError(t, err)
		freedBytes, deletedCopyCount = freedBytes+result.FreedBytes, deletedCopyCount+result.DeletedCopyCount
		status, err := cluster.Client.GetStatus(harness.NewContext(t), &varvev1.GetStatusRequest{})
		require.NoError(t, err)
		keptBytes := min(status.GarbageBytes, maxKeptBytes)
		return min(freedBytes+keptBytes, deletedCopyCount*block.Size) >= 3*uint64(len(obsolete.content))
	})

	for range 3 {
		node := cluster.AddNode()
		node.Arguments = []string{"--capacity", "8GiB"}
		cluster.StartNodes(node)
	}
	cluster.WaitUntilHealthy()
	harness.WaitUntil(t, "writes are accepted again", func() bool {
		return connection.Write(harness.NewContext(t), block.Offset(len(acknowledged)), harness.GenerateBytes(1<<20)) == nil
	})
	cli.Run(t, "volume", "detach", "filler")
	cli.AttachVolume(t, "filler").RequireContent(t, 0, acknowledged)
	cluster.RequireCleanScrub()
}

func TestSpaceReturnsAfterRetention(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{})
	sizeBytes := selectSize(16<<20, 256<<20)
	replicatedBytes := 3 * uint64(sizeBytes)
	for _, name := range []string{"deleted", "trimmed", "overwritten"} {
		fillVolume(t, cluster, name, sizeBytes, "--retention", "5s")
	}
	fillVolume(t, cluster, "retained", sizeBytes)
	cluster.CLI.Run(t, "volume", "delete", "deleted")
	for _, name := range []string{"trimmed", "retained"} {
		require.NoError(t, cluster.CLI.AttachVolume(t, name).Dial(t).Trim(harness.NewContext(t), 0, uint64(sizeBytes)))
	}
	overwritten, content := cluster.CLI.AttachVolume(t, "overwritten"), harness.GenerateBytes(sizeBytes)
	overwritten.WriteBytes(t, 0, content)

	// Of the five images, one is live and one is history. Writes expire one by one, so the
	// physical size can reach its bound while a part of a third image is still retained.
	status := collectGarbageUntil(t, cluster, func(status *varvev1.ClusterStatus) bool {
		return status.PhysicalBytes < 2*replicatedBytes*5/4 && status.HistoryBytes < replicatedBytes*11/10
	})
	require.InEpsilon(t, replicatedBytes, status.LiveBytes, 0.1)
	require.InEpsilon(t, replicatedBytes, status.HistoryBytes, 0.1)
	require.Less(t, status.GarbageBytes, replicatedBytes/4)
	require.InEpsilon(t, 2*replicatedBytes, cluster.MeasurePackBytes(), 0.25)
	t.Logf("result: pool files are %.3f times three copies of the retained data", float64(status.PhysicalBytes)/float64(2*replicatedBytes))
	overwritten.RequireContent(t, 0, content)
	cluster.RequireCleanScrub()
}
