package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

// runCampaign divides totalCount among parallel clusters. Four consecutive seeds cover two node counts in both data modes.
func runCampaign(
	t *testing.T, nodeCounts [2]int, totalCount int, run func(t *testing.T, cluster *testbed.Cluster, config verify.Config, count int), nodeArguments ...string,
) {
	for index := range *clusterCount {
		seed := *firstSeed + uint64(index)
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			options := testbed.Options{NodeCount: nodeCounts[seed%2], NodeArguments: nodeArguments}
			if testbed.HasNamespaces() {
				options.DataMode = []testbed.DataMode{testbed.DataJournal, testbed.DataOrdered}[seed/2%2]
			}
			cluster := testbed.StartCluster(t, options)
			config := cluster.NewWorkloadConfig(cluster.Nodes...)
			config.Seed, config.Actions = seed, verify.ListActions()
			run(t, cluster, config, (totalCount+*clusterCount-1) / *clusterCount)
		})
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	runCampaign(t, [2]int{7, 5}, *faultCount, func(t *testing.T, cluster *testbed.Cluster, config verify.Config, faultCount int) {
		config.GCInterval = 10 * time.Second
		runRandomFaults(t, cluster, cluster.NewInjector(config.Seed), config, faultCount)
	})
}

// TestPacedPutsUnderRandomFaults has enough nodes for puts to wait over a second for shared messages.
func TestPacedPutsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	if !*isFullSize {
		t.Skip("needs -full-size")
	}
	runCampaign(t, [2]int{20, 18}, *faultCount, func(t *testing.T, cluster *testbed.Cluster, config verify.Config, faultCount int) {
		config.GCInterval = 2 * time.Minute // Each collection can suspend the pacing for a minute.
		runRandomFaults(t, cluster, cluster.NewInjector(config.Seed), config, faultCount)
	})
}

func TestOperatorMistakes(t *testing.T) {
	t.Parallel()
	runCampaign(t, [2]int{5, 7}, *faultCount, func(t *testing.T, cluster *testbed.Cluster, config verify.Config, faultCount int) {
		config.Retention, config.GCInterval = 30*time.Second, time.Second
		config.AttemptTimeout = 50 * time.Millisecond // This interrupts most commands several times.
		injector := cluster.NewInjector(config.Seed)
		injector.AddMistakes()
		runRandomFaults(t, cluster, injector, config, faultCount)
	})
}

func TestRestartsDuringColdStartAtSwappedAddresses(t *testing.T) {
	t.Parallel()
	runCampaign(t, [2]int{5, 5}, *coldStartCount, func(t *testing.T, cluster *testbed.Cluster, config verify.Config, roundCount int) {
		injector := cluster.NewInjector(config.Seed)
		for range roundCount {
			injector.RunColdStartRound()
		}
		t.Logf("result: %d rounds", roundCount)
	}, "--log-preallocation", "4MiB")
}

func TestLostDisksWhileAMovedVoterIsReplaced(t *testing.T) {
	t.Parallel()
	runCampaign(t, [2]int{5, 5}, *coldStartCount, func(t *testing.T, cluster *testbed.Cluster, config verify.Config, roundCount int) {
		config.Retention, config.GCInterval = 30*time.Second, 10*time.Second
		workload, injector := cluster.StartWorkload(config), cluster.NewInjector(config.Seed)
		for range roundCount {
			injector.RunMovedVoterRound()
			workload.RequireRunning()
		}
		workload.RequirePromises()
		t.Logf("result: %d rounds", roundCount)
	})
}

func runRandomFaults(t *testing.T, cluster *testbed.Cluster, injector *testbed.Injector, config verify.Config, faultCount int) {
	workload := cluster.StartWorkload(config)
	// A busy writer without failovers has long log tails, and must outlast every fault.
	config.Actions, config.VolumeCount, config.RequestRate, config.GCInterval = nil, 1, 500, 0
	busyWorkload := cluster.StartWorkload(config)
	for isWithinMinDuration() || needsMoreFaults(workload, injector.FaultCount, faultCount) {
		injector.RunRound()
		workload.RequireRunning()
	}
	busyWorkload.RequirePromises()
	report := workload.RequirePromises()
	cluster.RequireCleanScrub()
	require.Empty(t, listUnexercised(report))
	t.Logf("result: %d faults: %v", injector.FaultCount, injector.CountsByName)
}

// needsMoreFaults extends a campaign whose workload, on a slow machine, has not exercised everything within minFaultCount faults.
func needsMoreFaults(workload *testbed.Workload, injectedCount, minFaultCount int, kinds ...verify.Kind) bool {
	const maxExtraFaultCount = 40
	return injectedCount < minFaultCount || injectedCount < minFaultCount+maxExtraFaultCount && len(listUnexercised(workload.CheckRecord(), kinds...)) > 0
}

