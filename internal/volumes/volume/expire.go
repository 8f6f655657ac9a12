package volume

import (
	"cmp"
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// MaxExpiredRangeCount bounds the record of a volume, which every publish rewrites.
const MaxExpiredRangeCount = 256

const expiryAction = "expire history"

// ExpireRequest holds the parameters of Trimmer.Expire.
type ExpireRequest struct {
	Name   string
	Expiry catalog.VolumeExpiry
	// DryRun validates the request, but changes nothing.
	DryRun bool
}

// Expire drops the instants within a range, and refuses them from then on. The writer keeps running.
// Snapshots, clones, views and backups have their own roots, so they keep their states and those blocks.
func (t *Trimmer) Expire(ctx context.Context, request ExpireRequest) (info Info, err error) {
	defer translateError(&err)
	volume, err := t.registry.getVolumeForAttempt(ctx, request.Name)
	if err != nil {
		return Info{}, err
	}
	if err := t.checkExpiry(ctx, volume, request.Expiry.Times); err != nil || request.DryRun {
		return t.registry.DescribeRecord(volume), err
	}
	// The barrier must publish every write that is timestamped within the range.
	if err := clock.WaitUntilPast(ctx, t.config.Clock, request.Expiry.Times.To); err != nil {
		return Info{}, err
	}
	if err := t.flusher.flushVolume(ctx, flushRequest{Volume: volume.ID, Expiry: &request.Expiry, VolumeName: volume.Name}); err != nil {
		return Info{}, err
	}
	return t.registry.Get(ctx, request.Name)
}

func (t *Trimmer) checkExpiry(ctx context.Context, volume catalog.Volume, times clock.OpenInterval) error {
	if times.From == 0 || times.From >= times.To {
		return fmt.Errorf("%w: the start %s of the range is not a time before its end %s", ErrInvalidArgument, times.From, times.To)
	}
	now, clockErr := clock.ReadConfirmed(ctx, t.config.Clock)
	state, stateErr := t.retention.ReadState(ctx)
	if err := cmp.Or(clockErr, stateErr); err != nil {
		return err
	}
	if err := checkUnlocked(state, expiryAction); err != nil {
		return err
	}
	if state.Hold {
		return errClusterHeld
	}
	volume.AmbiguousTimes = append(state.ListVolumeAmbiguities(volume), volume.AmbiguousTimes...)
	// A bound needs no check if the instant beside it is expired already, so a request can be repeated or extended.
	if volume.FindExpiredTimes(times.From).IsZero() && volume.FindExpiredTimes(times.From+1).IsZero() {
		if err := checkInstant(volume, times.From, now.Latest); err != nil {
			return err
		}
	}
	if volume.FindExpiredTimes(times.To).IsZero() && volume.FindExpiredTimes(times.To-1).IsZero() {
		if err := checkInstant(volume, times.To, now.Latest); err != nil {
			return err
		}
	}
	volume.UpdateExpiredTimes(times)
	// An interrupted restore may need an instant of the range.
	return cmp.Or(checkExpiredVolume(volume), t.plans.CheckNoRestorePlan(ctx, volume.Name))
}

// checkExpiredVolume accepts the record that results from an expiry.
func checkExpiredVolume(volume catalog.Volume) error {
	if len(volume.ExpiredTimes) > MaxExpiredRangeCount {
		return fmt.Errorf("%w: volume %q has the maximum of %d expired ranges; extend or join those that `varve volume show` lists",
			ErrInvalidArgument, volume.Name, MaxExpiredRangeCount)
	}
	return cmp.Or(checkMutable(volume, Precondition{}), checkNotHeld(volume))
}

func (f *Flusher) newExpiryChange(volumeID id.Volume, volumeName string, expiry catalog.VolumeExpiry) destage.Change {
	detail := fmt.Sprintf("after %s and before %s", expiry.Times.From, expiry.Times.To)
	return destage.Change{
		Index: timeindex.Change{Expire: expiry.Times, Events: f.config.newEvents(timeindex.EventExpire, detail)},
		Options: []catalog.Option{
			requireUnlocked(f.retention, expiryAction), f.retention.RequireNoHold(errClusterHeld),
			f.plans.RequireNoRestorePlan(f.tasks.ctx, volumeName), catalog.RequestErasure(volumeID),
		},
		Mutate: func(volume *catalog.Volume) error {
			if expiry.FromAge > 0 || expiry.ToAge > 0 {
				volume.LastExpiry = &expiry
			}
			return checkExpiredVolume(*volume)
		},
	}
}
