package catalog

import (
	"context"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/id"
)

const (
	// PeerCollection holds the paired clusters.
	PeerCollection = "peer"
	// ExpectedPeerCollection holds the names of the clusters that a restore must ask, whether or not the backup has them.
	ExpectedPeerCollection = "restore-peer"
	// UnconfirmedMove is the Volume.Leaving of a restored volume that may have moved to a peer after the backup.
	UnconfirmedMove id.Move = math.MaxUint64
	// unconfirmedKey exists while any volume may have UnconfirmedMove.
	unconfirmedKey = "restore/unconfirmed"
)

// ErrOwnershipUnconfirmed refuses a GC cycle on a restored catalog, which lacks the pins
// of the moves that started after its backup.
var ErrOwnershipUnconfirmed = errors.New("the catalog was restored, and garbage collection waits until every peer has answered or is unpaired")

func requireConfirmedOwnership(tx *Transaction) error {
	entry, err := tx.readEntry(unconfirmedKey)
	if entry.Revision != 0 {
		return ErrOwnershipUnconfirmed
	}
	return err
}

// IsOwnershipUnconfirmed reports whether the catalog was restored and needs ConfirmOwnership.
func (c *Catalog) IsOwnershipUnconfirmed(ctx context.Context) (bool, error) {
	entry, err := c.getEntry(ctx, unconfirmedKey)
	return entry.Revision != 0, err
}

// ConfirmOwnership lets the restored volumes be used. Those that a peer owns must have been removed.
func (c *Catalog) ConfirmOwnership(ctx context.Context) error {
	volumes, err := c.ListVolumes(ctx)
	var updates errgroup.Group
	updates.SetLimit(bulkConcurrency)
	for _, volume := range volumes {
		updates.Go(func() error {
			_, err := c.UpdateVolume(ctx, volume, func(volume *Volume) error {
				if volume.Leaving == UnconfirmedMove {
					volume.Leaving = 0
				}
				return nil
			})
			return err
		})
	}
	if err := errors.Join(err, updates.Wait()); err != nil {
		return err
	}
	_, err = c.Transact(ctx, func(tx *Transaction) error { return tx.deleteKey(unconfirmedKey) })
	return err
}
