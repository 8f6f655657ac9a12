package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestVolumeWithoutALimitNeverWaitsForOne(t *testing.T) {
	t.Parallel()
	const connectionCount, writeCount, writeBytes = 16, 8, 1 << 20
	cluster := testbed.StartCluster(t, testbed.Options{})
	writerNode := cluster.Nodes[0]
	attachment := cluster.CLI.CreateAndAttachVolume(t, "bulk", connectionCount*writeCount*writeBytes, "--node", writerNode.Name)
	var writers errgroup.Group
	for connectionIndex := range connectionCount {
		connection := attachment.Dial(t)
		for index := range writeCount {
			offset, content := block.Offset((connectionIndex*writeCount+index)*writeBytes), harness.GenerateBytes(writeBytes)
			writers.Go(func() error { return connection.Write(harness.NewContext(t), offset, content) })
		}
	}
	require.NoError(t, writers.Wait())
	require.Zero(t, cluster.ReadMetric(writerNode, `varve_volume_admission_wait_seconds_total{reason="write_limit"}`))
}
