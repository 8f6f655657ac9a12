package volume_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

const groupSnapshotName = "group"

func (f *fixture) snapshotAllVolumes(ctx context.Context) ([]volume.Snapshot, error) {
	return f.manager.CreateGroupSnapshot(ctx, volume.Selection{}, groupSnapshotName, volume.Instant{})
}

func (f *fixture) countGroupSnapshots() int {
	snapshots, err := f.manager.ListSnapshots(f.ctx, "")
	require.NoError(f.t, err)
	return len(slices.DeleteFunc(snapshots, func(snapshot volume.Snapshot) bool { return snapshot.Name != groupSnapshotName }))
}

func (f *fixture) requireNoStagedSnapshot() {
	snapshots, err := f.Catalog.ListSnapshots(f.ctx, 0)
	require.NoError(f.t, err)
	require.False(f.t, slices.ContainsFunc(snapshots, catalog.Snapshot.IsStaged))
	groups, err := f.Catalog.ListSnapshotGroups(f.ctx)
	require.NoError(f.t, err)
	require.Empty(f.t, groups)
}

// stageGroup leaves the records of a node that has staged the snapshots of the new volumes "data" and "wal".
func (f *fixture) stageGroup() (groupID string) {
	groupID, err := f.Catalog.BeginSnapshotGroup(f.ctx, f.readTime())
	require.NoError(f.t, err)
	for _, name := range []string{"data", "wal"} {
		volumeID := f.createVolume(name, volumeBytes).ID
		require.NoError(f.t, getError(f.manager.CreateSnapshot(f.ctx, name, groupSnapshotName, volume.Instant{})))
		require.NoError(f.t, f.Catalog.UpdateSnapshot(f.ctx, volumeID, groupSnapshotName, func(snapshot *catalog.Snapshot) error {
			snapshot.Group = groupID
			return nil
		}))
	}
	return groupID
}

func TestGroupSnapshotCoversAllVolumesOrNone(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	for _, name := range []string{"data", "index", "wal"} {
		f.createDisk(name).writeData(0, generateBlock(1))
	}
	require.NoError(t, getError(f.manager.CreateSnapshot(f.ctx, "wal", groupSnapshotName, f.readInstant())))
	_, err := f.snapshotAllVolumes(f.ctx)
	require.ErrorIs(t, err, volume.ErrExists)
	require.Equal(t, 1, f.countGroupSnapshots())
	require.NoError(t, f.manager.DeleteSnapshot(f.ctx, "wal", groupSnapshotName))

	request := catalog.Attempt{Request: "request"}
	sendAttempt := func() ([]volume.Snapshot, error) {
		ctx, err := f.Catalog.StartAttempt(f.ctx, request)
		require.NoError(t, err)
		return f.snapshotAllVolumes(ctx)
	}
	created, err := sendAttempt()
	require.NoError(t, err)
	require.Len(t, created, 3)
	f.requireNoStagedSnapshot()
	for _, snapshot := range created {
		require.Equal(t, created[0].Time, snapshot.Time)
		f.requireFirstBlock(snapshot.Volume, volume.Instant{Snapshot: groupSnapshotName}, 1)
	}
	request.Number++
	repeated, err := sendAttempt()
	require.NoError(t, err)
	require.Equal(t, created, repeated)

	// The group is committed, so a later attempt must not fail on a volume that is moving away with its snapshot.
	require.NoError(t, f.Catalog.RemoveSnapshot(f.ctx, f.getRecord("wal").ID, groupSnapshotName))
	require.NoError(t, getError(f.Catalog.UpdateVolume(f.ctx, f.getRecord("wal"), func(record *catalog.Volume) error {
		record.Leaving = id.NewRandom[id.Move]()
		return nil
	})))
	request.Number++
	repeated, err = sendAttempt()
	require.NoError(t, err)
	require.Equal(t, created[:2], repeated)

	f.Log.Members.SetClusterVersion(version.Cluster2)
	require.ErrorIs(t, getError(f.snapshotAllVolumes(f.ctx)), volume.ErrGroupsUnsupported)
}

func TestCommittedGroupNeedsNoNodeToFinishIt(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	groupID := f.stageGroup()
	clone := volume.CloneRequest{Source: "wal", Name: "copy", At: volume.Instant{Snapshot: groupSnapshotName}}
	require.Zero(t, f.countGroupSnapshots())
	require.ErrorIs(t, getError(f.manager.Clone(f.ctx, clone)), volume.ErrNotFound)

	require.NoError(t, f.Catalog.CommitSnapshotGroup(f.ctx, groupID))
	require.NoError(t, getError(f.manager.Clone(f.ctx, clone)))
	f.Clock.Advance(2 * time.Hour)
	require.NoError(t, f.manager.ApplyRetention(f.ctx))
	f.requireNoStagedSnapshot()
	require.Equal(t, 2, f.countGroupSnapshots())
}

func TestConflictingCommandAbortsAnUndecidedGroup(t *testing.T) {
	for name, test := range map[string]struct {
		runCommand    func(*fixture) error
		snapshotCount int
	}{
		"repetition": {func(f *fixture) error { return getError(f.snapshotAllVolumes(f.ctx)) }, 2},
		"single snapshot": {func(f *fixture) error {
			return getError(f.manager.CreateSnapshot(f.ctx, "wal", groupSnapshotName, volume.Instant{}))
		}, 1},
		"deletion": {func(f *fixture) error { return f.manager.DeleteSnapshot(f.ctx, "wal", groupSnapshotName) }, 0},
		"purge": {func(f *fixture) error {
			require.NoError(f.t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: "wal"}))
			return getError(f.manager.Purge(f.ctx, "wal"))
		}, 0},
		"move": {func(f *fixture) error {
			record, err := f.Catalog.UpdateVolume(f.ctx, f.getRecord("wal"), func(record *catalog.Volume) error {
				record.Leaving = id.NewRandom[id.Move]()
				return nil
			})
			require.NoError(f.t, err)
			return getError(f.manager.GetRecordForMove(f.ctx, record.ID))
		}, 0},
		"timeout": {func(f *fixture) error {
			f.Clock.Advance(2 * time.Hour)
			return f.manager.ApplyRetention(f.ctx)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			groupID := f.stageGroup()
			require.NoError(t, test.runCommand(f))
			require.ErrorIs(t, f.Catalog.CommitSnapshotGroup(f.ctx, groupID), catalog.ErrGroupAborted)
			require.Equal(t, test.snapshotCount, f.countGroupSnapshots())
			f.requireNoStagedSnapshot()
		})
	}
}
