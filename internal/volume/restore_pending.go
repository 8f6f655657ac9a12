package volume

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/volume/datapath"
)

// A restore takes its stamp before its publish, so a root that is pinned in between lacks it at later instants.
// The restore therefore stores a catalog.PendingRestore before it reads the clock, and commits only if that remains.
// A reader of an unpublished instant waits for the commit, or deletes the record, which forces a later stamp.
const (
	// pendingRestoreTimeout doubles with each attempt of a restore, so that readers cannot starve a slow one.
	pendingRestoreTimeout      = 2 * time.Second
	maxPendingRestoreTimeout   = 32 * time.Second
	pendingRestorePollInterval = 20 * time.Millisecond
)

var errStampRevoked = errors.New("a reader has revoked the stamp of the restore")

func hasPendingRestore(volume catalog.Volume) bool {
	return volume.PendingRestore.Pin != 0 && volume.PendingRestore.Epoch == volume.Epoch
}

// storePendingRestore returns the record of volume with pending.
func (r *Restorer) storePendingRestore(ctx context.Context, volume catalog.Volume, pending catalog.PendingRestore) (catalog.Volume, error) {
	return r.config.Catalog.UpdateVolume(ctx, volume, func(volume *catalog.Volume) error {
		volume.PendingRestore = pending
		return datapath.CheckEpoch(*volume, pending.Epoch)
	})
}

// resolvePendingRestore returns once the restore that is pending at the call, if any, has committed or lost its stamp.
func (p *pinner) resolvePendingRestore(ctx context.Context, volumeID id.Volume) error {
	volume, err := p.config.Catalog.GetVolume(ctx, volumeID)
	if err != nil || !hasPendingRestore(volume) {
		return err
	}
	pending := volume.PendingRestore
	timeout := pendingRestoreTimeout
	for range pending.Attempt {
		timeout = min(2*timeout, maxPendingRestoreTimeout)
	}
	for start := time.Now(); ; {
		volume, err := p.config.Catalog.GetVolume(ctx, volumeID)
		if err != nil || !hasPendingRestore(volume) || volume.PendingRestore != pending {
			return err
		}
		if time.Since(start) >= timeout {
			_, err := p.config.Catalog.UpdateVolume(ctx, volume, func(volume *catalog.Volume) error {
				if volume.PendingRestore == pending {
					volume.PendingRestore = catalog.PendingRestore{}
				}
				return nil
			})
			return err
		}
		if err := retry.Sleep(ctx, pendingRestorePollInterval); err != nil {
			return err
		}
	}
}
