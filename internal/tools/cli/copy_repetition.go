package cli

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

// existingCopy is a snapshot or clone of source that already has the requested name.
type existingCopy struct {
	source  string
	subject string
	// time is nil for a clone of a snapshot, and for a volume that is no clone.
	time *timestamppb.Timestamp
	// snapshot is nil for a clone.
	snapshot *varvev1.Snapshot
}

func newExistingSnapshot(snapshot *varvev1.Snapshot) existingCopy {
	subject := fmt.Sprintf("snapshot %q of volume %q", snapshot.Name, snapshot.Volume)
	return existingCopy{source: snapshot.Volume, subject: subject, time: snapshot.Time, snapshot: snapshot}
}

// checkCopiesCurrent fails if at is the present or an age, and a copy has other content than its source has at that
// instant. The cluster receives an age as the time of that copy, and a node of an earlier release compares nothing.
func checkCopiesCurrent(ctx context.Context, cluster *client.Client, at units.Instant, copies ...existingCopy) error {
	copies = slices.DeleteFunc(copies, func(existing existingCopy) bool { return existing.time == nil })
	if len(copies) == 0 || at != (units.Instant{}) && at.Kind != units.InstantRelative {
		return nil
	}
	instant, err := resolveInstant(ctx, cluster, at)
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(snapshotConcurrency)
	for _, existing := range copies {
		group.Go(func() error { return existing.checkContent(groupContext, cluster, instant) })
	}
	return group.Wait()
}

func (c existingCopy) checkContent(ctx context.Context, cluster *client.Client, instant *varvev1.Instant) error {
	request := &varvev1.DiffVolumeRequest{Name: c.source, From: newTimeInstant(c.time), To: instant}
	if c.snapshot != nil {
		request.From = &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: c.snapshot.Name}}
	}
	response, err := cluster.DiffVolume(ctx, request)
	isDifferent := len(response.GetRanges()) > 0
	if err == nil && c.snapshot != nil && instant == nil {
		var source *varvev1.Volume
		source, err = cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: c.source})
		isDifferent = isDifferent || source.GetSizeBytes() > c.snapshot.SizeBytes
	}
	switch {
	case status.Code(err) == codes.OutOfRange:
		return fmt.Errorf("%s already exists at %s, and cannot be compared with its source: %s", c.subject, formatTime(c.time), describeError(err))
	case isDifferent:
		return fmt.Errorf("%s already exists at %s, and its source has changed since; delete it, or choose another name", c.subject, formatTime(c.time))
	}
	return err
}

// checkGroupCurrent is checkCopiesCurrent for the snapshots called name, unless a volume
// that existed at their instant has none. The command then adds the missing ones.
func checkGroupCurrent(ctx context.Context, cluster *client.Client, volumes []*varvev1.Volume, name string, at units.Instant) error {
	snapshots, err := listGroupSnapshots(ctx, cluster, volumes, name)
	if len(snapshots) == 0 {
		return err
	}
	var copies []existingCopy
	hasSnapshot := map[string]bool{}
	for _, snapshot := range snapshots {
		copies, hasSnapshot[snapshot.Volume] = append(copies, newExistingSnapshot(snapshot)), true
	}
	for _, volume := range volumes {
		if !hasSnapshot[volume.Name] && !volume.CreatedTime.AsTime().After(snapshots[0].Time.AsTime()) {
			return nil
		}
	}
	return checkCopiesCurrent(ctx, cluster, at, copies...)
}
