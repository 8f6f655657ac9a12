package voter

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func (c *testCluster) stageRestore(backup catalog.Backup, indexes ...int) {
	content, err := catalog.EncodeBackup(backup)
	require.NoError(c.t, err)
	for _, index := range indexes {
		_, err := StageRestore(c.settings[index].Directory, content, clock.FromTime(time.Now()))
		require.NoError(c.t, err)
	}
}

func TestRestoreReplacesCatalogOnceAllVotersHaveStagedIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 4, 0)
	original := c.createVolume("in-backup")
	backup, err := c.catalog.CreateBackup(c.ctx, clock.FromTime(time.Now()))
	require.NoError(t, err)
	later := c.createVolume("after-backup")
	c.stopObserver()
	c.killNodes(c.listIndexes()...)
	c.clearDisks(0)

	c.stageRestore(backup, 0, 1)
	c.startNodes(0, 1, 2)
	c.startObserver()
	c.waitUntilBlockedBy(0, 1)
	c.killNodes(2)
	c.stageRestore(backup, 2)
	c.startNodes(2)
	c.waitUntilUp(0, 1, 2)
	require.False(t, c.getNode(3).Up, "liveness records must not be restored")

	c.requireVolumes("in-backup")
	restored, err := c.catalog.GetVolumeByName(c.ctx, "in-backup")
	require.NoError(t, err)
	require.Equal(t, original.ID, restored.ID)
	require.Greater(t, restored.Revision, later.Revision)

	c.createVolume("after-restore")
	c.killNodes(0, 1, 2)
	c.startNodes(c.listIndexes()...)
	c.waitUntilUp(c.listIndexes()...)
	c.requireVolumes("in-backup", "after-restore")
}

func TestSalvageRecoversFromLossOfQuorum(t *testing.T) {
	checkSalvage(t, func(c *testCluster, survivor int) {
		c.signalNodes(syscall.SIGTERM, survivor)
		require.Zero(t, c.waitForExit(survivor))
	})
}

func TestSalvageOfCrashedVoterIncludesItsLog(t *testing.T) {
	checkSalvage(t, func(c *testCluster, survivor int) { c.killNodes(survivor) })
}

func checkSalvage(t *testing.T, stopSurvivor func(c *testCluster, survivor int)) {
	t.Parallel()
	c := startCluster(t, 3, 3, 0)
	c.createVolume("kept")
	require.NoError(t, c.catalog.RemoveVolume(c.ctx, c.createVolume("removed")))
	survivor := c.findLeader()
	lost := c.listIndexes(survivor)
	c.killNodes(lost...)
	c.clearDisks(lost...)
	c.startNodes(lost...)
	c.waitUntilBlockedBy(lost...)

	c.stopObserver()
	c.killNodes(lost...)
	stopSurvivor(c, survivor)
	_, err := SalvageReplica(c.settings[lost[0]].Directory, 1, false)
	require.ErrorIs(t, err, os.ErrNotExist)
	backup, err := SalvageReplica(c.settings[survivor].Directory, 1, false)
	require.NoError(t, err)
	c.stageRestore(backup, c.listIndexes()...)
	c.startNodes(c.listIndexes()...)
	c.startObserver()
	c.requireVolumes("kept")
}

func TestSalvageReadsAnUninstalledSnapshotAndRefusesADamagedLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, 0)
	directory := c.settings[0].Directory
	replica, olderPath := filepath.Join(directory, replicaDirectoryName), filepath.Join(directory, "older")
	databasePath := datadir.ToBackendFileName(replica)
	c.killNodes(0)
	require.NoError(t, vfs.Copy(vfs.Default, databasePath, olderPath))
	c.createVolume("in-snapshot")
	c.startNodes(0)
	c.waitUntilUp(0)
	c.killNodes(0)

	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(replica))
	require.NoError(t, err)
	receivedName := fmt.Sprintf("%016x.snap.db", snapshots[len(snapshots)-1].GetIndex())
	require.NoError(t, os.Rename(databasePath, filepath.Join(datadir.ToSnapDir(replica), receivedName)))
	require.NoError(t, os.Rename(olderPath, databasePath))
	backup, err := SalvageReplica(directory, 1, false)
	require.NoError(t, err)
	require.EqualValues(t, 1, backup.CountVolumes())

	require.NoError(t, os.RemoveAll(datadir.ToWALDir(replica)))
	_, err = SalvageReplica(directory, 1, false)
	require.ErrorIs(t, err, errDamagedLog)
	backup, err = SalvageReplica(directory, 1, true)
	require.NoError(t, err)
	require.Zero(t, backup.CountVolumes())
}

