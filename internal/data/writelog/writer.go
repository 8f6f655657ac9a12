package writelog

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Callbacks receive the events of a Writer. They run with no lock
// of the Writer held, never inside one of its methods, and must not block.
type Callbacks struct {
	// OnDurable reports that all requests through a sequence are durable. Calls are serialized and in order.
	OnDurable func(through id.Sequence)
	// OnFenced reports, at most once, that the Writer has stopped. The requests
	// that were not reported durable may or may not be in the log.
	OnFenced func(error)
	// OnDestageNeeded asks for all durable records to be published now, because
	// some may have lost a copy or a member is short of space.
	OnDestageNeeded func()
	// CheckNewSegment, if set, receives the volume record in each transaction that adds a
	// segment. After an error, the Writer tries that transaction again.
	CheckNewSegment func(catalog.Volume) error
	// RecordStaleTimestamps, if set, makes the volume refuse the instants that the appended requests
	// misorder because of the listed steps of the clock. It may block, and is repeated after an error.
	RecordStaleTimestamps func(context.Context) error
}

// Writer appends to the log of one volume under one epoch. It hedges, replaces
// segments and resumes after a recovery by itself. It is safe for concurrent use.
type Writer struct {
	client    *Client
	callbacks Callbacks
	volumeID  id.Volume
	epoch     id.Epoch

	stopMaintenance context.CancelFunc
	maintenanceDone chan struct{}
	wakeMaintenance chan struct{}
	wakeClockCheck  chan struct{}
	// differenceSeen has the clock's last step when a member's time differed by more than maxUncheckedDifference.
	differenceSeen chan clock.StepNumber
	// ownSegments lists, oldest first, this Writer's segments that may be open in the
	// catalog. Only the maintenance goroutine uses it while that runs.
	ownSegments []id.Segment

	turn pipelineTurn

	mutex     sync.Mutex
	stopErr   error
	volume    catalog.Volume
	segment   *activeSegment
	queue     batchQueue
	confirmer confirmer
	// checkedEnd follows the last record whose timestamp the voters have checked.
	checkedEnd id.Sequence
	// reported is the last sequence for which OnDurable has returned.
	reported    id.Sequence
	isReporting bool
	// isShortOfSpace is true from a member's request for a destage until the next publish.
	isShortOfSpace bool
	// dispatchedEnd is the value of queue.next at the last arrival that the pipeline has counted.
	dispatchedEnd id.Sequence
	hedgeTimer    poller.Timer
	// hedgeDeadline is the expiry of hedgeTimer, or zero if it is not running.
	hedgeDeadline time.Time
	// timeoutCount is the number of successive segments that were replaced after a member timeout.
	timeoutCount int
	// progress, if not nil, is closed at the next change of reported or stopErr.
	progress chan struct{}
}

// OpenWriter opens a segment at GetEnd(volume). volume must have no open segment.
// If it has LeaseOutstanding, the caller must first let LeaseWait pass. ctx applies to this call only.
func (c *Client) OpenWriter(ctx context.Context, volume catalog.Volume, callbacks Callbacks) (*Writer, error) {
	end := GetEnd(volume)
	w := &Writer{
		client:          c,
		callbacks:       callbacks,
		volumeID:        volume.ID,
		epoch:           volume.Epoch,
		maintenanceDone: make(chan struct{}),
		wakeMaintenance: make(chan struct{}, 1),
		wakeClockCheck:  make(chan struct{}, 1),
		differenceSeen:  make(chan clock.StepNumber, 1),
		volume:          volume,
		segment:         &activeSegment{},
		queue:           batchQueue{durable: end - 1, next: end},
		reported:        end - 1,
	}
	err := retry.UntilSuccess(ctx, func() error { return markIfFatal(w.switchSegment(ctx, segmentGoal{minCount: quorumSize})) })
	if err != nil {
		return nil, fmt.Errorf("open log of volume %s: %w", volume.Name, err)
	}
	ctx, w.stopMaintenance = context.WithCancel(context.Background())
	go w.runMaintenance(ctx)
	go w.runClockChecks(ctx, c.clock.GetStepSignal())
	return w, nil
}

