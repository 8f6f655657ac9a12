package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const snapshotConcurrency = 32

func (app *application) createGroupSnapshot(ctx context.Context, cluster *client.Client, selector, name string, at units.Instant) error {
	volumes, err := cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: selector})
	if err != nil {
		return err
	}
	if len(volumes) == 0 {
		return newNoMatchError(selector)
	}
	if err := checkGroupCurrent(ctx, cluster, volumes, name, at); err != nil {
		return err
	}
	instant, err := app.resolveGroupInstant(ctx, cluster, volumes, name, at)
	if err != nil {
		return err
	}
	var requests []*varvev1.CreateSnapshotRequest
	for _, volume := range volumes {
		if instant.GetTime() != nil && volume.CreatedTime.AsTime().After(instant.GetTime().AsTime()) {
			fmt.Fprintf(app.stderr, "Skipping volume %s, which was created after the instant\n", volume.Name)
			continue
		}
		requests = append(requests, &varvev1.CreateSnapshotRequest{Volume: volume.Name, Name: name, At: instant})
	}
	if len(requests) == 0 {
		return fmt.Errorf("no selected volume existed at %s; choose a later instant", formatTime(instant.GetTime()))
	}
	snapshots, err := createSnapshots(ctx, cluster, requests)
	if err != nil {
		return err
	}
	return app.printResult(convertMessages(snapshots), func(w io.Writer) { printSnapshots(w, snapshots...) })
}

// createSnapshots runs the first request alone. Its snapshot fixes the present for the others, and records it for a repeated command.
func createSnapshots(ctx context.Context, cluster *client.Client, requests []*varvev1.CreateSnapshotRequest) (_ []*varvev1.Snapshot, err error) {
	snapshots := make([]*varvev1.Snapshot, len(requests))
	if snapshots[0], err = cluster.CreateSnapshot(ctx, requests[0]); err != nil {
		return nil, err
	}
	var group errgroup.Group
	slots := make(scheduling.ExpiringSlots, snapshotConcurrency)
	for index := 1; index < len(requests); index++ {
		if requests[index].At == nil {
			requests[index].At = newTimeInstant(snapshots[0].Time)
		}
		slots.StartOperation(&group, func() (err error) {
			snapshots[index], err = cluster.CreateSnapshot(ctx, requests[index])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("%w; only some volumes have the snapshot: to finish, repeat the command with --at %s", err, formatTime(snapshots[0].Time))
	}
	return snapshots, nil
}

// resolveGroupInstant returns nil for the present, unless some of volumes already have the snapshot.
func (app *application) resolveGroupInstant(
	ctx context.Context, cluster *client.Client, volumes []*varvev1.Volume, name string, at units.Instant,
) (*varvev1.Instant, error) {
	if at.Kind == units.InstantSnapshot {
		if _, err := findGroupInstant(ctx, cluster, volumes, at.Snapshot); err != nil {
			return nil, err
		}
	}
	existing, err := findGroupInstant(ctx, cluster, volumes, name)
	if err != nil {
		return nil, err
	}
	instant, err := app.resolveCopyInstant(ctx, cluster, at, fmt.Sprintf("snapshot %q", name), existing)
	if instant == nil {
		return existing, err
	}
	if existing != nil && instant.GetTime() != nil && !proto.Equal(existing.GetTime(), instant.GetTime()) {
		return nil, fmt.Errorf("a selected volume has snapshot %q at %s; delete it, or choose another name", name, formatTime(existing.GetTime()))
	}
	return instant, err
}

// listGroupSnapshots returns the snapshots of volumes that have name.
func listGroupSnapshots(ctx context.Context, cluster *client.Client, volumes []*varvev1.Volume, name string) ([]*varvev1.Snapshot, error) {
	isSelected := map[string]bool{}
	for _, volume := range volumes {
		isSelected[volume.Name] = true
	}
	snapshots, err := cluster.ListMatchingSnapshots(ctx, &varvev1.ListSnapshotsRequest{NamePrefix: name})
	return slices.DeleteFunc(snapshots, func(snapshot *varvev1.Snapshot) bool { return snapshot.Name != name || !isSelected[snapshot.Volume] }), err
}

// findGroupInstant returns the instant of the snapshots of volumes that have name, or nil. It fails if they have several.
func findGroupInstant(ctx context.Context, cluster *client.Client, volumes []*varvev1.Volume, name string) (*varvev1.Instant, error) {
	snapshots, err := listGroupSnapshots(ctx, cluster, volumes, name)
	if len(snapshots) == 0 {
		return nil, err
	}
	for _, snapshot := range snapshots {
		if err := checkSameInstant(snapshots[0], snapshot); err != nil {
			return nil, err
		}
	}
	return getRequestedInstant(snapshots[0]), nil
}
