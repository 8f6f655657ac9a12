package datapath

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/heat"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// Writer is the one writer of a volume in one epoch. It is safe for concurrent use.
type Writer struct {
	*writerCore
	// A write passes these stages in order.
	admission admissionQueue
	stager    stager
	sequencer sequencer
	tail      logTail
	destager  destager

	gcHold         gcHoldKeeper
	space          spaceGate
	sizeBytes      atomic.Uint64
	isCheckingZero atomic.Bool
	readahead      readahead
	stalls         stallDetector
	heat           *heat.Map
	// heatLoaded is closed once heat includes the stored map.
	heatLoaded chan struct{}
	// stopped is closed when the goroutines in workers have ended and all requests have failed.
	stopped chan struct{}
}

// newWriter connects the stages.
func newWriter(config Config, volume catalog.Volume) *Writer {
	core := &writerCore{
		config: config, logger: config.Logger.With("volume", volume.Name, "epoch", volume.Epoch), volumeID: volume.ID, epoch: volume.Epoch,
	}
	memory := config.Budget.memory
	w := &Writer{writerCore: core, heat: config.Heat.NewMap(), heatLoaded: make(chan struct{}), stopped: make(chan struct{})}
	w.space = spaceGate{writerCore: core, account: config.Budget.space}
	w.admission = admissionQueue{writerCore: core, space: &w.space, tail: &w.tail, stager: &w.stager, payloads: memory.Payloads.NewAccount()}
	w.admission.bulk.flow = config.Scheduler.NewFlow(scheduling.ClassBulk)
	w.stager = stager{writerCore: core, sequencer: &w.sequencer, gcHold: &w.gcHold, bulk: &w.admission.bulk}
	w.sequencer = sequencer{writerCore: core, tail: &w.tail, gcHold: &w.gcHold, space: &w.space, bulk: &w.admission.bulk, timestampPending: newSignal()}
	w.sequencer.clock = clockState{recordSlot: semaphore.NewWeighted(1)}
	w.sequencer.confirmations = confirmationState{stored: volume.PublishedTime, storeNeeded: newSignal()}
	w.tail = logTail{writerCore: core, onFrozen: w.destager.startStores, account: memory.Tails.NewAccount(), share: newLogShare(), active: new(tail.Batch)}
	w.tail.urgency.flow = config.Scheduler.NewFlow(scheduling.ClassDestage)
	w.gcHold = gcHoldKeeper{
		writerCore: core, stager: &w.stager, sequencer: &w.sequencer, tail: &w.tail, updateNeeded: newSignal(), updateSlot: semaphore.NewWeighted(1),
	}
	w.destager = destager{
		writerCore: core, stager: &w.stager, sequencer: &w.sequencer, tail: &w.tail, gcHold: &w.gcHold, space: &w.space, onVolumeChanged: w.installSettings,
		publisherJobs: make(chan publisherJob), payloads: config.Destage.OpenLog(w.getLogVolume),
		batchStored: newSignal(), mergeReady: newSignal(), flushNeeded: newSignal(), reloadNeeded: newSignal(),
	}
	return w
}

func (w *Writer) getLogVolume() catalog.Volume { return w.log.GetVolume() }

// OpenWriter starts the writer of volume.Epoch. All segments of volume must be closed.
// It loads the time index and the headers of the log's records, and then calls waitForLease, which must return
// once no earlier writer can hold a read lease.
func OpenWriter(ctx context.Context, config Config, volume catalog.Volume, waitForLease func(context.Context) error) (*Writer, error) {
	w := newWriter(config, volume)
	var err error
	options := destage.PublisherOptions{Check: w.checkEpoch, Annotate: w.space.saveRate, OnMergeReady: w.destager.mergeReady.notify, RenewalFlow: w.tail.urgency.flow, Log: w.destager.payloads}
	if w.destager.publisher, err = config.Destage.OpenPublisher(ctx, volume, options); err != nil {
		return nil, err
	}
	w.ctx, w.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	if err := w.openLog(ctx, waitForLease); err != nil {
		w.cancel(err)
		w.destager.publisher.Close()
		return nil, err
	}
	config.Budget.reclaimer.addTail(&w.tail)
	w.workers.Go(w.loadHeat)
	w.workers.Go(func() { w.space.loadRateHistory(volume) })
	w.workers.Go(w.destager.runFlusher)
	w.workers.Go(w.sequencer.runCommitWaiter)
	w.workers.Go(w.sequencer.runConfirmations)
	w.workers.Go(w.gcHold.runGCHoldUpdater)
	go func() {
		w.destager.runPublisher()
		w.releaseResources()
	}()
	return w, nil
}