// AppendTimestamped queues one request, with one record for each payload, and returns its last
// sequence. It needs at least one payload, each of at most MaxRecordSize bytes. They
// must never change afterwards: a late send can read them even after OnDurable.
// No node takes a request of ClassBulk for a commit, however short its payloads are.
func (w *Writer) AppendTimestamped(class scheduling.Class, timestamp ClockReading, payloads ...[]byte) id.Sequence {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queue.lastTimestamp = timestamp
	w.queue.addRequest(class, payloads)
	return w.queue.next - 1
}

// GetVolume returns the newest catalog record that the Writer has seen.
func (w *Writer) GetVolume() catalog.Volume {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.volume
}

// NotePublished passes on a committed catalog record, so that members free what it has published.
func (w *Writer) NotePublished(volume catalog.Volume) {
	w.mutex.Lock()
	previous := w.volume
	if volume.Revision > previous.Revision {
		w.volume, w.isShortOfSpace = volume, false
		if volume.Epoch != w.epoch || findOpenSegment(&volume, w.segment.id) == nil {
			w.requestReplacementLocked(w.segment)
		}
	}
	w.mutex.Unlock()
	w.client.FreeRecords(previous, volume)
}

// Close waits until all requests are reported durable, and
// closes the segments. The Writer is stopped even if Close fails.
func (w *Writer) Close(ctx context.Context) error {
	w.Dispatch()
	err := w.waitForProgress(ctx, func() bool { return w.reported == w.queue.next-1 })
	w.Abort()
	if err != nil {
		return err
	}
	<-w.maintenanceDone
	if err := w.checkTimestampsBeforeClose(ctx); err != nil {
		return err
	}
	w.mutex.Lock()
	end := w.queue.durable + 1
	w.mutex.Unlock()
	_, err = w.updateSegments(ctx, func(volume *catalog.Volume) error {
		for index := range volume.Segments {
			if segment := &volume.Segments[index]; !segment.Closed {
				// Any other open segment was added by an interrupted switch, and is empty.
				segment.Closed, segment.End = true, segment.First
				if segment.ID == w.segment.id {
					segment.End = end
				}
			}
		}
		volume.LeaseOutstanding = false
		return nil
	})
	return err
}

// Abort stops the Writer without waiting, and leaves its segments open for Recover.
// A callback that has already started may still be running.
func (w *Writer) Abort() { w.stopWriter(ErrClosed) }

// stopWriter reports whether this call stopped the Writer.
func (w *Writer) stopWriter(cause error) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.stopErr != nil {
		return false
	}
	w.stopErr = cause
	if waiters := w.confirmer.takeWaiters(func(confirmationWaiter) bool { return true }); len(waiters) > 0 {
		go notifyWaiters(waiters, cause)
	}
	w.abandonTransmissionsLocked()
	w.stopMaintenance()
	w.signalProgressLocked()
	return true
}

// waitForProgress waits until isReachedLocked holds, the Writer stops or ctx ends.
func (w *Writer) waitForProgress(ctx context.Context, isReachedLocked func() bool) error {
	for {
		w.mutex.Lock()
		if err := w.stopErr; err != nil || isReachedLocked() {
			w.mutex.Unlock()
			return err
		}
		if w.progress == nil {
			w.progress = make(chan struct{})
		}
		progress := w.progress
		w.mutex.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (w *Writer) signalProgressLocked() {
	if w.progress != nil {
		close(w.progress)
		w.progress = nil
	}
}

// reportDurable calls OnDurable, unless another goroutine is doing so and will see the new value.
func (w *Writer) reportDurable() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for !w.isReporting && w.stopErr == nil && w.reported < w.queue.durable {
		through := w.queue.durable
		w.isReporting = true
		w.mutex.Unlock()
		w.callbacks.OnDurable(through)
		w.mutex.Lock()
		w.isReporting, w.reported = false, through
		w.signalProgressLocked()
	}
}
