package volume

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// takeover is a raised epoch whose predecessor may still have an open log and a lease.
type takeover struct {
	volume catalog.Volume
	// fenced is nil if the volume was detached.
	fenced *writerID
	// isOnlyLeaseHolder means that no writer other than fenced can hold a lease.
	isOnlyLeaseHolder bool
}

// writerID identifies the writer of one epoch.
type writerID struct {
	Volume id.Volume
	Epoch  id.Epoch
	Node   id.Node
	Boot   id.Boot
}

func getWriterID(volume catalog.Volume) writerID {
	return writerID{Volume: volume.ID, Epoch: volume.Epoch, Node: volume.Attachment.Node, Boot: volume.Attachment.Boot}
}

// Epochs raises the epochs of volumes, and closes the logs and the lost ranges of earlier ones.
type Epochs struct {
	config *Config
	// allNodesUpSince is nil while a node is down.
	allNodesUpSince atomic.Pointer[time.Time]
}

// raiseEpoch fences the writer of a volume in the catalog. mutate checks the record and
// sets its new attachment, in the same transaction.
func (e *Epochs) raiseEpoch(
	ctx context.Context, volume catalog.Volume, mutate func(*catalog.Volume) error, options ...catalog.Option,
) (result takeover, err error) {
	result.volume, err = e.config.Catalog.UpdateVolume(ctx, volume, func(volume *catalog.Volume) error {
		if result.fenced = nil; volume.Attachment != nil {
			result.fenced = new(getWriterID(*volume))
		}
		// A writer that has opened a segment has outlasted the leases of all earlier epochs.
		result.isOnlyLeaseHolder = len(volume.Segments) > 0 && volume.Segments[len(volume.Segments)-1].Epoch == volume.Epoch
		if err := mutate(volume); err != nil {
			return err
		}
		e.AdvanceEpoch(volume)
		return nil
	}, options...)
	return result, err
}

// closeLog closes the log of the earlier epochs. The lease wait runs in the background,
// so that the caller can load or destage the tail before it calls waitForLease.
func (e *Epochs) closeLog(ctx context.Context, taken takeover) (volume catalog.Volume, waitForLease func(context.Context) error, err error) {
	leaseContext, endLease := context.WithCancel(context.Background())
	if fenced := taken.fenced; fenced != nil {
		go func() {
			_, err := transport.CallTyped[writerID, empty](leaseContext, e.config.Endpoint, fenced.Node, surrenderMethod, *fenced)
			if err == nil && taken.isOnlyLeaseHolder {
				endLease()
			}
		}()
	}
	volume, err = e.config.Log.Recover(ctx, taken.volume)
	if err == nil {
		err = datapath.CheckEpoch(volume, taken.volume.Epoch)
	}
	if err != nil {
		endLease()
		return catalog.Volume{}, nil, err
	}
	// The old writer could renew its lease until the seals, so the wait starts after them.
	go func() {
		defer endLease()
		if volume.LeaseOutstanding {
			_ = retry.Sleep(leaseContext, writelog.LeaseWait) // It fails only if the lease was surrendered.
		}
	}()
	return volume, func(ctx context.Context) error { return notify.Wait(ctx, leaseContext.Done()) }, nil
}

func requireEpoch(epoch id.Epoch) destage.PublisherOptions {
	return destage.PublisherOptions{Check: func(volume catalog.Volume) error { return datapath.CheckEpoch(volume, epoch) }}
}
