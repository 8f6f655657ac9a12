package datapath

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/volume/destage"
	"github.com/varve-storage/varve/internal/volume/heat"
	"github.com/varve-storage/varve/internal/volume/tail"
	"github.com/varve-storage/varve/internal/writelog"
)

// Writer is the one writer of a volume in one epoch. It is safe for concurrent use.
type Writer struct {
	config    Config
	logger    *slog.Logger
	volumeID  id.Volume
	epoch     id.Epoch
	sizeBytes atomic.Uint64
	log       *writelog.Writer
	readahead readahead
	heat      *heat.Map
	// heatLoaded is closed once heat includes the stored map.
	heatLoaded chan struct{}

	// ctx ends when the writer stops. Its cause is the error of all later requests.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// stopped is closed when the goroutines in workers have ended and all requests have failed.
	stopped chan struct{}
	workers sync.WaitGroup

	// publisher belongs to the goroutine runPublisher.
	publisher     *destage.Publisher
	publisherJobs chan publisherJob
	storeSlots    *semaphore.Weighted
	batchStored   signal
	mergeReady    signal
	flushNeeded   signal
	stampPending  signal
	holdChanged   signal
	// holdMutex serializes the changes of the GC hold. It precedes mutex.
	holdMutex sync.Mutex
	// queuedBytes is the length of the writes that are staged or pending.
	queuedBytes                  atomic.Int64
	hasDeepQueue, hasWriteLimits atomic.Bool
	isCheckingZero               atomic.Bool

	// completionMutex serializes acknowledgements and guards completions. It precedes mutex.
	completionMutex sync.Mutex
	completions     []func(error)

	mutex sync.Mutex
	// refusal is the error of new writes.
	refusal   error
	lastStamp clock.Timestamp
	clock     clockState
	// The sequences satisfy published <= acknowledged <= durable <= sequenced.
	sequenced, durable, acknowledged, published id.Sequence
	pending                                     []request
	direct                                      directQueue
	hold                                        holdState
	// image holds the published view and the frozen batches. active holds the later writes.
	image      tail.Image
	active     *tail.Batch
	batchTimer *time.Timer
	schedule   putSchedule
	stored     map[*tail.Batch]*destage.StoredBatch
	usedBytes  int64
	pacer      pacer
	throttle   throttle
	// refusedBatchCount counts the puts for which even the pool's reserve had no room.
	refusedBatchCount int
	// changed is closed at the next acknowledgement or publish. It is nil while nothing waits.
	changed chan struct{}
}

// signal wakes one goroutine. Notifications before the wake-up coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() { notify.Send(s) }

// OpenWriter starts the writer of volume.Epoch. All segments of volume must be closed.
// It loads the index and the log tail, and then calls waitForLease, which must return
// once no earlier writer can hold a read lease.
func OpenWriter(ctx context.Context, config Config, volume catalog.Volume, waitForLease func(context.Context) error) (*Writer, error) {
	w := &Writer{
		config: config, logger: config.Logger.With("volume", volume.Name, "epoch", volume.Epoch),
		volumeID: volume.ID, epoch: volume.Epoch, heat: config.Heat.NewMap(), heatLoaded: make(chan struct{}),
		stopped: make(chan struct{}), publisherJobs: make(chan publisherJob),
		storeSlots:  semaphore.NewWeighted(destage.StoreConcurrency),
		batchStored: newSignal(), mergeReady: newSignal(), flushNeeded: newSignal(), stampPending: newSignal(),
		holdChanged: newSignal(), active: new(tail.Batch), stored: map[*tail.Batch]*destage.StoredBatch{},
	}
	var err error
	options := destage.PublisherOptions{Check: w.checkEpoch, OnMergeReady: w.mergeReady.notify}
	if w.publisher, err = config.Destage.OpenPublisher(ctx, volume, options); err != nil {
		return nil, err
	}
	w.ctx, w.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	if err := w.openLog(ctx, waitForLease); err != nil {
		w.cancel(err)
		w.publisher.Close()
		return nil, err
	}
	w.workers.Go(w.loadHeat)
	w.workers.Go(w.runFlusher)
	w.workers.Go(w.runCommitWaiter)
	w.workers.Go(w.runHoldUpdater)
	go func() {
		w.runPublisher()
		w.releaseResources()
	}()
	return w, nil
}

func (w *Writer) openLog(ctx context.Context, waitForLease func(context.Context) error) error {
	batches, err := w.publisher.ReadTail(ctx, w.config.Log)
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
	volume := w.publisher.GetVolume()
	w.log, err = w.config.Log.OpenWriter(ctx, volume, writelog.Callbacks{
		OnDurable:       w.acknowledgeRequests,
		OnFenced:        func(cause error) { w.cancel(fmt.Errorf("%w: %w", ErrFenced, cause)) },
		OnDestageNeeded: w.flushNeeded.notify,
		CheckNewSegment: w.checkHold,
	})
	if err != nil {
		return err
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.installSettings(volume)
	w.image, w.sequenced, w.lastStamp = w.publisher.GetImage(), volume.PublishedSequence, volume.PublishedTime
	for _, batch := range batches {
		w.sequenced, w.lastStamp = batch.GetLastSequence(), max(w.lastStamp, batch.GetLastStamp())
		w.addUsage(batch.GetMemoryBytes())
		w.startStore(batch)
	}
	w.schedule.expeditePuts() // The closed segments may have lost members.
	w.durable, w.acknowledged, w.published = w.sequenced, w.sequenced, volume.PublishedSequence
	w.inheritHold(volume.GCHold)
	return nil
}

func (w *Writer) checkEpoch(volume catalog.Volume) error { return CheckEpoch(volume, w.epoch) }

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

// Close completes the started writes, surrenders the lease, and publishes the whole log
// followed by change. The writer is stopped whatever the result.
func (w *Writer) Close(ctx context.Context, change destage.Change) error {
	defer w.Abort()
	var heatSave sync.WaitGroup
	defer heatSave.Wait()
	heatSave.Go(func() { w.SaveHeat(ctx, false) })
	w.mutex.Lock()
	w.refusal = ErrClosed
	w.mutex.Unlock()
	if _, err := w.freezeStartedWrites(ctx); err != nil {
		return err
	}
	if err := w.log.Close(ctx); err != nil {
		return err
	}
	return w.Flush(ctx, change)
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
	failed := w.pending
	for _, group := range w.direct.groups {
		failed = append(failed, group.requests...)
	}
	w.refusal, w.pending, w.direct.groups = cause, nil, nil
	w.stopBatchTimer()
	w.addUsage(-w.usedBytes)
	w.mutex.Unlock()
	for _, request := range failed {
		request.done(cause)
	}
	w.log.Abort()
	w.workers.Wait()
	w.heat.Close()
	w.publisher.Close()
	close(w.stopped)
}

// addUsage requires w.mutex.
func (w *Writer) addUsage(byteCount int64) {
	w.usedBytes += byteCount
	w.config.Budget.usedBytes.Add(byteCount)
}

// broadcastChange requires w.mutex.
func (w *Writer) broadcastChange() {
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

// waitUntil waits until condition, which runs under w.mutex, holds.
func (w *Writer) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		w.mutex.Lock()
		if condition() {
			w.mutex.Unlock()
			return nil
		}
		if w.changed == nil {
			w.changed = make(chan struct{})
		}
		changed := w.changed
		w.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		}
	}
}
