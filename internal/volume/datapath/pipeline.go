package datapath

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/volume/destage"
	"github.com/varve-storage/varve/internal/volume/tail"
)

// Destage is a pipeline. The active batch is frozen when it is full or old. Several
// goroutines hash and put frozen batches, and runPublisher publishes every stored prefix
// of them in one transaction, so the number of transactions adapts to the catalog's latency.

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

// Flush publishes all writes that started before the call, and then change, at a stamp
// after those writes. It also adopts the changes that other nodes made to the volume record.
func (w *Writer) Flush(ctx context.Context, change destage.Change) error {
	position, err := w.freezeStartedWrites(ctx)
	if err != nil {
		return err
	}
	err = w.waitUntilPublished(ctx, position.sequence)
	// A trim may free the space that the tail waits for.
	skipsTail := errors.Is(err, pool.ErrFull) && change.Index.TrimBefore != 0
	if err != nil && !skipsTail {
		return err
	}
	return w.runPublisherJob(ctx, func() error {
		if err := w.publisher.Reload(w.ctx); err != nil {
			return err
		}
		if err := w.confirmStamps(position.stamp); err != nil {
			return err
		}
		if change.Index.Time = position.stamp; skipsTail {
			change.Index.Time = w.publisher.GetVolume().PublishedTime
		}
		change.Index.TrimBefore = min(change.Index.TrimBefore, change.Index.Time)
		_ = w.updateHold() // A GC cycle may follow at once. runHoldUpdater retries a failure.
		return w.publisher.Publish(w.ctx, nil, change)
	})
}

// waitUntilPublished returns pool.ErrFull if the pool refuses a batch during the wait.
func (w *Writer) waitUntilPublished(ctx context.Context, sequence id.Sequence) error {
	w.mutex.Lock()
	refusedCount := w.refusedBatchCount
	w.mutex.Unlock()
	isPublished := false
	err := w.waitUntil(ctx, func() bool {
		isPublished = w.published >= sequence
		return isPublished || w.refusedBatchCount > refusedCount
	})
	if err == nil && !isPublished {
		return pool.ErrFull
	}
	return err
}

func (w *Writer) freezeStartedWrites(ctx context.Context) (barrier, error) {
	w.mutex.Lock()
	staged := slices.Clone(w.direct.groups)
	w.startOpenGroup()
	w.mutex.Unlock()
	if err := w.waitUntil(ctx, func() bool { return len(staged) == 0 || !slices.Contains(w.direct.groups, staged[len(staged)-1]) }); err != nil {
		return barrier{}, err
	}
	w.mutex.Lock()
	position := barrier{sequence: w.sequenced, stamp: w.takeBarrierStamp()}
	w.mutex.Unlock()
	w.Dispatch()
	return position, w.waitUntil(ctx, func() bool {
		if w.acknowledged < position.sequence {
			return false
		}
		w.freezeBatch()
		w.schedule.expeditePuts()
		return true
	})
}

// runFlusher flushes when the log wants closed segments to be dropped.
func (w *Writer) runFlusher() {
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-w.flushNeeded:
			w.retryUntilStopped("flush", func() error { return w.Flush(w.ctx, destage.Change{}) })
		}
	}
}

// startBatchTimer requires w.mutex. The jitter spreads the publishes of volumes that start together.
func (w *Writer) startBatchTimer() {
	age := w.config.Budget.limits.BatchAge
	w.batchTimer = time.AfterFunc(age*3/4+rand.N(age/2+1), func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.freezeBatch()
	})
}

// stopBatchTimer requires w.mutex.
func (w *Writer) stopBatchTimer() {
	if w.batchTimer != nil {
		w.batchTimer.Stop()
	}
}

// freezeFullBatch requires w.mutex.
func (w *Writer) freezeFullBatch() {
	if w.active.GetMemoryBytes() >= w.config.Budget.getBatchLimit() {
		w.freezeBatch()
	}
}

// freezeBatch requires w.mutex.
func (w *Writer) freezeBatch() {
	if w.active.IsEmpty() || w.ctx.Err() != nil {
		return
	}
	w.stopBatchTimer()
	w.startStore(w.active)
	w.active = new(tail.Batch)
}

// startStore requires w.mutex.
func (w *Writer) startStore(batch *tail.Batch) {
	w.image.Batches = append(slices.Clip(w.image.Batches), batch)
	ctx := pool.WithPacing(w.ctx, w.schedule.planPut(time.Now()))
	if len(w.image.Batches) > maxPacedBatchCount {
		w.schedule.expeditePuts()
	}
	w.workers.Go(func() {
		if w.storeSlots.Acquire(w.ctx, 1) != nil {
			return
		}
		defer w.storeSlots.Release(1)
		w.retryUntilStopped("store batch", func() error { return w.storeBatch(ctx, batch) })
	})
}

