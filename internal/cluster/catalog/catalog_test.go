package catalog_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
)

func createVolume(t *testing.T, c *catalog.Catalog, volume catalog.Volume) catalog.Volume {
	t.Helper()
	created, err := c.CreateVolume(t.Context(), volume)
	require.NoError(t, err)
	return created
}

func incrementEpoch(volume *catalog.Volume) error {
	volume.Epoch++
	return nil
}

func setRoot(root block.Hash) func(*catalog.Volume) error {
	return func(volume *catalog.Volume) error {
		volume.Root = root
		return nil
	}
}

// recordingStore keeps every commit, as a paused voter would, to evaluate it again later.
type recordingStore struct {
	*catalogtest.Store
	replays []func() (catalog.Outcome, error)
}

func (s *recordingStore) Commit(ctx context.Context, conditions []catalog.Condition, writes []catalog.Write) (catalog.Outcome, error) {
	if len(writes) > 0 {
		s.replays = append(s.replays, func() (catalog.Outcome, error) { return s.NewClient().Commit(ctx, conditions, writes) })
	}
	return s.Store.Commit(ctx, conditions, writes)
}

func TestVolumesMatchModelWithLostRepliesAndDuplicates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := &recordingStore{Store: catalogtest.NewStore()}
		c, ctx, model := catalog.New(store), t.Context(), map[string]catalog.Volume{}
		nodes := []id.Node{"n", "n-1"}
		for range 20 {
			store.LoseReplies(rapid.IntRange(0, 1).Draw(t, "lostReplyCount"))
			name := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name")
			attachment := &catalog.Attachment{Node: rapid.SampledFrom(nodes).Draw(t, "node")}
			var err error
			switch current, exists := model[name]; {
			case !exists:
				model[name], err = c.CreateVolume(ctx, catalog.Volume{Name: name})
			case rapid.Bool().Draw(t, "remove"):
				err = c.RemoveVolume(ctx, current)
				delete(model, name)
			default:
				attachment = rapid.SampledFrom([]*catalog.Attachment{attachment, nil}).Draw(t, "attachment")
				model[name], err = c.UpdateVolume(ctx, current, func(volume *catalog.Volume) error {
					volume.Attachment = attachment
					return incrementEpoch(volume)
				})
				require.Equal(t, current.Epoch+1, model[name].Epoch)
			}
			require.NoError(t, err)
			for _, replay := range store.replays {
				outcome, err := replay()
				require.NoError(t, err)
				require.False(t, outcome.Committed)
			}
			stored, err := c.GetVolumeByName(ctx, name)
			require.Equal(t, model[name], stored)
			require.Equal(t, stored.ID == 0, errors.Is(err, catalog.ErrNotFound))
			requireAttachments(t, c, nodes, model)
		}
	})
}

func requireAttachments(t *rapid.T, c *catalog.Catalog, nodes []id.Node, model map[string]catalog.Volume) {
	for _, node := range nodes {
		var expected []catalog.AttachedVolume
		for _, volume := range model {
			if volume.Attachment != nil && volume.Attachment.Node == node {
				expected = append(expected, catalog.AttachedVolume{Volume: volume.ID, Name: volume.Name, Epoch: volume.Epoch, Attachment: *volume.Attachment})
			}
		}
		attached, err := c.ListAttachments(t.Context(), node)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, attached)
	}
}

func TestConcurrentUpdatesFromStaleRecordAllApply(t *testing.T) {
	c := catalogtest.New(t)
	stale := createVolume(t, c, catalog.Volume{Name: "v"})
	var group errgroup.Group
	for range 20 {
		group.Go(func() error {
			_, err := c.UpdateVolume(t.Context(), stale, incrementEpoch)
			return err
		})
	}
	require.NoError(t, group.Wait())
	current, err := c.GetVolume(t.Context(), stale.ID)
	require.NoError(t, err)
	require.EqualValues(t, 20, current.Epoch)
	require.ErrorIs(t, c.RemoveVolume(t.Context(), stale), catalog.ErrConflict)
	_, err = c.CreateVolume(t.Context(), catalog.Volume{Name: "v"})
	require.ErrorIs(t, err, catalog.ErrExists)
}

func TestUpdateReturnsMutateErrorOnlyForCurrentRecord(t *testing.T) {
	c, errWrongEpoch := catalogtest.New(t), errors.New("wrong epoch")
	stale := createVolume(t, c, catalog.Volume{Name: "v", Labels: map[string]string{"key": "old"}})
	requireEpochOne := func(volume *catalog.Volume) error {
		if volume.Labels["key"] = "new"; volume.Epoch != 1 {
			return errWrongEpoch
		}
		return nil
	}
	_, err := c.UpdateVolume(t.Context(), stale, requireEpochOne)
	require.ErrorIs(t, err, errWrongEpoch)
	require.Equal(t, "old", stale.Labels["key"])
	_, err = c.UpdateVolume(t.Context(), stale, incrementEpoch)
	require.NoError(t, err)
	_, err = c.UpdateVolume(t.Context(), stale, requireEpochOne)
	require.NoError(t, err)
}

