package datapath

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

const (
	// A put may wait delayedFillCount times as long as its batch took to fill, to share its messages with other puts.
	delayedFillCount = 2
	// maxDelayedBatchCount is the most unpublished batches with which it may.
	maxDelayedBatchCount = destage.StoreConcurrency - 1
	// maxPutDelay is below the floor delay of an automatic GC cycle, which therefore repeats no delayed put.
	maxPutDelay = 28 * time.Second
	// Beside commits, such a put is spread over 1/spreadFillDivisor of its batch's fill time, which the log has room for, up to maxSpreadDuration.
	spreadFillDivisor, maxSpreadDuration = 3, 2 * time.Second
)

// flushMode says what a flush does about the writes before it.
type flushMode uint8

const (
	// flushUrgently publishes them ahead of all deferrable work.
	flushUrgently flushMode = iota
	// flushIfShort is flushUrgently for a short tail. It leaves a long one, and publishes its change before it.
	flushIfShort
	// flushInBackground is flushIfShort that yields to commits: it is urgent only after maxBackgroundFlushDelay, and leaves any tail of a congested node.
	flushInBackground
	// flushWhenScheduled waits for their destage.
	flushWhenScheduled
	// flushPaced implements Writer.FlushPaced.
	flushPaced
)

// destager publishes the tail, which freezes its active batch when that is full or old. Several
// goroutines hash and put frozen batches, and runPublisher publishes every stored prefix
// of them in one transaction, so the number of transactions adapts to the catalog's latency.
type destager struct {
	*writerCore
	stager    *stager
	sequencer *sequencer
	tail      *logTail
	gcHold    *gcHoldKeeper
	space     *spaceGate
	// onVolumeChanged receives each adopted volume record. It runs under the mutex.
	onVolumeChanged func(catalog.Volume)

	// publisher belongs to the goroutine runPublisher.
	publisher     *destage.Publisher
	publisherJobs chan publisherJob
	// payloads reads the evicted batches.
	payloads      tail.Log
	storeCount    int
	publishedTime clock.Timestamp
	// flushedSequence is the end of the last batch that a flush froze.
	flushedSequence id.Sequence
	// refusedBatchCount counts the puts for which even the pool's reserve had no room.
	refusedBatchCount int
	pacing            flushPacing

	batchStored, mergeReady, flushNeeded, reloadNeeded signal
}

const maxBackgroundFlushDelay = 3 * time.Second

// maxPublisherDelay is far above the time of a publish that repeats no put.
const maxPublisherDelay = 500 * time.Millisecond

// publisherJob is an operation that needs exclusive use of the publisher.
type publisherJob struct {
	run    func() error
	result chan error
}

// barrier is a position in the order of writes. All later writes have a greater timestamp.
type barrier struct {
	sequence  id.Sequence
	timestamp clock.Timestamp
}

// flushWrites implements Writer.Flush. It waits for the old index pages of another cluster itself, because the publisher must not.
func (d *destager) flushWrites(ctx context.Context, change destage.Change, mode flushMode) error {
	for {
		err := d.attemptFlush(ctx, change, mode)
		remoteWait, isRemote := errors.AsType[*pool.RemoteWaitError](err)
		if !isRemote {
			return err
		}
		if err := d.waitForRemoteBlocks(ctx, remoteWait); err != nil {
			return err
		}
	}
}

// waitForRemoteBlocks leaves a failed get to the next attempt, which may no longer need the blocks.
func (d *destager) waitForRemoteBlocks(ctx context.Context, remoteWait *pool.RemoteWaitError) error {
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.ctx, cancel)()
	_ = remoteWait.WaitForBlocks(waitContext)
	return cmp.Or(context.Cause(ctx), context.Cause(d.ctx))
}

func (d *destager) attemptFlush(ctx context.Context, change destage.Change, mode flushMode) error {
	position, err := d.freezeStartedWrites(ctx)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	skipsTail := d.canSkipTail(change, mode)
	d.mutex.Unlock()
	if !skipsTail {
		err = d.waitUntilPublished(ctx, position.sequence, mode)
		// The change may free the space that the tail waits for.
		skipsTail = errors.Is(err, pool.ErrFull) && change.DropsHistory()
	}
	if err != nil && !skipsTail {
		return err
	}
	return d.runPublisherJob(ctx, func() error {
		if err := d.publisher.Reload(d.ctx); err != nil {
			return err
		}
		if err := d.sequencer.confirmTimestamps(d.ctx, position.timestamp); err != nil {
			return err
		}
		if change.Index.Time = position.timestamp; skipsTail {
			change.Index.Time = d.publisher.GetVolume().PublishedTime
		}
		change.Index.TrimBefore = min(change.Index.TrimBefore, change.Index.Time)
		_ = d.gcHold.updateGCHold() // A GC cycle may follow at once. runGCHoldUpdater retries a failure.
		if change.DropsHistory() {
			return d.publisher.Publish(pool.WithRemoteWaitLimit(d.ctx), nil, change)
		}
		return d.publisher.Publish(d.ctx, nil, change)
	})
}