func (w *Writer) openLog(ctx context.Context, waitForLease func(context.Context) error) error {
	batches, err := w.destager.publisher.ReadTail(ctx)
	if err != nil {
		return err
	}
	// A recovery assumes that the writer has followed the steps before the volume's PublishedTime.
	if _, err := clock.ReadConfirmed(ctx, w.config.Clock); err != nil {
		return err
	}
	if err := waitForLease(ctx); err != nil {
		return err
	}
	volume := w.destager.publisher.GetVolume()
	w.log, err = w.config.Log.OpenWriter(ctx, volume, writelog.Callbacks{
		OnDurable:             w.sequencer.acknowledgeRequests,
		OnFenced:              w.stopFenced,
		OnDestageNeeded:       w.destager.requireRedundancy,
		CheckNewSegment:       w.gcHold.checkGCHold,
		RecordStaleTimestamps: w.sequencer.recordStaleTimestamps,
	})
	if err != nil {
		return err
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.installSettings(volume)
	w.space.loadRate(volume)
	w.tail.image, w.tail.published, w.tail.acknowledged = w.destager.publisher.GetImage(), volume.PublishedSequence, volume.PublishedSequence
	w.tail.inheritBatches(batches)
	w.tail.image.Log = &inheritedLog{source: w.config.Destage.OpenLogForReads(w.getLogVolume), tail: &w.tail, lastSequence: w.tail.acknowledged}
	w.sequencer.sequenced, w.sequencer.durable, w.sequencer.lastTimestamp = w.tail.acknowledged, w.tail.acknowledged, volume.PublishedTime
	for _, batch := range batches {
		w.sequencer.lastTimestamp = max(w.sequencer.lastTimestamp, batch.GetLastTimestamp())
		w.space.inheritTail(batch.GetCost().Bytes, batch.GetLastSequence())
	}
	w.gcHold.inheritGCHold(volume.GCHold)
	return nil
}

func (w *Writer) stopFenced(cause error) { w.cancel(fmt.Errorf("%w: %w", ErrFenced, cause)) }

// installSettings requires the mutex.
func (w *Writer) installSettings(volume catalog.Volume) {
	w.sizeBytes.Store(volume.SizeBytes)
	w.admission.throttle.setLimits(volume.WriteLimits)
}

// ObserveWriteLimits makes the writer read its volume record again if it has other limits than observed, which may be stale. It does not block.
func (w *Writer) ObserveWriteLimits(observed catalog.WriteLimits) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if observed != w.admission.throttle.limits {
		w.destager.reloadNeeded.notify()
	}
}

// CheckEpoch returns ErrFenced unless volume has the expected epoch.
func CheckEpoch(volume catalog.Volume, expected id.Epoch) error {
	if volume.Epoch != expected {
		return fmt.Errorf("%w: volume %q has epoch %d, expected %d", ErrFenced, volume.Name, volume.Epoch, expected)
	}
	return nil
}

// GetSize returns the size of the volume in bytes.
func (w *Writer) GetSize() uint64 { return w.sizeBytes.Load() }

// IsReadOnly reports false.
func (w *Writer) IsReadOnly() bool { return false }

