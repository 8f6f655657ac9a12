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

// CreateGroupSnapshot gives each volume that selector matches, and that existed at the instant, a snapshot of that instant.
// After any failure, either all of them have it, or none has gained it. An existing one counts as in CreateSnapshot.
func (s *Snapshots) CreateGroupSnapshot(ctx context.Context, selector labels.Selector, name string, at Instant) (_ []Snapshot, err error) {
	defer translateError(&err)
	if err := wrapInvalidArgument(id.ValidateName(name)); err != nil {
		return nil, err
	}
	if !s.config.hasClusterVersion(version.Cluster3) {
		return nil, ErrGroupsUnsupported
	}
	volumes, err := s.registry.List(ctx, ListRequest{})
	if err == nil && at == (Instant{}) {
		at.Time, err = s.selectGroupPresent(ctx, name)
	}
	if err != nil {
		return nil, err
	}
	volumes = slices.DeleteFunc(volumes, func(volume Info) bool { return !selector.Matches(volume.Labels) })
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

// isInFuture reports whether a step of cluster time has left stamp ahead of the present.
func (s *Snapshots) isInFuture(stamp clock.Timestamp) bool {
	return stamp > s.config.Clock.ReadInterval().Latest
}

// selectGroupPresent returns the present, or the instant that an earlier attempt of the request has committed.
func (s *Snapshots) selectGroupPresent(ctx context.Context, name string) (clock.Timestamp, error) {
	if attempt := catalog.GetAttempt(ctx); attempt.Number > 0 {
		snapshots, err := s.registry.listSnapshots(ctx, 0)
		if err != nil {
			return 0, err
		}
		for _, snapshot := range snapshots {
			if snapshot.Name == name && snapshot.RequestHash == attempt.HashRequest() {
				return snapshot.Time, nil
			}
		}
	}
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
				snapshots[index], err = s.createSnapshot(ctx, groupID, volume.Name, name, at, catalog.RequireSnapshotGroup(groupID))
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
