package faults

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestPromotionsUnderFaults(t *testing.T) {
	t.Parallel()
	clusters, config := startClusterGroup(t, "100Mbit", "a", "b")
	config.Actions = append([]string{"failover", "restore", "resize", "expire", "snapshot"}, verify.StandbyActions...)
	config.Retention, config.SharedContentCount, config.GCInterval = 20*time.Second, 2000, 100*time.Millisecond
	workload := clusters[0].StartWorkload(config)
	expectedKinds := []verify.Kind{verify.KindDrill, verify.KindPromote, verify.KindGC}
	injectedCount := clusters.injectFaults(t, workload, expectedKinds...)
	report := workload.RequirePromises()
	require.Empty(t, listUnexercised(report, expectedKinds...))
	for _, cluster := range clusters {
		cluster.RequireCleanScrub()
	}
	t.Logf("result: %d promotions, %d drills, %d collections, %d faults", report.Requests[verify.KindPromote].SuccessCount,
		report.Requests[verify.KindDrill].SuccessCount, report.Requests[verify.KindGC].SuccessCount, injectedCount)
}

// TestPromotionAfterCatalogRestores restores the standby's catalog under load, and the source's between two runs, which loses no write.
func TestPromotionAfterCatalogRestores(t *testing.T) {
	t.Parallel()
	clusters, config := startClusterGroup(t, "100Mbit", "a", "b")
	source, standby, backupPath := clusters[0], clusters[1], filepath.Join(t.TempDir(), "backup")
	config.VolumeCount, config.KeepVolumes, config.GCInterval = 1, true, 200*time.Millisecond
	runWorkload := func(actions []string, during func(*testbed.Workload)) {
		config.Actions = actions
		workload := source.StartWorkload(config)
		during(workload)
		workload.RequirePromises()
		config.Resume = append(config.Resume, workload.LoadRecords()...)
	}
	waitForSuccess := func(kind verify.Kind) func(*testbed.Workload) {
		return func(workload *testbed.Workload) {
			harness.WaitUntil(t, "a "+string(kind)+" has succeeded", func() bool {
				workload.RequireRunning()
				return workload.CheckRecord().Requests[kind].SuccessCount > 0
			})
		}
	}
	runWorkload([]string{"drill"}, waitForSuccess(verify.KindDrill))
	standby.CLI.Run(t, "cluster", "backup", "--out", backupPath)
	runWorkload([]string{"failover", "restore"}, func(workload *testbed.Workload) {
		waitForSuccess(verify.KindRestore)(workload)
		restoreCatalog(t, standby, backupPath)
	})
	source.CLI.Run(t, "cluster", "backup", "--out", backupPath)
	restoreCatalog(t, source, backupPath)
	runWorkload([]string{"promote"}, waitForSuccess(verify.KindPromote))
	for _, cluster := range clusters {
		cluster.RequireCleanScrub()
	}
}
