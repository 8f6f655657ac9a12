package datapath

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/volume/destage"
	"github.com/varve-storage/varve/internal/volume/tail"
)

// destager publishes the tail, which freezes its active batch when that is full or old. Several
// goroutines hash and put frozen batches, and runPublisher publishes every stored prefix
// of them in one transaction, so the number of transactions adapts to the catalog's latency.
type destager struct {
	*writerCore
	stager    *stager
	sequencer *sequencer
	tail      *memoryTail
	hold      *holdKeeper
	space     *spaceGate
	// onVolumeChanged receives each adopted volume record. It runs under the mutex.
	onVolumeChanged func(catalog.Volume)

	// publisher belongs to the goroutine runPublisher.
	publisher     *destage.Publisher
	publisherJobs chan publisherJob
	storeSlots    *semaphore.Weighted
	stored        map[*tail.Batch]*destage.StoredBatch
	// refusedBatchCount counts the puts for which even the pool's reserve had no room.
	refusedBatchCount int

	batchStored, mergeReady, flushNeeded, reclaimNeeded signal
}

// publisherJob is an operation that needs exclusive use of the publisher.
type publisherJob struct {
	run    func() error
	result chan error
}

// barrier is a position in the order of writes. All later writes have a greater stamp.
type barrier struct {
	sequence id.Sequence
	stamp    clock.Timestamp
}

// flushWrites implements Writer.Flush.
func (d *destager) flushWrites(ctx context.Context, change destage.Change) error {
	position, err := d.freezeStartedWrites(ctx)
	if err != nil {
		return err
	}
	err = d.waitUntilPublished(ctx, position.sequence)
	// The change may free the space that the tail waits for.
	skipsTail := errors.Is(err, pool.ErrFull) && change.DropsHistory()
	if err != nil && !skipsTail {
		return err
	}
	return d.runPublisherJob(ctx, func() error {
		if err := d.publisher.Reload(d.ctx); err != nil {
			return err
		}
		if err := d.sequencer.confirmStamps(position.stamp); err != nil {
			return err
		}
		if change.Index.Time = position.stamp; skipsTail {
			change.Index.Time = d.publisher.GetVolume().PublishedTime
		}
		change.Index.TrimBefore = min(change.Index.TrimBefore, change.Index.Time)
		_ = d.hold.updateHold() // A GC cycle may follow at once. runHoldUpdater retries a failure.
		return d.publisher.Publish(d.ctx, nil, change)
	})
}

// waitUntilPublished returns pool.ErrFull if the pool refuses a batch during the wait.
func (d *destager) waitUntilPublished(ctx context.Context, sequence id.Sequence) error {
	d.mutex.Lock()
	refusedCount := d.refusedBatchCount
	d.mutex.Unlock()
	isPublished := false
	err := d.waitUntil(ctx, func() bool {
		isPublished = d.tail.published >= sequence
		return isPublished || d.refusedBatchCount > refusedCount
	})
	if err == nil && !isPublished {
		return pool.ErrFull
	}
	return err
}

