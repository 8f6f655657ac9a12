package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// ErrGroupsUnsupported reports a cluster whose nodes might show the staged snapshots of a group.
var ErrGroupsUnsupported = errors.New("a group snapshot needs cluster version 3; finish the upgrade, or snapshot each volume by name with one --at")

// Selection is the volumes in Names, or else those that Selector matches.
type Selection struct {
	Selector labels.Selector
	Names    []string
}

// CreateGroupSnapshot gives each volume that is selected, and that existed at the instant, a snapshot of that instant.
// After any failure, either all of them have it, or none has gained it. An existing one counts as in CreateSnapshot.
func (s *Snapshots) CreateGroupSnapshot(ctx context.Context, selection Selection, name string, at Instant) (_ []Snapshot, err error) {
	defer translateError(&err)
	if err := wrapInvalidArgument(id.ValidateName(name)); err != nil {
		return nil, err
	}
	if !s.config.hasClusterVersion(version.Cluster3) {
		return nil, ErrGroupsUnsupported
	}
	if committed, err := s.findCommittedGroup(ctx, selection, name); err != nil || len(committed) > 0 {
		return committed, err
	}
	volumes, err := s.listSelectedVolumes(ctx, selection)
	if err == nil && at == (Instant{}) {
		at.Time, err = s.selectGroupPresent(ctx)
	}
	if err != nil {
		return nil, err
	}
	if at.Time != 0 {
		volumes = slices.DeleteFunc(volumes, func(volume Info) bool { return volume.CreatedAt > at.Time && !s.isInFuture(volume.CreatedAt) })
	}
	if len(volumes) == 0 {
		return nil, fmt.Errorf("%w: no selected volume existed at the instant; choose a later one", ErrTimeOutOfRange)
	}
	groupID, err := s.config.Catalog.BeginSnapshotGroup(ctx, s.config.Clock.ReadInterval().Earliest)
	if err != nil {
		return nil, err
	}
	defer s.finishOwnGroup(ctx, groupID)
	snapshots, err := s.stageSnapshots(ctx, groupID, volumes, name, at)
	if err != nil {
		return nil, fmt.Errorf("no snapshot was created: %w", err)
	}
	return snapshots, s.config.Catalog.CommitSnapshotGroup(ctx, groupID)
}

// isInFuture reports whether a step of cluster time has left timestamp ahead of the present.
func (s *Snapshots) isInFuture(timestamp clock.Timestamp) bool {
	return timestamp > s.config.Clock.ReadInterval().Latest
}

func (s *Snapshots) listSelectedVolumes(ctx context.Context, selection Selection) (volumes []Info, err error) {
	if len(selection.Names) == 0 {
		volumes, err = s.registry.List(ctx, ListRequest{})
		return slices.DeleteFunc(volumes, func(volume Info) bool { return !selection.Selector.Matches(volume.Labels) }), err
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(selection.Names))) {
		volume, err := s.registry.Get(ctx, name)
		if err != nil {
			return nil, err
		}
		volumes = append(volumes, volume)
	}
	return volumes, nil
}

// findCommittedGroup returns the snapshots of the selected volumes if an earlier attempt of the request has committed its group.
func (s *Snapshots) findCommittedGroup(ctx context.Context, selection Selection, name string) (committed []Snapshot, _ error) {
	attempt := catalog.GetAttempt(ctx)
	if attempt.Number == 0 {
		return nil, nil
	}
	records, err := s.registry.listSnapshots(ctx, 0)
	records = slices.DeleteFunc(records, func(record catalog.Snapshot) bool { return record.Name != name })
	created := slices.IndexFunc(records, func(record catalog.Snapshot) bool { return record.RequestHash == attempt.HashRequest() })
	if err != nil || created < 0 {
		return nil, err
	}
	members := map[id.Volume]catalog.Snapshot{}
	for _, record := range records {
		if record.RequestHash == attempt.HashRequest() || record.Time == records[created].Time {
			members[record.Volume] = record
		}
	}
	volumes, err := s.listSelectedVolumes(ctx, selection)
	for _, volume := range volumes {
		if record, isMember := members[volume.ID]; isMember {
			committed = append(committed, newSnapshot(volume.Name, record))
		}
	}
	return committed, err
}

// selectGroupPresent returns an instant during the call that has passed.
func (s *Snapshots) selectGroupPresent(ctx context.Context) (clock.Timestamp, error) {
	now, err := clock.ReadConfirmed(ctx, s.config.Clock)
	if err != nil {
		return 0, err
	}
	return now.Latest, clock.WaitUntilPast(ctx, s.config.Clock, now.Latest)
}

// stageSnapshots stops at the first failure.
func (s *Snapshots) stageSnapshots(ctx context.Context, groupID string, volumes []Info, name string, at Instant) ([]Snapshot, error) {
	snapshots := make([]Snapshot, len(volumes))
	group, ctx := errgroup.WithContext(ctx)
	slots := make(scheduling.ExpiringSlots, commandConcurrency)
	for index, volume := range volumes {
		slots.StartOperation(group, func() (err error) {
			if err = ctx.Err(); err == nil {
				snapshots[index], err = s.createSnapshot(ctx, catalog.Snapshot{Name: name, Group: groupID}, volume.Name, at, catalog.RequireSnapshotGroup(groupID))
			}
			return err
		})
	}
	return snapshots, group.Wait()
}

// finishOwnGroup runs finishSnapshotGroup in the background, so that a canceled request leaves nothing, and waits for it while ctx lasts.
func (s *Snapshots) finishOwnGroup(ctx context.Context, groupID string) {
	tasks, done := s.pins.tasks, make(chan struct{})
	isStarted := tasks.startTask(func() {
		defer close(done)
		tasks.logFailure(tasks.ctx, s.registry.finishSnapshotGroup(tasks.ctx, groupID), "cannot finish a group snapshot", "group", groupID)
	})
	if isStarted {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}
