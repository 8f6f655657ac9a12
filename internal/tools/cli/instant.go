package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const timeHelp = `TIME is RFC 3339 with "T" or a space (local time if it has no zone), "@" and Unix
seconds, an age such as "15m ago", or the name of a snapshot.`

// resolveInstant converts a TIME argument for the API, or returns nil if none
// was given. It fixes an age here, so that a repeated request means the same instant.
func resolveInstant(ctx context.Context, cluster *client.Client, instant units.Instant) (*varvev1.Instant, error) {
	switch instant.Kind {
	case units.InstantSnapshot:
		return &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: instant.Snapshot}}, nil
	case units.InstantAbsolute:
		return newTimeInstant(timestamppb.New(instant.Time)), nil
	case units.InstantRelative:
		now, err := cluster.ReadClusterTime(ctx)
		if err != nil {
			return nil, err
		}
		return newRelativeInstant(timestamppb.New(now.AsTime().Add(-instant.Age)), instant.Age), nil
	default:
		return nil, nil
	}
}

// resolveAndReportInstant is resolveInstant that also prints the instant.
func (app *application) resolveAndReportInstant(ctx context.Context, cluster *client.Client, instant units.Instant) (*varvev1.Instant, error) {
	resolved, err := resolveInstant(ctx, cluster, instant)
	if resolved.GetTime() != nil {
		app.reportInstant(resolved.GetTime())
	}
	return resolved, err
}

func (app *application) reportInstant(instant *timestamppb.Timestamp) {
	fmt.Fprintln(app.stderr, "Using the instant", formatTime(instant))
}

// resolveTime is resolveInstant with a snapshot of volume replaced by its time.
func resolveTime(ctx context.Context, cluster *client.Client, volume string, instant units.Instant) (*timestamppb.Timestamp, error) {
	if instant.Kind == units.InstantSnapshot {
		time, _, err := findSnapshotTime(ctx, cluster, []string{volume}, instant.Snapshot)
		return time, err
	}
	resolved, err := resolveInstant(ctx, cluster, instant)
	return resolved.GetTime(), err
}

// findSnapshotTime returns the one instant that name stands for among the
// snapshots of volumes, and the set of volumes that have such a snapshot.
func findSnapshotTime(ctx context.Context, cluster *client.Client, volumes []string, name string) (*timestamppb.Timestamp, map[string]bool, error) {
	var first *varvev1.Snapshot
	owners := map[string]bool{}
	for _, volume := range volumes {
		snapshots, err := cluster.ListAllSnapshots(ctx, volume)
		if err != nil {
			return nil, nil, err
		}
		for _, snapshot := range snapshots {
			if snapshot.Name != name {
				continue
			}
			if err := checkSameInstant(cmp.Or(first, snapshot), snapshot); err != nil {
				return nil, nil, err
			}
			first, owners[volume] = snapshot, true
		}
	}
	if first == nil {
		return nil, nil, fmt.Errorf("%q is neither a time such as 2026-01-01T12:00:00Z nor a snapshot of %.200s; see `varve snapshot list`",
			name, strings.Join(volumes, ", "))
	}
	return first.Time, owners, nil
}

func checkSameInstant(a, b *varvev1.Snapshot) error {
	if proto.Equal(a.Time, b.Time) {
		return nil
	}
	return fmt.Errorf("snapshot %q is ambiguous: it is %s on volume %q and %s on volume %q; give one of the times, or another name",
		a.Name, formatTime(a.Time), a.Volume, formatTime(b.Time), b.Volume)
}

// getRequestedInstant returns the instant of the request that created snapshot.
func getRequestedInstant(snapshot *varvev1.Snapshot) *varvev1.Instant {
	instant := newTimeInstant(snapshot.Time)
	instant.Age = snapshot.RequestedAge
	return instant
}

// resolveCopyInstant resolves and prints the instant of a clone or snapshot. existing is the instant of the
// copy that already has the name, or nil. An age or the present means that instant only in a repetition.
func (app *application) resolveCopyInstant(
	ctx context.Context, cluster *client.Client, at units.Instant, subject string, existing *varvev1.Instant,
) (*varvev1.Instant, error) {
	isSameAge := at.Kind == units.InstantRelative && proto.Equal(existing, newRelativeInstant(existing.GetTime(), at.Age))
	isPresent := at == units.Instant{}
	if existing.GetTime() == nil || !isSameAge && !isPresent {
		return app.resolveAndReportInstant(ctx, cluster, at)
	}
	now, err := cluster.ReadClusterTime(ctx)
	if err != nil {
		return nil, err
	}
	if now.AsTime().Sub(existing.GetTime().AsTime())-at.Age > volume.RepetitionWindow || isPresent && existing.Age != nil {
		return nil, fmt.Errorf("%s already exists at %s; delete it, or choose another name", subject, formatTime(existing.GetTime()))
	}
	fmt.Fprintf(app.stderr, "Using the instant %s: %s exists and is unchanged; choose another name for a later instant\n", formatTime(existing.GetTime()), subject)
	if isPresent {
		return nil, nil
	}
	return existing, nil
}

// newRelativeInstant rounds an age of zero up, because zero means that time was not computed from an age.
func newRelativeInstant(instant *timestamppb.Timestamp, age time.Duration) *varvev1.Instant {
	return &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: instant}, Age: durationpb.New(max(age, 1))}
}

func newTimeInstant(time *timestamppb.Timestamp) *varvev1.Instant {
	return &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: time}}
}
