package volume

import (
	"cmp"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// DefaultRetention is the retention of a volume that is created without one.
	DefaultRetention = 7 * 24 * time.Hour
	// MinRetention is the shortest retention of a volume.
	MinRetention = 5 * time.Second
	// MaxRetention is the longest retention of a volume.
	MaxRetention = 3650 * 24 * time.Hour
	// MaxSizeBytes is the largest size of a volume: 1 PiB.
	MaxSizeBytes = 1 << 50
)

func wrapInvalidArgument(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
}

// roundSize returns sizeBytes rounded up to whole blocks.
func roundSize(sizeBytes uint64) (uint64, error) {
	if sizeBytes == 0 || sizeBytes > MaxSizeBytes {
		return 0, fmt.Errorf("%w: size %d is not between 1 byte and 1 PiB", ErrInvalidArgument, sizeBytes)
	}
	return (sizeBytes + block.Size - 1) / block.Size * block.Size, nil
}

func checkRetention(retention time.Duration) error {
	if retention < MinRetention || retention > MaxRetention {
		return fmt.Errorf("%w: retention %s is not between %s and %d days", ErrInvalidArgument, retention, MinRetention, MaxRetention/(24*time.Hour))
	}
	return nil
}

func checkNotDeleted(volume catalog.Volume) error {
	if isPurged(volume) {
		return fmt.Errorf("%w: %q was deleted at %s and its history is gone; clone one of its snapshots instead", ErrDeleted, volume.Name, volume.DeletedAt)
	}
	if volume.DeletedAt != 0 {
		return fmt.Errorf("%w: %q was deleted at %s; run `varve volume undelete %s` first", ErrDeleted, volume.Name, volume.DeletedAt, volume.Name)
	}
	return nil
}

func checkNotLeaving(volume catalog.Volume) error {
	if volume.Leaving == catalog.UnconfirmedMove {
		return fmt.Errorf("%w, or may have since the catalog's backup: %q is usable once every paired cluster has answered and its owner is proved, "+
			"or after `varve cluster claim`; see `varve cluster status`", ErrMoving, volume.Name)
	}
	if volume.Leaving == catalog.UnrecordedPromotion {
		return fmt.Errorf("%w: %q is usable once three nodes have recorded its promotion; see `varve standby list`", ErrMoving, volume.Name)
	}
	if volume.Leaving != 0 {
		return fmt.Errorf("%w: see `varve volume moves`, or run `varve volume move %s --abort`", ErrMoving, volume.Name)
	}
	return nil
}

// checkMutable accepts a volume that satisfies precondition and whose content may change.
func checkMutable(volume catalog.Volume, precondition Precondition) error {
	if err := cmp.Or(checkNotLeaving(volume), checkNotDeleted(volume)); err != nil {
		return err
	}
	if precondition.Volume != 0 && precondition != getPrecondition(volume) {
		return fmt.Errorf("%w: volume %q has ID %s and epoch %d, expected ID %s and epoch %d; run the command again",
			ErrPreconditionFailed, volume.Name, volume.ID, volume.Epoch, precondition.Volume, precondition.Epoch)
	}
	return nil
}

// checkTakeover accepts a volume whose epoch a command may raise.
func checkTakeover(volume catalog.Volume, precondition Precondition, force bool) error {
	if err := checkMutable(volume, precondition); err != nil {
		return err
	}
	if volume.Attachment != nil && !force {
		return fmt.Errorf("%w: %q has a writer on node %s; detach it, or use --force to fence that writer", ErrAttached, volume.Name, volume.Attachment.Node)
	}
	return nil
}

func getPrecondition(volume catalog.Volume) Precondition {
	return Precondition{Volume: volume.ID, Epoch: volume.Epoch}
}
