package volume

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

const stopFencedTimeout = time.Second

// takeover is a raised epoch whose predecessor may still have an open log.
type takeover struct {
	volume catalog.Volume
	// fenced is nil if the volume was detached.
	fenced *writerID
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
		if err := mutate(volume); err != nil {
			return err
		}
		e.AdvanceEpoch(volume)
		return nil
	}, options...)
	return result, err
}

// closeLog closes the log of the earlier epochs, whose writers can then confirm no read. One of cluster
// version 2 may still have a lease. The caller can load or destage the tail before it calls waitForLease.
func (e *Epochs) closeLog(ctx context.Context, taken takeover) (volume catalog.Volume, waitForLease func(context.Context) error, err error) {
	if fenced := taken.fenced; fenced != nil {
		go func() { // Without this, the requests of a fenced writer wait until it reaches the catalog.
			ctx, cancel := context.WithTimeout(context.Background(), stopFencedTimeout)
			defer cancel()
			_, _ = transport.CallTyped[writerID, empty](ctx, e.config.Endpoint, fenced.Node, stopFencedMethod, *fenced)
		}()
	}
	volume, err = e.config.Log.Recover(ctx, taken.volume)
	if err == nil {
		err = datapath.CheckEpoch(volume, taken.volume.Epoch)
	}
	if err != nil {
		return catalog.Volume{}, nil, err
	}
	leaseEnd := time.Now() // The old writer could renew its lease until the seals.
	if volume.LeaseOutstanding {
		leaseEnd = leaseEnd.Add(writelog.LeaseWait)
	}
	return volume, func(ctx context.Context) error { return retry.Sleep(ctx, time.Until(leaseEnd)) }, nil
}

func requireEpoch(epoch id.Epoch) destage.PublisherOptions {
	return destage.PublisherOptions{Check: func(volume catalog.Volume) error { return datapath.CheckEpoch(volume, epoch) }}
}
