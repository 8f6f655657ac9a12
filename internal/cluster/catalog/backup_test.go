package catalog_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
)

func listPinnedRoots(t *testing.T, c *catalog.Catalog) map[catalog.PinPurpose][]block.Hash {
	listed, err := c.ListRoots(t.Context())
	require.NoError(t, err)
	roots := map[catalog.PinPurpose][]block.Hash{}
	for _, pin := range listed.Pins {
		if !pin.Root.IsZero() {
			roots[pin.Purpose] = append(roots[pin.Purpose], pin.Root)
		}
	}
	return roots
}

func restoreBackup(t *testing.T, backup catalog.Backup, now time.Time) *catalog.Catalog {
	content, err := catalog.EncodeBackup(backup)
	require.NoError(t, err)
	backup, err = catalog.DecodeBackup(content)
	require.NoError(t, err)
	restored, store := catalogtest.NewWithStore(t)
	require.NoError(t, store.RestoreBackup(backup, clock.FromTime(now)))
	return restored
}

func newCatalogAtVersion(t *testing.T, clusterVersion version.Cluster) (*catalog.Catalog, *catalogtest.Store) {
	c, store := catalogtest.NewWithStore(t)
	_, err := c.Transact(t.Context(), catalog.RaiseClusterVersion(clusterVersion))
	require.NoError(t, err)
	return c, store
}

func TestBackupPinsItsRootsUntilReleased(t *testing.T) {
	c := catalogtest.New(t)
	ctx := t.Context()
	volume := createVolume(t, c, catalog.Volume{Name: "v", Root: block.Hash{1}})
	_, err := c.CreateBackup(ctx, 100)
	require.NoError(t, err)
	_, err = c.UpdateVolume(ctx, volume, setRoot(block.Hash{2}),
		catalog.AddSnapshot(catalog.Snapshot{Volume: volume.ID, Name: "s", Root: block.Hash{3}}),
		catalog.AddPin(catalog.Pin{ID: 1, Purpose: catalog.PinMove, Root: block.Hash{4}}),
		catalog.AddPin(catalog.Pin{ID: 2, Purpose: catalog.PinClone, Root: block.Hash{5}, Owner: catalog.Member{Node: "n", Boot: 1}}))
	require.NoError(t, err)
	backup, err := c.CreateBackup(ctx, 200)
	require.NoError(t, err)
	require.Equal(t, 1, backup.CountVolumes())
	require.ElementsMatch(t, []block.Hash{{1}, {2}, {3}, {4}}, listPinnedRoots(t, c)[catalog.PinBackup])

	releasedCount, err := c.ReleaseBackups(ctx, 200)
	require.NoError(t, err)
	require.Equal(t, 1, releasedCount)
	require.ElementsMatch(t, []block.Hash{{2}, {3}, {4}}, listPinnedRoots(t, c)[catalog.PinBackup])

	// A restored pin whose root the backup did not protect would stop every GC cycle.
	restored := listPinnedRoots(t, restoreBackup(t, backup, time.Now()))
	require.ElementsMatch(t, []block.Hash{{2}, {3}, {4}}, restored[catalog.PinBackup])
	require.Equal(t, []block.Hash{{4}}, restored[catalog.PinMove])
	require.Len(t, restored, 2)
}

func TestRestoreDetachesVolumesAndAdvancesCounters(t *testing.T) {
	c, ctx := catalogtest.New(t), t.Context()
	original := createVolume(t, c, catalog.Volume{
		Name: "v", Root: block.Hash{1}, Epoch: 7, PublishedSequence: 9,
		Attachment: &catalog.Attachment{Node: "n"}, LeaseOutstanding: true, Segments: []catalog.Segment{{ID: 1}},
	})
	backup, err := c.CreateBackup(ctx, 1)
	require.NoError(t, err)
	const counter = 1_800_000_000_000
	restored := restoreBackup(t, backup, time.UnixMilli(counter))

	volume, err := restored.GetVolumeByName(ctx, "v")
	require.NoError(t, err)
	require.Equal(t, catalog.Volume{
		ID: original.ID, Name: "v", Revision: volume.Revision, Root: original.Root, Epoch: counter, PublishedSequence: 9, Leaving: catalog.UnconfirmedMove,
		AmbiguousTimes: []clock.Interval{{Earliest: 1, Latest: clock.FromTime(time.UnixMilli(counter))}},
	}, volume)
	attached, err := restored.ListAttachments(ctx, "n")
	require.NoError(t, err)
	require.Empty(t, attached)
	state, err := restored.GetGCState(ctx)
	require.NoError(t, err)
	require.Equal(t, catalog.GCState{Generation: counter, Floor: counter}, state)
}

func TestRestoreEndsAFormatThatTheLostCatalogMayHaveFinished(t *testing.T) {
	c, ctx := catalogtest.New(t), t.Context()
	createVolume(t, c, catalog.Volume{Name: "v", Formatting: true})
	backup, err := c.CreateBackup(ctx, 1)
	require.NoError(t, err)

	volume, err := restoreBackup(t, backup, time.Now()).GetVolumeByName(ctx, "v")
	require.NoError(t, err)
	require.False(t, volume.Formatting)
}

