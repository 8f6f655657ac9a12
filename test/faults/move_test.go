package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

// clusterGroup is a set of clusters that are all paired with each other.
type clusterGroup []*testbed.Cluster

// startClusterGroup also returns the configuration of a workload on all clusters.
func startClusterGroup(t *testing.T, wanRate string, names ...string) (clusters clusterGroup, config verify.Config) {
	var targets []verify.Cluster
	for _, name := range names {
		cluster := testbed.StartCluster(t, testbed.Options{Name: name})
		for _, earlier := range clusters {
			earlier.CLI.Run(t, "cluster", "pair", "--peer-config", cluster.CLI.ConfigPath, "--wan-rate", wanRate)
		}
		clusters, targets = append(clusters, cluster), append(targets, cluster.NewWorkloadConfig(cluster.Nodes...).Clusters...)
	}
	config = clusters[0].NewWorkloadConfig()
	config.Clusters, config.Seed = targets, *firstSeed
	return clusters, config
}

// injectFaults alternates between the clusters, and cuts a link after each round, until workload has exercised expectedKinds.
func (clusters clusterGroup) injectFaults(t *testing.T, workload *testbed.Workload, expectedKinds ...verify.Kind) (injectedCount int) {
	var injectors []*testbed.Injector
	for index, cluster := range clusters {
		injectors = append(injectors, cluster.NewInjector(*firstSeed+uint64(index)))
	}
	for round := 0; isWithinMinDuration() || round < len(clusters) || needsMoreFaults(workload, injectedCount, *faultCount, expectedKinds...); round++ {
		index := round % len(clusters)
		injectedCount -= injectors[index].FaultCount
		injectors[index].RunRound()
		injectedCount += injectors[index].FaultCount
		if testbed.HasNamespaces() {
			heal := testbed.PartitionNodes(t, clusters[index].Nodes, clusters[(index+1)%len(clusters)].Nodes)
			time.Sleep(3 * time.Second)
			heal()
		}
		workload.RequireRunning()
	}
	return injectedCount
}

// TestMovesUnderFaults has a slow link, so that volumes are restored, cloned and moved again before they are hydrated.
func TestMovesUnderFaults(t *testing.T) {
	t.Parallel()
	clusters, config := startClusterGroup(t, "10Mbit", selectSize([]string{"a", "b"}, []string{"a", "b", "c"})...)
	config.Actions = verify.ListActions()
	config.Retention, config.SharedContentCount, config.GCInterval = 10*time.Second, 2000, 100*time.Millisecond
	workload := clusters[0].StartWorkload(config)

	expectedKinds := []verify.Kind{verify.KindMove, verify.KindGC}
	injectedCount := clusters.injectFaults(t, workload, expectedKinds...)
	report := workload.RequirePromises()
	require.Empty(t, listUnexercised(report, expectedKinds...))

	for _, cluster := range clusters {
		harness.WaitUntil(t, "every move that was cut over has ended", func() bool {
			moves, err := cluster.Client.ListAllMoves(harness.NewContext(t), &varvev1.ListMovesRequest{})
			require.NoError(t, err)
			return !slices.ContainsFunc(moves, func(move *varvev1.Move) bool { return move.State != "warming" })
		})
		require.Zero(t, cluster.RequireCleanScrub().RemoteBlockCount)
	}
	t.Logf("result: %d moves, %d collections, %d faults",
		report.Requests[verify.KindMove].SuccessCount, report.Requests[verify.KindGC].SuccessCount, injectedCount)
}