// canSkipTail requires the mutex.
func (d *destager) canSkipTail(change destage.Change, mode flushMode) bool {
	switch mode {
	case flushIfShort:
		return !d.tail.isShort()
	case flushInBackground:
		trimsOnlyPublished := change.Index.TrimBefore != 0 && change.Index.TrimBefore <= d.publishedTime
		return !d.tail.isShort() || d.config.Scheduler.IsCongested() || trimsOnlyPublished && d.config.Scheduler.HasCommits()
	}
	return false
}

// waitUntilPublished returns pool.ErrFull if the pool refuses a batch during the wait.
func (d *destager) waitUntilPublished(ctx context.Context, sequence id.Sequence, mode flushMode) error {
	d.mutex.Lock()
	refusedCount, byteCount, start := d.refusedBatchCount, d.tail.cost.Bytes, time.Now()
	urgencyDelay := d.getUrgencyDelay(mode)
	d.mutex.Unlock()
	isPublished := false
	hasEnded := func() bool {
		isPublished = d.tail.published >= sequence
		return isPublished || d.refusedBatchCount > refusedCount
	}
	isUrgent, isDelayed := mode != flushWhenScheduled, urgencyDelay > 0
	if isDelayed {
		delayCtx, cancel := context.WithTimeout(ctx, urgencyDelay)
		_ = d.waitUntil(delayCtx, hasEnded) // The next wait reports any error but the timeout.
		cancel()
	}
	if mode == flushPaced && !isPublished && d.config.Scheduler.HasBurst() {
		return ErrDeferred
	}
	if isUrgent && !isPublished {
		endExpedition := d.tail.urgency.flow.Expedite()
		defer endExpedition()
	}
	err := d.waitUntil(ctx, hasEnded)
	if err == nil && !isPublished {
		return pool.ErrFull
	}
	if err == nil && isUrgent && !isDelayed {
		d.config.Budget.recordUrgentDestage(byteCount, time.Since(start))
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
	position := barrier{sequence: d.sequencer.sequenced, timestamp: d.sequencer.takeBarrierTimestamp()}
	d.mutex.Unlock()
	d.stager.dispatchWrites()
	if err := d.waitUntilAcknowledged(ctx, position.sequence); err != nil {
		return barrier{}, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.flushedSequence = d.tail.acknowledged
	d.tail.freezeBatch()
	return position, nil
}

func (d *destager) waitUntilAcknowledged(ctx context.Context, sequence id.Sequence) error {
	return d.waitUntil(ctx, func() bool { return d.tail.acknowledged >= sequence })
}

// requireRedundancy is writelog.Callbacks.OnDestageNeeded.
func (d *destager) requireRedundancy() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.tail.urgency.requireRedundancy(d.sequencer.sequenced, d.tail.cost.BudgetBytes)
	d.flushNeeded.notify()
}

// runFlusher drops the closed segments after requireRedundancy.
func (d *destager) runFlusher() {
	for notify.Wait(d.ctx, d.flushNeeded) == nil {
		d.retryUntilStopped("flush", func() error { return d.flushWrites(d.ctx, destage.Change{}, flushWhenScheduled) })
	}
}

// startStores requires the mutex.
func (d *destager) startStores() {
	frozen := d.tail.frozen
	for _, batch := range frozen[:min(len(frozen), destage.MaxPublishBatchCount)] {
		if batch.isStoring || batch.stored != nil || d.storeCount == destage.StoreConcurrency || d.ctx.Err() != nil {
			continue
		}
		if len(frozen) <= maxDelayedBatchCount && batch.GetCachedBytes() > 0 && d.tail.urgency.floorRate == 0 {
			d.setPutDelays(batch)
		}
		batch.isStoring = true
		d.storeCount++
		d.workers.Go(func() {
			d.retryUntilStopped("store batch", func() error { return d.storeBatch(batch) })
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.storeCount--
			d.startStores()
		})
	}
}

// setPutDelays spreads no put that a flush waits for, or soon will. It requires the mutex.
func (d *destager) setPutDelays(batch *frozenBatch) {
	fillDuration, pacedDelay := batch.freezeTime.Sub(batch.firstWriteTime), d.pacing.getPutDelay()
	batch.maxPutDelay = cmp.Or(pacedDelay, min(delayedFillCount*fillDuration, maxPutDelay))
	if pacedDelay == 0 && batch.GetLastSequence() > d.flushedSequence && d.config.Scheduler.HasCommits() {
		batch.spreadDeadline = batch.freezeTime.Add(min(fillDuration/spreadFillDivisor, maxSpreadDuration))
	}
}

// getBase returns the state before batch, unless another node has published that.
func (d *destager) getBase(batch *tail.Batch) (_ tail.Image, isUnpublished bool) {
	base := d.addViewCheck(d.tail.getImage())
	position := slices.Index(base.Batches, batch)
	if position < 0 {
		return tail.Image{}, false
	}
	base.Batches, base.Log = base.Batches[:position], d.payloads
	base.ConfirmView = func(ctx context.Context) error {
		err := d.reloadVolume(ctx)
		if err == nil && d.tail.getImage().View != base.View {
			return catalog.ErrRootChanged
		}
		return err
	}
	base.GetLatest = func() tail.Image {
		if latest, isUnpublished := d.getBase(batch); isUnpublished {
			return latest
		}
		return base
	}
	return base, true
}

func (d *destager) storeBatch(batch *frozenBatch) error {
	defect.PauseAt(d.ctx, defect.PointDestage)
	base, isUnpublished := d.getBase(batch.Batch)
	if !isUnpublished {
		return nil
	}
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	d.mutex.Lock()
	batch.cancelStore = cancel
	d.mutex.Unlock()
	options := pool.PutOptions{Flow: d.tail.urgency.flow, MaxDelay: batch.maxPutDelay, SpreadDeadline: batch.spreadDeadline}
	stored, err := d.config.Destage.StoreBatch(ctx, batch.Batch, base, options)
	d.stopIfFatal(err)
	d.mutex.Lock()
	batch.storeError = err
	d.mutex.Unlock()
	if errors.Is(err, pool.ErrFull) {
		d.mutex.Lock()
		d.refusedBatchCount++
		d.space.isTailRefused = d.tail.hasBatch(batch)
		d.broadcastChange()
		d.mutex.Unlock()
		err = errors.Join(err, d.gcHold.renewReferences(d.addViewCheck))
	}
	if err != nil {
		// The next attempt needs a newer view if this one was collected.
		return errors.Join(err, d.reloadVolume(d.ctx))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// The hold must advance even if no direct put succeeds.
	d.gcHold.generation = max(d.gcHold.generation, stored.GetGeneration())
	if d.tail.hasBatch(batch) {
		batch.stored, batch.isStoring, d.space.isTailRefused = stored, false, false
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
			change.Index.PutOptions = d.getIndexPutOptions()
			d.mutex.Unlock()
			d.publishStoredPrefix("publish", func(prefix []*destage.StoredBatch) error { return d.publisher.Publish(d.ctx, prefix, change) })
		case <-d.reloadNeeded:
			d.retryUntilStopped("reload", func() error { return d.usePublisher(func() error { return d.publisher.Reload(d.ctx) }) })
		case <-d.mergeReady:
			d.publishStoredPrefix("publish merges", func(prefix []*destage.StoredBatch) error { return d.publisher.PublishMerges(d.ctx, prefix) })
		}
	}
}

func (d *destager) publishStoredPrefix(step string, publish func([]*destage.StoredBatch) error) {
	d.retryUntilStopped(step, func() error {
		return d.usePublisher(func() error {
			prefix, lastTimestamp := d.listStoredPrefix()
			if err := d.sequencer.confirmTimestamps(d.ctx, lastTimestamp); err != nil {
				return err
			}
			return publish(prefix)
		})
	})
}

func (d *destager) runPublisherJob(ctx context.Context, run func() error) error {
	job := publisherJob{run: run, result: make(chan error, 1)}
	if err := d.submitPublisherJob(ctx, job); err != nil {
		return err
	}
	select {
	case err := <-job.result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// submitPublisherJob expedites destage if the publisher stays busy, because a publish may wait for deferred puts that it repeats.
func (d *destager) submitPublisherJob(ctx context.Context, job publisherJob) error {
	for timeout := time.After(maxPublisherDelay); ; {
		select {
		case d.publisherJobs <- job:
			return nil
		case <-timeout:
			endExpedition := d.tail.urgency.flow.Expedite()
			defer endExpedition()
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		}
	}
}

func (d *destager) reloadVolume(ctx context.Context) error {
	return d.runPublisherJob(ctx, func() error { return d.publisher.Reload(d.ctx) })
}

// usePublisher runs operation and installs the publisher's state, which may change on failure too.
func (d *destager) usePublisher(operation func() error) error {
	err := operation()
	d.stopIfFatal(err)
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
	d.publishedTime = volume.PublishedTime
	d.space.releaseThrough(volume.PublishedSequence)
	d.startStores()
	if frozen := d.tail.frozen; len(frozen) > 0 && frozen[0].stored != nil {
		d.batchStored.notify()
	}
	d.onVolumeChanged(volume)
	if d.gcHold.mayBeRecorded {
		d.gcHold.updateNeeded.notify()
	}
	d.broadcastChange()
	return nil
}

func (d *destager) listStoredPrefix() (prefix []*destage.StoredBatch, lastTimestamp clock.Timestamp) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, batch := range d.tail.frozen {
		if batch.stored == nil {
			break
		}
		prefix, lastTimestamp = append(prefix, batch.stored), batch.GetLastTimestamp()
	}
	return prefix, lastTimestamp
}

// addViewCheck returns image with options that make the get of a collected block fail once image.View
// is superseded, also while a holder is down. runPublisher must not use the result.
func (d *destager) addViewCheck(image tail.Image) tail.Image {
	view := image.View
	image.GetOptions.AbsenceCheck = func(ctx context.Context) bool {
		if d.tail.getImage().View == view {
			_ = d.reloadVolume(ctx) // The next check retries.
		}
		return d.tail.getImage().View != view || d.ctx.Err() != nil
	}
	return image
}
