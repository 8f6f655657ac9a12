package datapath

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const orphanPollInterval = 250 * time.Millisecond

// orphanedTails keeps the pool reservations of stopped writers. Other volumes would otherwise take the space of their acknowledged writes.
type orphanedTails struct {
	// gates is a set of *spaceGate. They share nothing with their writers, and only run uses them.
	gates      sync.Map
	pollNeeded signal
}

// takeReservations requires the mutex of stopped.
func (o *orphanedTails) takeReservations(stopped *spaceGate) {
	if len(stopped.spans) > 0 {
		core := &writerCore{config: stopped.config, volumeID: stopped.volumeID, epoch: stopped.epoch}
		o.gates.Store(&spaceGate{writerCore: core, account: stopped.account, spans: stopped.spans}, nil)
		stopped.spans = nil
		o.pollNeeded.notify()
	}
}

// run releases each reservation once its writes are published or have a new writer, until ctx ends.
func (o *orphanedTails) run(ctx context.Context) {
	for notify.Wait(ctx, o.pollNeeded) == nil && retry.Sleep(ctx, orphanPollInterval) == nil {
		for key := range o.gates.Range {
			gate := key.(*spaceGate)
			volume, err := gate.config.Catalog.GetVolume(ctx, gate.volumeID)
			switch {
			case err != nil && !errors.Is(err, catalog.ErrNotFound):
			case len(volume.Segments) == 0 || volume.Attachment != nil && volume.Epoch != gate.epoch:
				gate.releaseThrough(math.MaxUint64)
			default:
				gate.releaseThrough(volume.PublishedSequence)
			}
			if len(gate.spans) == 0 {
				o.gates.Delete(gate)
			} else {
				o.pollNeeded.notify()
			}
		}
	}
}
