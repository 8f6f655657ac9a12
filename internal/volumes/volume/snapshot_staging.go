package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// snapshotGroupTimeout is the age at which an undecided catalog.SnapshotGroup counts as abandoned.
const snapshotGroupTimeout = time.Hour

// listSnapshots returns the snapshots of a volume, or of all if volumeID is zero, with all or none of each group.
func (r *Registry) listSnapshots(ctx context.Context, volumeID id.Volume) ([]catalog.Snapshot, error) {
	return r.readResolvedSnapshots(ctx, func() ([]catalog.Snapshot, error) { return r.config.Catalog.ListSnapshots(ctx, volumeID) })
}

// readResolvedSnapshots returns the result of read without the snapshots of undecided groups. It resolves the other staged ones.
func (r *Registry) readResolvedSnapshots(ctx context.Context, read func() ([]catalog.Snapshot, error)) ([]catalog.Snapshot, error) {
	for {
		snapshots, err := read()
		staged := selectStagedSnapshots(snapshots)
		if err != nil || len(staged) == 0 {
			return snapshots, err
		}
		groups, err := r.config.Catalog.ListSnapshotGroups(ctx)
		if err != nil {
			return nil, err
		}
		decided := slices.DeleteFunc(staged, func(snapshot catalog.Snapshot) bool {
			return slices.ContainsFunc(groups, func(group catalog.SnapshotGroup) bool { return group.ID == snapshot.Group && !group.IsCommitted })
		})
		if len(decided) == 0 {
			return slices.DeleteFunc(snapshots, catalog.Snapshot.IsStaged), nil
		}
		// The read may have preceded the staging of other snapshots of a group that is committed now.
		if err := runForEach(decided, func(snapshot catalog.Snapshot) error { return r.config.Catalog.ResolveSnapshot(ctx, snapshot) }); err != nil {
			return nil, err
		}
	}
}

func selectStagedSnapshots(snapshots []catalog.Snapshot) (staged []catalog.Snapshot) {
	for _, snapshot := range snapshots {
		if snapshot.IsStaged() {
			staged = append(staged, snapshot)
		}
	}
	return staged
}

// decideSnapshot resolves a snapshot if it is staged, and aborts its group for that unless it is committed.
func (r *Registry) decideSnapshot(ctx context.Context, snapshot catalog.Snapshot) error {
	if !snapshot.IsStaged() {
		return nil
	}
	if err := r.config.Catalog.AbortSnapshotGroup(ctx, snapshot.Group); err != nil {
		return err
	}
	return r.config.Catalog.ResolveSnapshot(ctx, snapshot)
}

// decideSnapshotByName is decideSnapshot for a record that may not exist.
func (r *Registry) decideSnapshotByName(ctx context.Context, volumeID id.Volume, name string) error {
	snapshot, err := r.config.Catalog.GetSnapshot(ctx, volumeID, name)
	if errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	return cmp.Or(err, r.decideSnapshot(ctx, snapshot))
}

// decideSnapshots applies decideSnapshot to the snapshots of a volume that accepts no new ones.
func (r *Registry) decideSnapshots(ctx context.Context, volumeID id.Volume) error {
	snapshots, err := r.config.Catalog.ListSnapshots(ctx, volumeID)
	return cmp.Or(err, runForEach(selectStagedSnapshots(snapshots), func(snapshot catalog.Snapshot) error { return r.decideSnapshot(ctx, snapshot) }))
}

// finishSnapshotGroup aborts a group unless it is committed, resolves its snapshots and removes its record.
func (r *Registry) finishSnapshotGroup(ctx context.Context, groupID string) error {
	if err := r.config.Catalog.AbortSnapshotGroup(ctx, groupID); err != nil {
		return err
	}
	if _, err := r.listSnapshots(ctx, 0); err != nil {
		return err
	}
	return r.config.Catalog.RemoveSnapshotGroup(ctx, groupID)
}

// finishAbandonedGroups finishes the groups whose node has failed.
func (r *Registry) finishAbandonedGroups(ctx context.Context) error {
	groups, err := r.config.Catalog.ListSnapshotGroups(ctx)
	for _, group := range groups {
		if r.config.Clock.ReadInterval().Earliest.Sub(group.StartedAt).Abs() > snapshotGroupTimeout {
			err = errors.Join(err, r.finishSnapshotGroup(ctx, group.ID))
		}
	}
	return err
}