func TestFloorRaisedByAnotherNodeRefusesPublish(t *testing.T) {
	c, store := catalogtest.NewWithStore(t)
	collector, ctx := catalog.New(store.NewClient()), t.Context()
	volume, err := c.CreateVolume(ctx, catalog.Volume{Name: "v"}, catalog.RequireFloorAtMost(0))
	require.NoError(t, err)
	_, err = collector.RaiseFloor(ctx, 1)
	require.Error(t, err)
	_, err = collector.RaiseGeneration(ctx)
	require.NoError(t, err)
	for _, floor := range []id.Generation{1, 0} {
		state, err := collector.RaiseFloor(ctx, floor)
		require.NoError(t, err)
		require.Equal(t, catalog.GCState{Generation: 1, Floor: 1}, state)
	}
	_, err = c.UpdateVolume(ctx, volume, setRoot(block.Hash{1}), catalog.RequireFloorAtMost(0))
	require.ErrorIs(t, err, catalog.ErrBelowFloor)
	_, err = c.UpdateVolume(ctx, volume, setRoot(block.Hash{1}), catalog.RequireFloorAtMost(1))
	require.NoError(t, err)
}

func TestPinsAndSnapshotsVerifyTheirSource(t *testing.T) {
	c, ctx := catalogtest.New(t), t.Context()
	old := createVolume(t, c, catalog.Volume{Name: "v", Root: block.Hash{1}})
	pin, _, err := c.PinVolume(ctx, catalog.Pin{Volume: old.ID})
	require.NoError(t, err)
	require.Equal(t, old.Root, pin.Root)
	requireOldRoot := catalog.RequireVolume(catalog.Volume{ID: old.ID}, func(stored catalog.Volume) error {
		if stored.Root != old.Root {
			return catalog.ErrRootChanged
		}
		return nil
	})
	// The requirement applies to the record as it was before the transaction's own write.
	current, err := c.UpdateVolume(ctx, old, setRoot(block.Hash{2}), requireOldRoot)
	require.NoError(t, err)
	_, err = c.CreatePin(ctx, catalog.Pin{Root: old.Root}, requireOldRoot)
	require.ErrorIs(t, err, catalog.ErrRootChanged)

	snapshot := catalog.Snapshot{Volume: old.ID, Name: "s", Root: pin.Root}
	require.NoError(t, c.CreateSnapshot(ctx, snapshot, catalog.DeletePin(pin.ID), catalog.RequirePin(pin.ID)))
	require.ErrorIs(t, c.CreateSnapshot(ctx, snapshot), catalog.ErrExists)
	_, err = c.UpdateVolume(ctx, current, setRoot(pin.Root), catalog.RequirePin(pin.ID))
	require.ErrorIs(t, err, catalog.ErrPinMissing)
	pin, err = c.CreatePin(ctx, catalog.Pin{Root: snapshot.Root}, catalog.RequireSnapshot(snapshot))
	require.NoError(t, err)

	roots, err := c.ListRoots(ctx)
	require.NoError(t, err)
	require.Equal(t, catalog.Roots{
		Volumes: []catalog.Volume{current}, Pins: []catalog.Pin{pin}, Snapshots: []catalog.Snapshot{snapshot},
	}, roots)
	require.NoError(t, c.RemoveSnapshot(ctx, old.ID, "s"))
	_, err = c.CreatePin(ctx, catalog.Pin{Root: snapshot.Root}, catalog.RequireSnapshot(snapshot))
	require.ErrorIs(t, err, catalog.ErrNotFound)
}

func TestCallsAndWatchesWaitOutOutage(t *testing.T) {
	c, store := catalogtest.NewWithStore(t)
	attachmentCounts := make(chan int, 2)
	go func() {
		_ = c.WatchAttachments(t.Context(), "n", func(attached []catalog.AttachedVolume) { attachmentCounts <- len(attached) })
	}()
	require.Zero(t, <-attachmentCounts)

	store.SetUnavailable(true)
	volume := createVolume(t, catalog.New(store.NewClient()), catalog.Volume{Name: "v", Attachment: &catalog.Attachment{Node: "n"}})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := c.UpdateVolume(ctx, volume, incrementEpoch)
	require.ErrorIs(t, err, catalog.ErrUnavailable)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	time.AfterFunc(20*time.Millisecond, func() { store.SetUnavailable(false) })
	_, err = c.GetVolume(t.Context(), volume.ID)
	require.NoError(t, err)
	require.Equal(t, 1, <-attachmentCounts)
	require.NoError(t, c.RemoveVolume(t.Context(), volume))
	require.Zero(t, <-attachmentCounts)
}