func (w *Writer) storeBatch(ctx context.Context, batch *tail.Batch) error {
	base := w.getImage()
	position := slices.Index(base.Batches, batch)
	if position < 0 {
		return nil // Another node has published the batch.
	}
	base.Batches = base.Batches[:position]
	stored, err := w.config.Destage.StoreBatch(w.withViewCheck(ctx, base.View), batch, base)
	w.config.Budget.adaptToPoolSpace()
	if errors.Is(err, pool.ErrFull) {
		w.mutex.Lock()
		w.refusedBatchCount++
		w.broadcastChange()
		w.mutex.Unlock()
		err = errors.Join(err, w.renewReferences())
	}
	if err != nil {
		// The next attempt needs a newer view if this one was collected.
		return errors.Join(err, w.reloadVolume(w.ctx))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The hold must advance even if no direct put succeeds.
	w.hold.generation = max(w.hold.generation, stored.GetGeneration())
	if slices.Contains(w.image.Batches, batch) {
		w.stored[batch] = stored
		w.batchStored.notify()
	}
	return nil
}

func (w *Writer) getImage() tail.Image {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.image
}

// retryUntilStopped repeats operation until it succeeds or the writer stops.
func (w *Writer) retryUntilStopped(step string, operation func() error) {
	_ = retry.UntilSuccess(w.ctx, func() error { // The only error is the end of w.ctx.
		err := operation()
		if err != nil && w.ctx.Err() == nil {
			w.logger.Warn("destage failed and will be retried", "step", step, "error", err)
		}
		return err
	})
}

func (w *Writer) runPublisher() {
	for w.ctx.Err() == nil {
		select {
		case <-w.ctx.Done():
		case job := <-w.publisherJobs:
			job.result <- w.usePublisher(job.run)
		case <-w.batchStored:
			w.mutex.Lock()
			var change destage.Change
			change.Index.Events = w.clock.takeBoundEvents(w.config.Clock.ReadInterval().Earliest)
			w.mutex.Unlock()
			w.publishStoredPrefix("publish", func(prefix []*destage.StoredBatch) error { return w.publisher.Publish(w.ctx, prefix, change) })
		case <-w.mergeReady:
			w.publishStoredPrefix("publish merges", func(prefix []*destage.StoredBatch) error { return w.publisher.PublishMerges(w.ctx, prefix) })
		}
	}
}

func (w *Writer) publishStoredPrefix(step string, publish func([]*destage.StoredBatch) error) {
	w.retryUntilStopped(step, func() error {
		return w.usePublisher(func() error {
			prefix, lastStamp := w.listStoredPrefix()
			if err := w.confirmStamps(lastStamp); err != nil {
				return err
			}
			return publish(prefix)
		})
	})
}

func (w *Writer) runPublisherJob(ctx context.Context, run func() error) error {
	job := publisherJob{run: run, result: make(chan error, 1)}
	select {
	case w.publisherJobs <- job:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
	select {
	case err := <-job.result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (w *Writer) reloadVolume(ctx context.Context) error {
	return w.runPublisherJob(ctx, func() error { return w.publisher.Reload(w.ctx) })
}

func (w *Writer) stopIfFenced(err error) {
	if errors.Is(err, ErrFenced) || errors.Is(err, catalog.ErrNotFound) {
		w.cancel(err)
	}
}

// usePublisher runs operation and installs the publisher's state, which may change on failure too.
func (w *Writer) usePublisher(operation func() error) error {
	err := operation()
	w.stopIfFenced(err)
	if installErr := w.installPublishedState(); installErr != nil {
		return installErr
	}
	if err != nil && w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return err
}

// installPublishedState switches reads to the published view, and releases the batches in it.
func (w *Writer) installPublishedState() error {
	volume, image := w.publisher.GetVolume(), w.publisher.GetImage()
	w.log.NotePublished(volume)
	// A root from another node may hold writes that this writer has yet to acknowledge.
	// Reading older batches on top of those would mix two states.
	return w.waitUntil(w.ctx, func() bool {
		if w.acknowledged < volume.PublishedSequence {
			return false
		}
		w.image.View, w.image.Reader, w.published = image.View, image.Reader, volume.PublishedSequence
		w.dropPublishedRecords()
		w.installSettings(volume)
		if w.hold.mayBeRecorded {
			w.holdChanged.notify()
		}
		w.broadcastChange()
		return true
	})
}

// dropPublishedRecords also cuts a batch that another node has published in part, because the
// blocks of its published references may expire. It requires w.mutex.
func (w *Writer) dropPublishedRecords() {
	cutBatch := func(batch *tail.Batch) *tail.Batch {
		suffix := batch.GetSuffix(w.published)
		w.addUsage(suffix.GetMemoryBytes() - batch.GetMemoryBytes())
		return suffix
	}
	frozen := w.image.Batches
	w.image.Batches = nil
	for _, batch := range frozen {
		suffix := cutBatch(batch)
		if suffix == batch {
			w.image.Batches = append(w.image.Batches, batch)
			continue
		}
		if delete(w.stored, batch); !suffix.IsEmpty() {
			w.startStore(suffix)
		}
	}
	if len(w.image.Batches) > 0 && w.stored[w.image.Batches[0]] != nil {
		w.batchStored.notify()
	}
	if w.active = cutBatch(w.active); w.active.IsEmpty() {
		w.stopBatchTimer()
	}
}

func (w *Writer) listStoredPrefix() (prefix []*destage.StoredBatch, lastStamp clock.Timestamp) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, batch := range w.image.Batches {
		if w.stored[batch] == nil {
			break
		}
		prefix, lastStamp = append(prefix, w.stored[batch]), batch.GetLastStamp()
	}
	return prefix, lastStamp
}
