package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const snapshotConcurrency = 32

func (app *application) createGroupSnapshot(ctx context.Context, cluster *client.Client, selector, name string, at units.Instant) error {
	volumes, err := listSelectedVolumes(ctx, cluster, selector)
	if err != nil {
		return err
	}
	if err := checkGroupCurrent(ctx, cluster, volumes, name, at); err != nil {
		return err
	}
	instant, err := app.resolveGroupInstant(ctx, cluster, volumes, name, at)
	if err != nil {
		return err
	}
	response, err := cluster.CreateGroupSnapshot(ctx, &varvev1.CreateGroupSnapshotRequest{Selector: selector, Name: name, At: instant})
	if status.Code(err) == codes.Unimplemented {
		return volume.ErrGroupsUnsupported // A node of an earlier release only says that it lacks the method.
	}
	if err != nil {
		return err
	}
	snapshots := response.Snapshots
	for _, volume := range volumes {
		if !slices.ContainsFunc(snapshots, func(snapshot *varvev1.Snapshot) bool { return snapshot.Volume == volume.Name }) {
			fmt.Fprintf(app.stderr, "Skipping volume %s, which was created after the instant\n", volume.Name)
		}
	}
	return app.printResult(convertMessages(snapshots), func(w io.Writer) { printSnapshots(w, snapshots...) })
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