// listUnexercised returns the promises without a check, and the elements of kinds without a successful request.
func listUnexercised(report *verify.Report, kinds ...verify.Kind) (names []string) {
	for promise, result := range report.Promises {
		if result.CheckCount == 0 {
			names = append(names, string(promise))
		}
	}
	for _, kind := range kinds {
		if report.Requests[kind].SuccessCount == 0 {
			names = append(names, string(kind))
		}
	}
	return names
}

func TestNodeReplacementUnderFaults(t *testing.T) {
	t.Parallel()
	runCampaign(t, [2]int{8, 6}, *replacementCount, func(t *testing.T, cluster *testbed.Cluster, config verify.Config, minRoundCount int) {
		config.Retention, config.GCInterval = 20*time.Second, time.Second
		workload, injector := cluster.StartWorkload(config), cluster.NewInjector(config.Seed)
		injector.ReplacesNodes = true
		roundCount := 0
		for ; isWithinMinDuration() || roundCount < minRoundCount; roundCount++ {
			injector.RunRound()
			workload.RequireRunning()
		}
		workload.RequirePromises()
		t.Logf("result: %d replacements, %d faults", roundCount, injector.FaultCount)
	})
}

func TestGarbageCollectionUnderFaults(t *testing.T) {
	t.Parallel()
	runCampaign(t, [2]int{7, 5}, *gcCycleCount, func(t *testing.T, cluster *testbed.Cluster, config verify.Config, cycleCount int) {
		// About half of these contents are garbage at any time, so writes keep reviving blocks that a collection is about to delete.
		config.Retention, config.SharedContentCount, config.GCInterval = 5*time.Second, 2000, time.Millisecond
		workload, injector := cluster.StartWorkload(config), cluster.NewInjector(config.Seed)
		for isWithinMinDuration() || workload.CheckRecord().Requests[verify.KindGC].SuccessCount < cycleCount || injector.FaultCount == 0 {
			injector.RunRound()
			workload.RequireRunning()
		}
		usedBytes := cluster.WaitUntilHealthy().PhysicalBytes
		retainedCount := cluster.RequireCleanScrub().CheckedBlockCount
		require.Positive(t, retainedCount)
		report := workload.RequirePromises()

		// The workload has deleted its volumes, so every block expires.
		status := collectGarbageUntil(t, cluster, func(status *varvev1.ClusterStatus) bool {
			return status.UniqueBytes == 0 && cluster.MeasurePackBytes() <= int64(4096*len(cluster.Nodes))
		})
		t.Logf("result: %d collections, %d faults, %d blocks in the last scrub; pool files shrank from %d to %d bytes",
			report.Requests[verify.KindGC].SuccessCount, injector.FaultCount, retainedCount, usedBytes, status.PhysicalBytes)
	})
}

func TestDirectWritesUnderRandomFaultsAndGarbageCollection(t *testing.T) {
	t.Parallel()
	runCampaign(t, [2]int{7, 5}, *faultCount, func(t *testing.T, cluster *testbed.Cluster, config verify.Config, faultCount int) {
		config.Retention, config.GCInterval = 5*time.Second, time.Millisecond
		workload, injector := cluster.StartWorkload(config), cluster.NewInjector(config.Seed)
		config.Actions, config.VolumeCount, config.RequestRate, config.GCInterval, config.SharedContentCount = nil, 1, 500, 0, 2000
		busyWorkload := cluster.StartWorkload(config)
		for isWithinMinDuration() || injector.FaultCount < faultCount {
			injector.RunRound()
			workload.RequireRunning()
		}
		cluster.WaitUntilHealthy()
		readDirectBytes := func() (total float64) {
			for _, node := range cluster.Nodes {
				total += cluster.ReadMetric(node, "varve_volume_direct_bytes_total")
			}
			return total
		}
		directBytes := readDirectBytes()
		harness.WaitUntil(t, "writes are direct after the faults", func() bool { return readDirectBytes() > directBytes })
		cluster.RequireCleanScrub()
		busyWorkload.RequirePromises()
		report := workload.RequirePromises()
		collectGarbageUntil(t, cluster, func(status *varvev1.ClusterStatus) bool { return status.UniqueBytes == 0 })
		t.Logf("result: %d collections, %d faults, %.0f direct bytes since the last restarts",
			report.Requests[verify.KindGC].SuccessCount, injector.FaultCount, directBytes)
	}, "--direct-write-threshold", "12Ki")
}

func collectGarbageUntil(t *testing.T, cluster *testbed.Cluster, condition func(*varvev1.ClusterStatus) bool) *varvev1.ClusterStatus {
	t.Helper()
	return cluster.WaitForStatus("garbage collection has returned the space", func(status *varvev1.ClusterStatus) bool {
		if status.Healthy && condition(status) {
			return true
		}
		_, err := cluster.Client.CollectGarbage(harness.NewContext(t), &varvev1.CollectGarbageRequest{})
		require.NoError(t, err)
		return false
	})
}
