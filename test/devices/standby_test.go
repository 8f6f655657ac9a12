package devices

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestPostgresRecoversInTheStandbyAfterTheLossOfItsCluster(t *testing.T) {
	source := startCluster(t, "--clusters", "a,b", "--wan-rtt", "30ms")
	standby := source.SelectCluster("b")
	data, wal, database := createExt4(t, source, "data", "a-0"), createExt4(t, source, "wal", "a-1"), newPostgres(t)
	database.grantDirectory(wal.directory)
	database.createDatabase(data.directory, 1, "--waldir", filepath.Join(wal.directory, "wal"))
	load := database.startTransfers()
	earlier := time.Now()
	source.Run(t, "standby", "create", "data", "wal", "--to", "b", "--wait")
	database.waitForTransfers()

	nodes := source.ListNodes(t)[:5]
	source.KillNodes(t, "a-0", "a-1", "a-2", "a-3", "a-4")
	for _, node := range nodes {
		source.Run(t, "device", "remove", "--data-dir", node.DataDirectory) // pgbench completes its log only when the server's I/O has failed.
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	load.waitForExit(t)
	database.abortServer()
	releaseFencedDevice(t, data)
	releaseFencedDevice(t, wal)
	commits := database.takeCommits()

	var promotion struct {
		Instant time.Time `json:"promoted_to"`
	}
	standby.RunJSON(t, &promotion, "standby", "promote", "data", "wal", "--accept-loss", "--source-is-stopped")
	require.True(t, promotion.Instant.After(earlier))
	standby.Run(t, "cluster", "gc")
	requireRecovery := func(instant time.Time) {
		successor, data, wal := startPostgresWithWAL(t, attachDevice(t, standby, "data", "b-0"), attachDevice(t, standby, "wal", "b-1"))
		successor.requireStateAt(instant, commits)
		successor.abortServer()
		data.unmountAndCheck(t)
		wal.unmountAndCheck(t)
	}
	requireRecovery(promotion.Instant)
	standby.Run(t, "volume", "restore", "data", "wal", "--force", "--to", harness.FormatTime(earlier))
	requireRecovery(earlier)
}
