// Package upgrade upgrades clusters of the real binaries of earlier releases, as docs/runbooks/rolling-upgrade.md describes.
package upgrade

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestMain(m *testing.M) { testbed.RunTests(m) }

// fixture is one directory of clusters, with the commands of both releases.
type fixture struct{ previous, current *harness.Cluster }

type nodeStatus struct {
	Name              string `json:"name"`
	State             string `json:"state"`
	MaxClusterVersion int    `json:"max_cluster_version"`
}

type clusterStatus struct {
	Healthy               bool         `json:"healthy"`
	Problems              []string     `json:"problems"`
	Warnings              []string     `json:"warnings"`
	Nodes                 []nodeStatus `json:"nodes"`
	ClusterVersion        int          `json:"cluster_version"`
	PendingPartitionCount int          `json:"pending_partition_count"`
}

// isReadyForNextNode is the condition that the runbook waits for.
func (s clusterStatus) isReadyForNextNode() bool {
	return s.Healthy && !slices.ContainsFunc(s.Nodes, func(node nodeStatus) bool { return node.State != "up" && node.State != "destroyed" })
}

func (s clusterStatus) isSettled() bool {
	return s.isReadyForNextNode() && s.PendingPartitionCount == 0
}

func startPreviousRelease(t *testing.T, upArguments ...string) fixture {
	return startRelease(t, harness.GetPreviousReleaseBinary, upArguments...)
}

func startFirstRelease(t *testing.T, upArguments ...string) fixture {
	return startRelease(t, harness.GetFirstReleaseBinary, upArguments...)
}

func startRelease(t *testing.T, getBinary func(testing.TB) string, upArguments ...string) fixture {
	t.Parallel()
	previous := harness.StartClusterWithCLI(t, harness.CLI{Binary: getBinary(t)}, upArguments...)
	current := *previous
	current.Binary = harness.GetBinary(t)
	return fixture{previous: previous, current: &current}
}

func (f fixture) waitForStatus(t *testing.T, condition func(clusterStatus) bool) (status clusterStatus) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Logf("last status: %+v", status)
		}
	}()
	harness.WaitUntil(t, "the cluster has the expected status", func() bool {
		status = clusterStatus{}
		f.current.RunJSON(t, &status, "cluster", "status")
		return condition(status)
	})
	return status
}

func (f fixture) stopNode(t *testing.T, name string) {
	t.Helper()
	f.current.SignalNodes(t, syscall.SIGTERM, name)
	harness.WaitUntil(t, "node "+name+" has stopped", func() bool { return !f.current.GetNode(t, name).Running })
}

// installRelease restarts one node at a time with the binary of release.
func (f fixture) installRelease(t *testing.T, release *harness.Cluster, names ...string) (status clusterStatus) {
	t.Helper()
	for _, name := range names {
		start := time.Now()
		f.stopNode(t, name)
		release.StartNode(t, name)
		status = f.waitForStatus(t, clusterStatus.isReadyForNextNode)
		t.Logf("result: healthy %s after the stop of node %s", time.Since(start).Round(time.Millisecond), name)
	}
	return status
}

func (f fixture) requireCleanScrub(t *testing.T) {
	t.Helper()
	var report struct {
		CheckedBlockCount int `json:"checked_block_count"`
		LostBlockCount    int `json:"lost_block_count"`
	}
	f.current.RunJSON(t, &report, "cluster", "scrub")
	require.Positive(t, report.CheckedBlockCount)
	require.Zero(t, report.LostBlockCount)
}