func TestStageRestoreRefusesInvalidFileWithoutChanges(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "catalog")
	_, err := StageRestore(directory, []byte("format_version: 1\nclusters: []\n"), 1)
	require.ErrorIs(t, err, catalog.ErrCorrupt)
	require.NoDirExists(t, directory)
}

func TestNodesThatAreStagedAfterTheCreationJoinTheRestoredCatalog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 4, time.Hour)
	c.createVolume("in-backup")
	backup, err := c.catalog.CreateBackup(c.ctx, clock.FromTime(time.Now()))
	require.NoError(t, err)
	c.stopObserver()
	c.killNodes(c.listIndexes()...)
	c.stageRestore(backup, c.listIndexes()...) // Node 3 gets the latest time.
	c.startNodes(c.listIndexes()...)
	c.startObserver()
	c.waitUntilUp(c.listIndexes()...)
	c.createVolume("after-restore")

	c.killNodes(0)
	c.stageRestore(backup, 0)
	c.startNodes(0)
	c.waitUntilFollowing(0)
	c.requireVolumes("in-backup", "after-restore")
}

func TestSeedDigestDiffersIfReleasesRestoreDifferentEntries(t *testing.T) {
	t.Parallel()
	content, digests := []byte("backup"), map[string]bool{}
	digests[fmt.Sprintf("v2:%x", sha256.Sum256(content))] = true // Release 0.2.0 stages this.
	for _, entries := range [][]catalog.Entry{nil, {{Key: "key", Value: []byte{1}}}, {{Key: "key", Value: []byte{2}}}} {
		digest, err := computeDigest(content, catalog.Backup{Entries: entries})
		require.NoError(t, err)
		require.NotContains(t, digests, digest)
		require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(content)), getContentHash(digest))
		require.Greater(t, digest, "v3", "planCreation expects the greatest digest of the newest release")
		digests[digest] = true
	}
}

func TestUpgradedVotersRestoreABackupThatRelease020HasStaged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, 0)
	c.createVolume("in-backup")
	backup, err := c.catalog.CreateBackup(c.ctx, clock.FromTime(time.Now()))
	require.NoError(t, err)
	c.stopObserver()
	c.killNodes(c.listIndexes()...)
	c.stageRestore(backup, c.listIndexes()...)
	var state storedState
	statePath := filepath.Join(c.settings[0].Directory, stateFileName)
	require.NoError(t, catalog.LoadCacheFile(statePath, &state, slog.Default()))
	state.SeedDigest = "v2:" + getContentHash(state.SeedDigest)
	require.NoError(t, catalog.SaveCacheFile(statePath, state))
	c.startNodes(c.listIndexes()...)
	c.startObserver()
	c.waitUntilUp(c.listIndexes()...)
	c.requireVolumes("in-backup")
}

func TestRestoreNamesAVoterThatCannotUseItsStagedBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, time.Hour)
	c.createVolume("in-backup")
	backup, err := c.catalog.CreateBackup(c.ctx, 1)
	require.NoError(t, err)
	c.stopObserver()
	c.killNodes(0)
	c.clearDisks(1)
	c.stageRestore(backup, 0)
	require.NoError(t, os.Truncate(filepath.Join(c.settings[0].Directory, seedFileName), 1))
	c.startNodes(0)
	c.startObserver()
	c.waitUntil("the status has the next step", func() bool {
		message := c.service.GetStatus(c.ctx).Message
		return strings.Contains(message, "n-0 cannot start") && strings.Contains(message, "run `varve cluster restore`")
	})
	c.killNodes(0)
	c.stageRestore(backup, 0)
	c.startNodes(0)
	c.requireVolumes("in-backup")
}
