package devices

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// dropTableAndRestore drops a table under load, and restores volumes to the whole second before, which fences the server.
func dropTableAndRestore(t *testing.T, cluster *harness.Cluster, database *postgres, volumes ...string) (time.Time, []commit) {
	load := database.startTransfers()
	time.Sleep(time.Second)
	instant := time.Now().Truncate(time.Second)
	database.runQuery("DROP TABLE pgbench_accounts")
	database.runQuery("CHECKPOINT")
	load.waitForExit(t)
	cluster.Run(t, slices.Concat([]string{"volume", "restore", "--force", "--to", harness.FormatTime(instant)}, volumes)...)
	database.abortServer()
	return instant, database.takeCommits()
}

// releaseFencedDevice unmounts the device of an ended attachment.
func releaseFencedDevice(t *testing.T, f mountedFileSystem) {
	f.unmount(t)
	waitUntilRemoved(t, f.device)
}

func TestPostgresIsRestoredToSecondBeforeDrop(t *testing.T) {
	cluster := startCluster(t)
	f := createExt4(t, cluster, "data", "a-0")
	instant, commits := dropTableAndRestore(t, cluster, newPostgres(t).createDatabase(f.directory, 1), "data")
	releaseFencedDevice(t, f)

	f = mountDevice(t, attachDevice(t, cluster, "data", "a-1"), "rw")
	newPostgres(t).startServer(f.directory).requireStateAt(instant, commits)
}

func TestPostgresDataAndWALAreRestoredTogether(t *testing.T) {
	cluster := startCluster(t)
	data, wal, database := createExt4(t, cluster, "data", "a-0"), createExt4(t, cluster, "wal", "a-1"), newPostgres(t)
	database.grantDirectory(wal.directory)
	database.createDatabase(data.directory, 1, "--waldir", filepath.Join(wal.directory, "wal"))
	instant, commits := dropTableAndRestore(t, cluster, database, "data", "wal")
	releaseFencedDevice(t, data)
	releaseFencedDevice(t, wal)

	successor, _, _ := startPostgresWithWAL(t, attachDevice(t, cluster, "data", "a-2"), attachDevice(t, cluster, "wal", "a-3"))
	successor.requireStateAt(instant, commits)
}

// startPostgresWithWAL mounts the devices of a database whose WAL has a volume of its own.
func startPostgresWithWAL(t *testing.T, dataDevice, walDevice string) (_ *postgres, data, wal mountedFileSystem) {
	data, wal = mountDevice(t, dataDevice, "rw"), mountDevice(t, walDevice, "rw")
	link := filepath.Join(data.directory, "data", "pg_wal")
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(filepath.Join(wal.directory, "wal"), link))
	return newPostgres(t).startServer(data.directory), data, wal
}

func TestPostgresKeepsEveryCommitAfterLossOfTwoNodes(t *testing.T) {
	cluster := startCluster(t)
	stale := createExt4(t, cluster, "data", "a-0")
	database := newPostgres(t).createDatabase(stale.directory, 1)
	load := database.startTransfers()
	cluster.KillNodes(t, "a-0", "a-1")

	f := mountDevice(t, attachDevice(t, cluster, "data", "a-2", "--force"), "rw")
	// The old server is still blocked in I/O. On another machine, its PID would not exist.
	require.NoError(t, os.Remove(filepath.Join(f.directory, "data", "postmaster.pid")))
	successor := newPostgres(t).startServer(f.directory)
	// pgbench completes its log only when the old server's I/O has failed.
	cluster.Run(t, "device", "remove", "--data-dir", cluster.GetNode(t, "a-0").DataDirectory)
	load.waitForExit(t)
	database.abortServer()
	successor.requireStateAt(time.Now(), database.takeCommits())
	releaseFencedDevice(t, stale)
}
