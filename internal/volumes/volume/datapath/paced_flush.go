package datapath

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

const (
	// pacingLifetime exceeds the longest interval between the paced flushes of a volume.
	pacingLifetime = time.Minute
	// maxIndexPutDelay is the least that lets a put share its sync in a cluster of any size.
	maxIndexPutDelay = 450 * time.Millisecond
)

// ErrDeferred reports a paced flush that has left writes in the log, because the node has a burst.
var ErrDeferred = errors.New("destage is deferred")

// flushPacing is the put delay of a volume that has paced flushes. It applies to the batches that fill between them too.
type flushPacing struct {
	putDelay time.Duration
	endTime  time.Time
}

// getPutDelay returns zero if the volume has had no recent paced flush.
func (p flushPacing) getPutDelay() time.Duration {
	if time.Now().After(p.endTime) {
		return 0
	}
	return p.putDelay
}

// FlushPaced is Flush for a caller that repeats it periodically. Its puts wait up to putDelay to share messages and
// syncs with those of other volumes, and become urgent soon after. During a burst, it returns ErrDeferred instead.
func (w *Writer) FlushPaced(ctx context.Context, putDelay time.Duration) error {
	d := &w.destager
	if d.config.Scheduler.HasBurst() {
		return ErrDeferred
	}
	d.mutex.Lock()
	d.pacing = flushPacing{putDelay: putDelay, endTime: time.Now().Add(pacingLifetime)}
	d.mutex.Unlock()
	return d.flushWrites(ctx, destage.Change{}, flushPaced)
}

// getUrgencyDelay returns how long a flush leaves the destage to the scheduler. It requires the mutex.
func (d *destager) getUrgencyDelay(mode flushMode) time.Duration {
	switch {
	case mode == flushPaced:
		return d.pacing.putDelay + maxIndexPutDelay/2
	case mode == flushInBackground && d.config.Scheduler.HasCommits():
		return maxBackgroundFlushDelay
	}
	return 0
}

// getIndexPutOptions paces the pages of a publish like its data. It requires the mutex.
func (d *destager) getIndexPutOptions() pool.PutOptions {
	if frozen := d.tail.frozen; len(frozen) > 0 && frozen[0].maxPutDelay > 0 && d.pacing.getPutDelay() > 0 {
		return pool.PutOptions{Flow: d.tail.urgency.flow, MaxDelay: min(d.pacing.putDelay, maxIndexPutDelay)}
	}
	return pool.PutOptions{}
}