func (d *destager) freezeStartedWrites(ctx context.Context) (barrier, error) {
	d.mutex.Lock()
	staged := slices.Clone(d.stager.groups)
	d.stager.startOpenGroup()
	d.mutex.Unlock()
	if err := d.waitUntil(ctx, func() bool { return len(staged) == 0 || !slices.Contains(d.stager.groups, staged[len(staged)-1]) }); err != nil {
		return barrier{}, err
	}
	d.mutex.Lock()
	position := barrier{sequence: d.sequencer.sequenced, stamp: d.sequencer.takeBarrierStamp()}
	d.mutex.Unlock()
	d.stager.dispatchWrites()
	if err := d.waitUntilAcknowledged(ctx, position.sequence); err != nil {
		return barrier{}, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.tail.freezeBatch()
	d.tail.schedule.expeditePuts()
	return position, nil
}

func (d *destager) waitUntilAcknowledged(ctx context.Context, sequence id.Sequence) error {
	return d.waitUntil(ctx, func() bool { return d.tail.acknowledged >= sequence })
}

// runFlusher flushes when the log wants closed segments to be dropped, and destages when the node needs memory.
func (d *destager) runFlusher() {
	for {
		select {
		case <-d.ctx.Done():
			return
		case <-d.reclaimNeeded:
			d.tail.reclaimMemory(d.config.Budget.getReclaimThreshold())
		case <-d.flushNeeded:
			d.retryUntilStopped("flush", func() error { return d.flushWrites(d.ctx, destage.Change{}) })
		}
	}
}

// startStore requires the mutex.
func (d *destager) startStore(batch *tail.Batch, options pool.PutOptions) {
	d.workers.Go(func() {
		if d.storeSlots.Acquire(d.ctx, 1) != nil {
			return
		}
		defer d.storeSlots.Release(1)
		d.retryUntilStopped("store batch", func() error { return d.storeBatch(batch, options) })
	})
}

func (d *destager) storeBatch(batch *tail.Batch, options pool.PutOptions) error {
	base := d.tail.getImage()
	position := slices.Index(base.Batches, batch)
	if position < 0 {
		return nil // Another node has published the batch.
	}
	base.Batches = base.Batches[:position]
	stored, err := d.config.Destage.StoreBatch(d.withViewCheck(d.ctx, base.View), batch, base, options)
	if errors.Is(err, pool.ErrFull) {
		d.mutex.Lock()
		d.refusedBatchCount++
		d.space.isTailRefused = slices.Contains(d.tail.image.Batches, batch)
		d.broadcastChange()
		d.mutex.Unlock()
		err = errors.Join(err, d.hold.renewReferences(d.withViewCheck))
	}
	if err != nil {
		// The next attempt needs a newer view if this one was collected.
		return errors.Join(err, d.reloadVolume(d.ctx))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// The hold must advance even if no direct put succeeds.
	d.hold.generation = max(d.hold.generation, stored.GetGeneration())
	if slices.Contains(d.tail.image.Batches, batch) {
		d.stored[batch], d.space.isTailRefused = stored, false
		d.batchStored.notify()
	}
	return nil
}

func (d *destager) runPublisher() {
	for d.ctx.Err() == nil {
		select {
		case <-d.ctx.Done():
		case job := <-d.publisherJobs:
			job.result <- d.usePublisher(job.run)
		case <-d.batchStored:
			d.mutex.Lock()
			var change destage.Change
			change.Index.Events = d.sequencer.clock.takeBoundEvents(d.config.Clock.ReadInterval().Earliest)
			d.mutex.Unlock()
			d.publishStoredPrefix("publish", func(prefix []*destage.StoredBatch) error { return d.publisher.Publish(d.ctx, prefix, change) })
		case <-d.mergeReady:
			d.publishStoredPrefix("publish merges", func(prefix []*destage.StoredBatch) error { return d.publisher.PublishMerges(d.ctx, prefix) })
		}
	}
}

func (d *destager) publishStoredPrefix(step string, publish func([]*destage.StoredBatch) error) {
	d.retryUntilStopped(step, func() error {
		return d.usePublisher(func() error {
			prefix, lastStamp := d.listStoredPrefix()
			if err := d.sequencer.confirmStamps(lastStamp); err != nil {
				return err
			}
			return publish(prefix)
		})
	})
}

func (d *destager) runPublisherJob(ctx context.Context, run func() error) error {
	job := publisherJob{run: run, result: make(chan error, 1)}
	select {
	case d.publisherJobs <- job:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-d.ctx.Done():
		return context.Cause(d.ctx)
	}
	select {
	case err := <-job.result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (d *destager) reloadVolume(ctx context.Context) error {
	return d.runPublisherJob(ctx, func() error { return d.publisher.Reload(d.ctx) })
}

// usePublisher runs operation and installs the publisher's state, which may change on failure too.
func (d *destager) usePublisher(operation func() error) error {
	err := operation()
	d.stopIfFenced(err)
	if installErr := d.installPublishedState(); installErr != nil {
		return installErr
	}
	if err != nil && d.ctx.Err() != nil {
		return context.Cause(d.ctx)
	}
	return err
}

// installPublishedState switches reads to the published view, and releases the batches in it.
func (d *destager) installPublishedState() error {
	volume, image := d.publisher.GetVolume(), d.publisher.GetImage()
	d.log.NotePublished(volume)
	// A root from another node may hold writes that this writer has yet to acknowledge.
	// Reading older batches on top of those would mix two states.
	if err := d.waitUntilAcknowledged(d.ctx, volume.PublishedSequence); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.tail.installView(image, volume.PublishedSequence)
	d.space.releaseThrough(volume.PublishedSequence)
	frozen := d.tail.image.Batches
	maps.DeleteFunc(d.stored, func(batch *tail.Batch, _ *destage.StoredBatch) bool { return !slices.Contains(frozen, batch) })
	if len(frozen) > 0 && d.stored[frozen[0]] != nil {
		d.batchStored.notify()
	}
	d.onVolumeChanged(volume)
	if d.hold.mayBeRecorded {
		d.hold.updateNeeded.notify()
	}
	d.broadcastChange()
	return nil
}

func (d *destager) listStoredPrefix() (prefix []*destage.StoredBatch, lastStamp clock.Timestamp) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, batch := range d.tail.image.Batches {
		if d.stored[batch] == nil {
			break
		}
		prefix, lastStamp = append(prefix, d.stored[batch]), batch.GetLastStamp()
	}
	return prefix, lastStamp
}

// withViewCheck makes the get of a collected block fail once view is superseded, also while a holder is down.
// runPublisher must not use the result.
func (d *destager) withViewCheck(ctx context.Context, view *timeindex.View) context.Context {
	return pool.WithAbsenceCheck(ctx, func(ctx context.Context) bool {
		if d.tail.getImage().View == view {
			_ = d.reloadVolume(ctx) // The next check retries.
		}
		return d.tail.getImage().View != view || d.ctx.Err() != nil
	})
}