// Stopped returns a channel that is closed once the writer is closed, aborted or fenced.
func (w *Writer) Stopped() <-chan struct{} { return w.stopped }

// Flush publishes all writes that were admitted before the call, and then change, at a timestamp
// after those writes. It also adopts the changes that other nodes made to the volume record.
func (w *Writer) Flush(ctx context.Context, change destage.Change) error {
	return w.destager.flushWrites(ctx, change, flushUrgently)
}

// FlushIfShort is Flush for a change that needs no order with the writes, such as an event. It does not wait for a long tail.
func (w *Writer) FlushIfShort(ctx context.Context, change destage.Change) error {
	return w.destager.flushWrites(ctx, change, flushIfShort)
}

// FlushInBackground is FlushIfShort for a change that no request waits for.
func (w *Writer) FlushInBackground(ctx context.Context, change destage.Change) error {
	return w.destager.flushWrites(ctx, change, flushInBackground)
}

// DrainTail returns once the tail is short, and keeps it so for duration after each publish until then. It slows the writes if that needs it.
func (w *Writer) DrainTail(ctx context.Context, duration time.Duration) error {
	for {
		w.mutex.Lock()
		w.tail.share.drainBytes, w.tail.share.drainEnd = w.config.Budget.limits.ShortTailBytes, time.Now().Add(duration)
		w.tail.reportBacklog()
		isShort, published := w.tail.isShort(), w.tail.published
		if !isShort && len(w.tail.frozen) == 0 {
			w.tail.freezeBatch()
		}
		w.mutex.Unlock()
		if isShort {
			return nil
		}
		if err := w.destager.waitUntilPublished(ctx, published+1, flushWhenScheduled); err != nil {
			return err
		}
	}
}

// Close completes the started writes, closes the log, and publishes the whole log
// followed by change. The writer is stopped whatever the result.
func (w *Writer) Close(ctx context.Context, change destage.Change) error {
	return w.closeLog(ctx, change, flushUrgently)
}

// Detach is Close, but leaves a long tail in the closed log, for the next writer or for maintenance.
func (w *Writer) Detach(ctx context.Context, change destage.Change) error {
	return w.closeLog(ctx, change, flushIfShort)
}

func (w *Writer) closeLog(ctx context.Context, change destage.Change, mode flushMode) error {
	defer w.Abort()
	var heatSave sync.WaitGroup
	defer heatSave.Wait()
	heatSave.Go(func() { w.SaveHeat(ctx, false) })
	w.mutex.Lock()
	w.admission.refusal = ErrClosed
	w.mutex.Unlock()
	if _, err := w.destager.freezeStartedWrites(ctx); err != nil {
		return err
	}
	if err := w.log.Close(ctx); err != nil {
		return err
	}
	return w.destager.flushWrites(ctx, change, mode)
}

// Abort stops the writer at once. After it returns, no read succeeds. The log stays
// open, for a later recovery.
func (w *Writer) Abort() {
	w.cancel(ErrClosed)
	<-w.stopped
}

func (w *Writer) releaseResources() {
	cause := context.Cause(w.ctx)
	if !errors.Is(cause, ErrClosed) {
		w.logger.Warn("writer stopped", "error", cause)
	}
	w.mutex.Lock()
	failed := w.sequencer.pending
	for _, group := range w.stager.groups {
		failed = append(failed, group.requests...)
		for _, staged := range group.requests {
			w.space.releaseUnused(staged.spaceBytes)
		}
	}
	w.config.Budget.orphans.takeReservations(&w.space)
	w.sequencer.pending, w.stager.groups = nil, nil
	w.tail.releaseUsage()
	w.mutex.Unlock()
	for _, request := range failed {
		w.tail.account.Release(request.reservedBytes)
		request.done(cause)
	}
	w.config.Budget.reclaimer.removeTail(&w.tail)
	w.log.Abort()
	w.workers.Wait()
	w.heat.Close()
	w.destager.publisher.Close()
	close(w.stopped)
}
