package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

func TestWholeZoneCanBeStoppedButNoFurtherNode(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 6)
	nodetest.StopNodes(t, cluster.Nodes...)
	for index, member := range cluster.Nodes {
		member.Options.Zone = fmt.Sprint("rack-", index%3)
		member.Start()
	}
	cluster.WaitForStatus(t, func(status *varvev1.ClusterStatus) bool {
		return status.Healthy && status.PendingPartitionCount == 0 && status.Nodes[5].Zone != ""
	})
	checkStop := func(zone string, nodes ...string) *varvev1.CheckStopResponse {
		response, err := cluster.CheckStop(t.Context(), &varvev1.CheckStopRequest{Zone: zone, Nodes: nodes})
		assert.NoError(t, err)
		return response
	}
	waitUntilZoneCanStop := func() {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Empty(t, checkStop("rack-1").GetReasons())
		}, 2*time.Minute, 50*time.Millisecond)
	}
	waitUntilZoneCanStop()
	require.Equal(t, []string{"a-1", "a-4"}, checkStop("rack-1").Nodes)
	require.False(t, checkStop("rack-1", "a-0").OkToStop)

	nodetest.StopNodes(t, cluster.Nodes[1])
	waitUntilZoneCanStop()
	require.False(t, checkStop("rack-0").OkToStop)
}