func TestRestoredCatalogStartsNoCycleBeforeItsPeersAnswer(t *testing.T) {
	ctx := t.Context()
	backup, err := catalogtest.New(t).CreateBackup(ctx, 1)
	require.NoError(t, err)
	content, err := catalog.EncodeBackup(backup)
	require.NoError(t, err)
	content, err = catalog.AddExpectedPeers(content, []string{"west"})
	require.NoError(t, err)
	backup, err = catalog.DecodeBackup(content)
	require.NoError(t, err)
	restored := restoreBackup(t, backup, time.Now())

	_, err = restored.RaiseGeneration(ctx)
	require.ErrorIs(t, err, catalog.ErrOwnershipUnconfirmed)
	restore, err := restored.GetRestore(ctx)
	require.NoError(t, err)
	restore.IsUnconfirmed = false
	_, err = restored.Transact(ctx, catalog.SetRestore(restore))
	require.NoError(t, err)
	_, err = restored.RaiseGeneration(ctx)
	require.NoError(t, err)
}

func TestRepeatedBackupsStoreEachRootOnce(t *testing.T) {
	const backupCount, snapshotCount = 20, 200
	ctx := t.Context()
	c, store := newCatalogAtVersion(t, version.Cluster2)
	volume := createVolume(t, c, catalog.Volume{Name: "v"})
	for index := range snapshotCount {
		require.NoError(t, c.CreateSnapshot(ctx, catalog.Snapshot{Volume: volume.ID, Name: fmt.Sprint(index), Root: block.Hash{1, byte(index)}}))
	}
	countRecords := func(prefix string) int {
		page, err := store.List(ctx, catalog.ListRequest{Prefix: prefix})
		require.NoError(t, err)
		return len(page.Entries)
	}
	for index := range backupCount {
		_, err := c.UpdateVolume(ctx, volume, setRoot(block.Hash{2, byte(index)}))
		require.NoError(t, err)
		_, err = c.CreateBackup(ctx, clock.Timestamp(100+index))
		require.NoError(t, err)
		require.NoError(t, c.RemoveSnapshot(ctx, volume.ID, fmt.Sprint(index)))
	}
	require.Len(t, listPinnedRoots(t, c)[catalog.PinBackup], snapshotCount+backupCount)
	require.Equal(t, 2*backupCount, countRecords("backup/")+countRecords("pin/"))

	for index := range backupCount {
		require.Subset(t, listPinnedRoots(t, c)[catalog.PinBackup], []block.Hash{{1, byte(index)}, {1, snapshotCount - 1}, {2, byte(index)}})
		_, err := c.ReleaseBackups(ctx, clock.Timestamp(101+index))
		require.NoError(t, err)
		require.NotContains(t, listPinnedRoots(t, c)[catalog.PinBackup], block.Hash{1, byte(index)})
	}
	require.Zero(t, countRecords("backup/"))
}

func TestPausedBackupNamesNoRootThatACycleHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		c, store := newCatalogAtVersion(t, version.Cluster2)
		volume := createVolume(t, c, catalog.Volume{Name: "v", Root: block.Hash{1}})
		pausedStore, hasPaused := store.NewClient(), false
		pausedStore.SetBeforeCommit(func(_ context.Context, writes []catalog.Write) {
			if hasPaused || len(writes) == 0 || !strings.HasPrefix(writes[0].Key, "backup/roots/") {
				return
			}
			hasPaused = true
			_, err := c.UpdateVolume(ctx, volume, setRoot(block.Hash{2}))
			require.NoError(t, err)
			require.Empty(t, listPinnedRoots(t, c))
		})
		backup, err := catalog.New(pausedStore).CreateBackup(ctx, 100)
		require.NoError(t, err)

		require.Equal(t, []block.Hash{{2}}, listPinnedRoots(t, c)[catalog.PinBackup])
		restored, err := restoreBackup(t, backup, time.Now()).GetVolumeByName(ctx, "v")
		require.NoError(t, err)
		require.Equal(t, block.Hash{2}, restored.Root)
	})
}

func TestRestoreRefusesExactlyTheInstantsThatMayLackWrites(t *testing.T) {
	const publishedTime, backupTime, restoreTime = 100, 200, 300
	c, ctx := catalogtest.New(t), t.Context()
	withLog := []catalog.Segment{{ID: 1}}
	createVolume(t, c, catalog.Volume{Name: "idle", PublishedTime: publishedTime})
	createVolume(t, c, catalog.Volume{Name: "leaving", PublishedTime: publishedTime, Leaving: 1})
	createVolume(t, c, catalog.Volume{Name: "unpublished", PublishedTime: publishedTime, Segments: withLog})
	flushed := createVolume(t, c, catalog.Volume{Name: "flushed", PublishedTime: publishedTime, Segments: withLog})
	backup, err := c.CreateBackup(ctx, backupTime, flushed.ID)
	require.NoError(t, err)

	restored := restoreBackup(t, backup, time.Unix(0, restoreTime))
	for name, lastExactTime := range map[string]clock.Timestamp{"idle": backupTime, "flushed": backupTime, "leaving": publishedTime, "unpublished": publishedTime} {
		volume, err := restored.GetVolumeByName(ctx, name)
		require.NoError(t, err)
		require.Equal(t, []clock.Interval{{Earliest: lastExactTime + 1, Latest: restoreTime}}, volume.AmbiguousTimes, name)
	}
}

func TestRestoreRequestsErasureOfLaterVolumes(t *testing.T) {
	c, _ := newCatalogAtVersion(t, version.Cluster2)
	for range 2 { // The second backup already has the request.
		backup, err := c.CreateBackup(t.Context(), clock.FromTime(time.Now()))
		require.NoError(t, err)
		c = restoreBackup(t, backup, time.Now())
		requests, err := c.ListErasureRequests(t.Context())
		require.NoError(t, err)
		require.Len(t, requests, 1)
	}
}
