package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestGroupSnapshotHasOneInstantAndViewsAreListed(t *testing.T) {
	t.Parallel()
	cluster, workloads := harness.StartCluster(t), map[string]*harness.Workload{}
	cluster.CreateVolume(t, "other", 1<<20, "--label", "env=prod-test")
	for index, name := range []string{"data", "index", "wal"} {
		cluster.CreateVolume(t, name, harness.WorkloadSize, "--label", "env=prod")
		workloads[name] = harness.StartWorkload(t, cluster.AttachVolume(t, name), uint64(index))
		workloads[name].WaitForWrites(t, 20)
	}
	var created, repeated []struct {
		Volume string
		Time   time.Time
	}
	command := []string{"snapshot", "create", "--selector", "env=prod", "nightly"}
	cluster.RunJSON(t, &created, command...)
	require.Len(t, created, len(workloads))

	// The command was interrupted before its last volume, and the group has grown since.
	cluster.Run(t, "snapshot", "delete", "wal", "nightly")
	cluster.CreateVolume(t, "added", 1<<20, "--label", "env=prod")
	require.Contains(t, cluster.RequireFailure(t, 1, append(command, "--at", "0s ago")...), "choose another name")
	cluster.RunJSON(t, &repeated, command...)
	require.Equal(t, created, repeated)
	for _, snapshot := range created {
		require.Equal(t, created[0].Time, snapshot.Time)
		require.NoError(t, workloads[snapshot.Volume].Stop(t))
		workloads[snapshot.Volume].RequirePrefix(t, cluster.AttachVolume(t, snapshot.Volume, "--at", "nightly", "--node", "a-2"), snapshot.Time)
	}

	type view struct {
		Volume, Node string
		Time         time.Time `json:"view_time"`
	}
	var views []view
	cluster.Run(t, "volume", "detach", "index", "--views")
	cluster.RunJSON(t, &views, "volume", "views")
	require.Equal(t, []view{{"data", "a-2", created[0].Time}, {"wal", "a-2", created[0].Time}}, views)
	require.NotContains(t, cluster.Run(t, "volume", "views", "data"), "wal")
}
