package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/clock"
)

func listPinnedRoots(t *testing.T, c *catalog.Catalog) map[catalog.PinPurpose][]block.Hash {
	pins, err := c.ListPins(t.Context())
	require.NoError(t, err)
	roots := map[catalog.PinPurpose][]block.Hash{}
	for _, pin := range pins {
		roots[pin.Purpose] = append(roots[pin.Purpose], pin.Root)
	}
	return roots
}

func restoreBackup(t *testing.T, backup catalog.Backup, now time.Time) *catalog.Catalog {
	content, err := catalog.EncodeBackup(backup)
	require.NoError(t, err)
	backup, err = catalog.DecodeBackup(content)
	require.NoError(t, err)
	entries, err := backup.ListRestoredEntries(clock.FromTime(now))
	require.NoError(t, err)
	restored, store := catalogtest.NewWithStore(t)
	for _, entry := range entries {
		_, err := store.Commit(t.Context(), nil, []catalog.Write{{Key: entry.Key, Value: entry.Value}})
		require.NoError(t, err)
	}
	return restored
}

func TestBackupPinsItsRootsUntilReleased(t *testing.T) {
	c, ctx := catalogtest.New(t), t.Context()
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
	require.Equal(t, catalog.Volume{ID: original.ID, Name: "v", Revision: volume.Revision, Root: original.Root, Epoch: counter, PublishedSequence: 9}, volume)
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
	require.NoError(t, restored.ConfirmOwnership(ctx))
	_, err = restored.RaiseGeneration(ctx)
	require.NoError(t, err)
}
