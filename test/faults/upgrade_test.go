package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestUpgradeUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{NodeCount: 6, Binary: harness.GetPreviousReleaseBinary(t)})
	config := cluster.NewWorkloadConfig(cluster.Nodes...)
	config.Seed, config.Actions = *firstSeed, verify.ListActions()
	config.Retention, config.GCInterval = 30*time.Second, time.Second
	workload, injector := cluster.StartWorkload(config), cluster.NewInjector(config.Seed)
	upgradeNodes := func(nodes []*testbed.Node) {
		for _, node := range nodes {
			cluster.StopNodes(node)
			node.Binary = harness.GetBinary(t)
			cluster.StartNodes(node)
			cluster.WaitUntilHealthy()
		}
	}

	earlyCount := 1 + int(config.Seed+1)%(len(cluster.Nodes)-1)
	upgradeNodes(cluster.Nodes[:earlyCount])
	for isWithinMinDuration() || injector.FaultCount < *faultCount/2 {
		injector.RunRound()
		workload.RequireRunning()
	}
	upgradeNodes(cluster.Nodes[earlyCount:])
	cluster.WaitForStatus("the cluster version has risen", func(status *varvev1.ClusterStatus) bool {
		return status.ClusterVersion == uint64(version.MaxCluster)
	})
	for minFaultCount := injector.FaultCount + 1; needsMoreFaults(workload, injector.FaultCount, minFaultCount); {
		injector.RunRound() // An older disk may now be one that the previous release wrote.
		workload.RequireRunning()
	}
	require.Empty(t, listUnexercised(workload.RequirePromises()))
	t.Logf("result: %d faults: %v", injector.FaultCount, injector.CountsByName)
}
