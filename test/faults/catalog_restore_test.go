package faults

import (
	"context"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
	"github.com/varve-storage/varve/test/paired"
)

// TestCatalogRestoresDuringMoves writes nothing between the restores, so each volume must end with one
// owner and all its content. Each node that a restore kills counts as a fault.
func TestCatalogRestoresDuringMoves(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*firstSeed, 0))
	pair := paired.Clusters{Names: []string{"a", "b"}, Clients: make([]*client.Client, 2), RetryUntilSuccess: func(operation string, attempt func(context.Context) error) {
		ctx := harness.NewContext(t)
		require.NoError(t, retry.UntilSuccess(ctx, func() error { return attempt(ctx) }), operation)
	}}
	var clusters [2]*testbed.Cluster
	for index, name := range pair.Names {
		clusters[index] = testbed.StartCluster(t, testbed.Options{Name: name})
		pair.Clients[index] = clusters[index].Client
	}
	clusters[0].CLI.Run(t, "cluster", "pair", "--peer-config", clusters[1].CLI.ConfigPath, "--wan-rate", "50Mbit")

	config := clusters[0].NewWorkloadConfig(clusters[0].Nodes...)
	config.Seed, config.Actions, config.KeepVolumes = *firstSeed, []string{"failover", "restore"}, true
	workload := clusters[0].StartWorkload(config)
	workload.WaitForWrites(300)
	workload.RequirePromises()
	initialOwners := pair.FindOwners(nil)
	require.GreaterOrEqual(t, len(initialOwners), config.VolumeCount)

	var movers sync.WaitGroup
	var moveCount atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer movers.Wait()
	defer cancel()
	for _, name := range slices.Sorted(maps.Keys(initialOwners)) {
		seed := random.Uint64()
		movers.Go(func() { pair.MoveUntilCanceled(ctx, name, seed, func(string) { moveCount.Add(1) }) })
	}
	waitForRandomPoint := func() {
		previousCount := moveCount.Load()
		harness.WaitUntil(t, "another volume has moved", func() bool { return moveCount.Load() > previousCount })
		time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
	}
	restoreCount := 0
	for ; isWithinMinDuration() || restoreCount*len(clusters[0].Nodes) < *faultCount; restoreCount++ {
		cluster, backupPath := clusters[random.IntN(len(clusters))], filepath.Join(t.TempDir(), "backup")
		waitForRandomPoint()
		cluster.CLI.Run(t, "cluster", "backup", "--out", backupPath)
		waitForRandomPoint()
		restoreCatalog(t, cluster, backupPath)
	}
	cancel()
	movers.Wait()

	pair.ReturnVolumes(initialOwners)
	require.Equal(t, initialOwners, pair.FindOwners(initialOwners), "no renamed copy may remain")
	for _, cluster := range clusters {
		cluster.RequireCleanScrub()
	}
	config.KeepVolumes, config.Resume = false, workload.LoadRecords()
	clusters[0].StartWorkload(config).RequirePromises()
	t.Logf("result: %d restores, %d moves", restoreCount, moveCount.Load())
}

func restoreCatalog(t *testing.T, cluster *testbed.Cluster, backupPath string) {
	cluster.KillNodes(cluster.Nodes...)
	for _, voter := range cluster.ListVoters() {
		cluster.CLI.Run(t, "cluster", "restore", backupPath, "--data-dir", voter.DataDirectory, "--no-peers")
	}
	cluster.StartNodes(cluster.Nodes...)
	cluster.WaitUntilHealthy()
}
