package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestLockDelaysDeletedSnapshotsAndBackupsButNotRetention(t *testing.T) {
	const unlockDelay = 24 * time.Hour
	f := newFixture(t, volumetest.Options{})
	require.ErrorIs(t, getError(f.manager.LockCluster(f.ctx, unlockDelay)), volume.ErrLockUnsupported)
	require.NoError(t, getError(f.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster3))))
	require.NoError(t, getError(f.manager.LockCluster(f.ctx, unlockDelay)))
	_, instant := f.createOverwrittenDisk("data")
	require.NoError(t, getError(f.manager.CreateSnapshot(f.ctx, "data", "csi-old", instant)))
	_, _, err := f.manager.CreateBackup(f.ctx, false)
	require.NoError(t, err)
	releaseBackups := func() int {
		count, _, err := f.manager.ReleaseBackups(f.ctx, f.readInstant().Time.Add(100*unlockDelay))
		require.NoError(t, err)
		return count
	}
	countSnapshots := func() int {
		snapshots, err := f.manager.ListSnapshots(f.ctx, "data")
		require.NoError(t, err)
		return len(snapshots)
	}

	f.expireHistory(2 * unlockDelay)
	require.Greater(t, f.getRecord("data").EarliestTime, instant.Time)
	require.NoError(t, f.manager.SoftDeleteSnapshot(f.ctx, "data", "csi-old"))
	require.Zero(t, releaseBackups(), "the delay starts at the request, however old the backup is")
	_, _, err = f.manager.CreateBackup(f.ctx, false)
	require.NoError(t, err)
	f.expireHistory(unlockDelay * 3 / 4)
	require.Equal(t, []int{1, 0}, []int{countSnapshots(), releaseBackups()})
	f.expireHistory(unlockDelay / 2)
	require.Equal(t, []int{0, 1}, []int{countSnapshots(), releaseBackups()}, "the first request does not cover the second backup")
	require.NoError(t, getError(f.manager.LockCluster(f.ctx, unlockDelay)))
	f.expireHistory(2 * unlockDelay)
	require.Zero(t, releaseBackups(), "a new lock cancels the pending releases")
	require.ErrorIs(t, getError(f.manager.SetRetention(f.ctx, "data", time.Minute, true)), volume.ErrLocked, "a lock does not end by itself")

	first, err := f.manager.UnlockCluster(f.ctx)
	require.NoError(t, err)
	f.expireHistory(unlockDelay / 2)
	repeated, err := f.manager.UnlockCluster(f.ctx)
	require.NoError(t, err)
	require.Equal(t, first, repeated)
	require.ErrorIs(t, getError(f.manager.LockCluster(f.ctx, time.Hour)), volume.ErrLocked)
	require.NoError(t, getError(f.manager.LockCluster(f.ctx, unlockDelay)))
	f.expireHistory(unlockDelay)
	require.ErrorIs(t, f.manager.CheckUnlocked(f.ctx, "test"), volume.ErrLocked, "a new lock cancels the unlock")
}
