package volume

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
)

// A restore or resize of a detached volume takes its timestamp before its publish, so a root that is pinned in between lacks it
// at later instants. It therefore stores a catalog.PendingStamp before it reads the clock, and commits only if that remains.
// A reader of an unpublished instant waits for the commit, or deletes the record, which forces a later timestamp.
const (
	// pendingStampTimeout doubles with each attempt, so that readers cannot starve a slow publish.
	pendingStampTimeout      = 2 * time.Second
	maxPendingStampTimeout   = 32 * time.Second
	pendingStampPollInterval = 20 * time.Millisecond
)

var errTimestampRevoked = errors.New("another command has revoked the stamp of the publish")

func hasPendingStamp(volume catalog.Volume) bool {
	return volume.PendingStamp.ID != 0 && volume.PendingStamp.Epoch == volume.Epoch
}

// publishWithTimestamp calls publish with the record of volume and a new PendingStamp, until it does not return errTimestampRevoked.
func (f *Flusher) publishWithTimestamp(ctx context.Context, volume catalog.Volume, publish func(catalog.Volume) error) error {
	for pending := (catalog.PendingStamp{Epoch: volume.Epoch, ID: id.NewRandom[id.Pin]()}); ; pending.Attempt++ {
		// Two commands that replaced each other's record at once would never commit.
		if pending.Attempt > 0 {
			if err := f.resolvePendingStamp(ctx, volume.ID); err != nil {
				return err
			}
		}
		updated, err := f.config.Catalog.UpdateVolume(ctx, volume, func(volume *catalog.Volume) error {
			volume.PendingStamp = pending
			return datapath.CheckEpoch(*volume, pending.Epoch)
		})
		if err == nil {
			err = publish(updated)
		}
		if !errors.Is(err, errTimestampRevoked) {
			return err
		}
	}
}

// commitTimestamp removes pending from volume in the transaction that publishes at timestamp. It fails if
// a reader may have seen a later instant: one that has revoked pending, or one that a trim has published.
func commitTimestamp(volume *catalog.Volume, pending catalog.PendingStamp, timestamp clock.Timestamp) error {
	if volume.PendingStamp != pending || volume.PublishedTime > timestamp {
		return errTimestampRevoked
	}
	volume.PendingStamp = catalog.PendingStamp{}
	return nil
}

// resolvePendingStamp returns once the timestamp that is pending at the call, if any, is committed or revoked.
func (f *Flusher) resolvePendingStamp(ctx context.Context, volumeID id.Volume) error {
	volume, err := f.config.Catalog.GetVolume(ctx, volumeID)
	if err != nil || !hasPendingStamp(volume) {
		return err
	}
	pending, timeout := volume.PendingStamp, pendingStampTimeout
	for range pending.Attempt {
		timeout = min(2*timeout, maxPendingStampTimeout)
	}
	for start := time.Now(); time.Since(start) < timeout; {
		if err := retry.Sleep(ctx, pendingStampPollInterval); err != nil {
			return err
		}
		if volume, err = f.config.Catalog.GetVolume(ctx, volumeID); err != nil || !hasPendingStamp(volume) || volume.PendingStamp != pending {
			return err
		}
	}
	_, err = f.config.Catalog.UpdateVolume(ctx, volume, func(volume *catalog.Volume) error {
		if volume.PendingStamp == pending {
			volume.PendingStamp = catalog.PendingStamp{}
		}
		return nil
	})
	return err
}

// resizeDetachedVolume publishes the resize of request at the present. volume has no log.
func (f *Flusher) resizeDetachedVolume(ctx context.Context, volume catalog.Volume, request flushRequest) error {
	return f.publishWithTimestamp(ctx, volume, func(volume catalog.Volume) error {
		reading, err := clock.ReadConfirmed(ctx, f.config.Clock)
		if err != nil {
			return err
		}
		now := reading.Latest
		if err := clock.WaitUntilPast(ctx, f.config.Clock, now); err != nil {
			return err
		}
		publisher, err := f.destage.OpenPublisher(ctx, volume, requireEpoch(volume.Epoch))
		if err != nil {
			return err
		}
		defer publisher.Close()
		change := f.newChange(request)
		change.Index.Time = max(volume.PublishedTime, now)
		checkVolume := change.Mutate
		change.Mutate = func(current *catalog.Volume) error {
			return cmp.Or(checkVolume(current), commitTimestamp(current, volume.PendingStamp, change.Index.Time))
		}
		return publisher.Publish(ctx, nil, change)
	})
}
