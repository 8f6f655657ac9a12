package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestVolumeWorksAfterManySnapshotsAndRestores(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{})
	snapshotCount, restoreCount := selectSize(260, 10_000), selectSize(10, 300)
	volume := fillVolume(t, cluster, "database", snapshotCount*block.Size)
	logAccessTimes(t, volume, "without snapshots")

	// Snapshot i has the blocks up to i from updated, and the others from original.
	original, updated := volume.content, harness.GenerateBytes(len(volume.content))
	connection := cluster.CLI.AttachVolume(t, volume.name).Dial(t)
	var snapshots errgroup.Group
	snapshots.SetLimit(16)
	for index := range snapshotCount {
		ctx := harness.NewContext(t)
		require.NoError(t, connection.Write(ctx, block.Offset(index*block.Size), updated[index*block.Size:][:block.Size]))
		at := &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: timestamppb.Now()}}
		snapshots.Go(func() error {
			_, err := cluster.Client.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: volume.name, Name: fmt.Sprintf("s%d", index), At: at})
			return err
		})
	}
	require.NoError(t, snapshots.Wait())
	// Each restore keeps one write on top of the previous restore, and discards another.
	volume.content = slices.Clone(updated)
	for index := range restoreCount {
		attachment, kept := cluster.CLI.AttachVolume(t, volume.name), harness.GenerateBytes(block.Size)
		copy(volume.content[index*block.Size:], kept)
		attachment.WriteBytes(t, block.Offset(index*block.Size), kept)
		instant := time.Now()
		attachment.WriteBytes(t, 0, harness.GenerateBytes(block.Size))
		cluster.CLI.Run(t, "volume", "restore", volume.name, "--force", "--to", harness.FormatTime(instant))
	}
	logAccessTimes(t, volume, fmt.Sprintf("with %d snapshots and %d restores", snapshotCount, restoreCount))

	cluster.CLI.Run(t, "cluster", "gc")
	lossTime := time.Now()
	volume.requireContentAfterLossOf(t, cluster.Nodes[:2]...)
	t.Logf("result: repair of two nodes and a scrub took %s", time.Since(lossTime))
	for _, index := range []int{0, snapshotCount / 2, snapshotCount - 1} {
		cluster.CLI.Run(t, "volume", "restore", volume.name, "--force", "--to", fmt.Sprintf("s%d", index))
		volume.content = slices.Concat(updated[:(index+1)*block.Size], original[(index+1)*block.Size:])
		volume.requireContent(t, cluster.Nodes[1])
	}
}

// logAccessTimes attaches a detached volume to a node that has just started, and reads single blocks.
func logAccessTimes(t *testing.T, volume filledVolume, label string) {
	const readCount = 200
	cluster, node := volume.cluster, volume.cluster.Nodes[4]
	cluster.StopNodes(node)
	cluster.StartNodes(node)
	cluster.WaitUntilHealthy()
	startTime := time.Now()
	connection := cluster.CLI.AttachVolume(t, volume.name, "--node", node.Name).Dial(t)
	attachedAt := time.Now()
	buffer := make([]byte, block.Size)
	for index := range readCount {
		offset := index * 7919 * block.Size % len(volume.content)
		require.NoError(t, connection.Read(harness.NewContext(t), block.Offset(offset), buffer))
		require.Equal(t, volume.content[offset:][:block.Size], buffer)
	}
	t.Logf("result: %s: attach %s, mean read %s", label, attachedAt.Sub(startTime), time.Since(attachedAt)/readCount)
	cluster.CLI.Run(t, "volume", "detach", volume.name)
}
