package datapath

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/timeindex"
)

const (
	// maxCommitWait is the largest backward step of cluster time that writes wait out.
	maxCommitWait = 2 * time.Second
	// ambiguousMargin leaves room for the stamps of later writes, which are 1 ns apart
	// until cluster time has caught up.
	ambiguousMargin = 100 * time.Millisecond
	// maxThreadSleep is the longest wait that blocks a thread. Go's timers have a resolution of 1 ms.
	maxThreadSleep = 2 * time.Millisecond
	// maxTimerSleep bounds one sleep, so that a change of cluster time is noticed.
	maxTimerSleep = 20 * time.Millisecond
	// notableClockBound is the error bound above which the history gets an event.
	notableClockBound = 10 * time.Millisecond
)

// clockState is what a writer remembers about cluster time.
type clockState struct {
	// ambiguous is a range that the catalog records in the volume's AmbiguousTimes.
	ambiguous clock.Interval
	// widestBound is the largest error bound of a stamp since the last publish.
	widestBound, reportedBound time.Duration
	lastWriteStamp             clock.Timestamp
	// lastStep is the last step that noteSteps has seen.
	lastStep clock.StepNumber
	// stale holds the ranges of stamps that may have missed a step, and that the volume record does not account for.
	stale []clock.Interval
}

// canAcknowledge reports whether every restorable instant after earliest is also after stamp.
func (c *clockState) canAcknowledge(stamp, earliest clock.Timestamp) bool {
	return stamp < earliest || c.ambiguous.Earliest <= earliest && stamp <= c.ambiguous.Latest
}

// takeBoundEvents returns an event if the error bound is notable and has doubled since the last one.
func (c *clockState) takeBoundEvents(now clock.Timestamp) []timeindex.Event {
	bound := c.widestBound
	c.widestBound = 0
	if 0 < bound && bound < notableClockBound {
		c.reportedBound = 0
	}
	if bound < max(notableClockBound, 2*c.reportedBound) {
		return nil
	}
	c.reportedBound = bound
	detail := fmt.Sprintf("error bound %s", bound.Round(time.Millisecond))
	return []timeindex.Event{{Time: now, Kind: timeindex.EventClockBound, Detail: detail}}
}

// takeStamp requires w.mutex.
func (w *Writer) takeStamp() clock.Timestamp {
	w.noteSteps()
	w.clock.lastWriteStamp = w.takeBarrierStamp()
	return w.lastStamp
}

// takeBarrierStamp requires w.mutex. A stale barrier misorders no write.
func (w *Writer) takeBarrierStamp() clock.Timestamp {
	now := w.config.Clock.ReadInterval()
	w.clock.widestBound = max(w.clock.widestBound, now.ErrorBound())
	w.lastStamp = max(w.lastStamp+1, now.Latest)
	return w.lastStamp
}

// noteSteps requires w.mutex.
func (w *Writer) noteSteps() {
	for _, step := range w.config.Clock.ListSteps(w.clock.lastStep) {
		if w.clock.lastStep = step.Number; w.clock.lastWriteStamp >= step.Window.Earliest {
			w.clock.stale = append(w.clock.stale, clock.Interval{Earliest: step.Window.Earliest, Latest: w.clock.lastWriteStamp})
		}
	}
}

// confirmStamps must precede the publish of the stamps up to last. Only runPublisher calls it.
func (w *Writer) confirmStamps(last clock.Timestamp) error {
	if err := w.config.Clock.ConfirmThrough(w.ctx, last); err != nil {
		return err
	}
	w.mutex.Lock()
	w.noteSteps()
	stale := w.clock.stale
	w.mutex.Unlock()
	for _, stamps := range stale {
		if err := w.config.Destage.MarkStaleStamps(w.ctx, w.volumeID, stamps.Earliest, stamps); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clock.stale = w.clock.stale[len(stale):]
	return nil
}

// MarkAmbiguousTimes records in volume that cluster time has stepped back, if stamp is too
// far ahead of now to wait for. Stamps cannot decrease, so the instants in between no
// longer select a prefix of the writes. It returns the recorded range.
func MarkAmbiguousTimes(volume *catalog.Volume, now clock.Interval, stamp clock.Timestamp) (marked clock.Interval, isMarked bool) {
	if stamp.Sub(now.Latest) <= maxCommitWait {
		return clock.Interval{}, false
	}
	// The earlier start tolerates a widening of the error bound.
	marked = clock.Interval{Earliest: now.Earliest.Add(-ambiguousMargin), Latest: stamp.Add(ambiguousMargin)}
	return volume.AddAmbiguousTimes(marked), true
}

// runCommitWaiter acknowledges the requests that became durable before their stamp had passed.
func (w *Writer) runCommitWaiter() {
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-w.stampPending:
		}
		w.mutex.Lock()
		var stamp clock.Timestamp
		if len(w.pending) > 0 {
			stamp = w.pending[0].stamp
		}
		w.mutex.Unlock()
		if err := w.waitForStamp(stamp); err != nil {
			w.cancel(err)
			return
		}
		w.acknowledgeRequests(0)
	}
}

// waitForStamp may return early, in which case acknowledgeRequests asks for another wait.
func (w *Writer) waitForStamp(stamp clock.Timestamp) error {
	now := w.config.Clock.ReadInterval()
	switch remaining := stamp.Sub(now.Earliest); {
	case stamp.Sub(now.Latest) > maxCommitWait:
		return w.recordBackwardStep(now, stamp)
	case remaining > maxThreadSleep:
		return retry.Sleep(w.ctx, min(remaining-time.Millisecond, maxTimerSleep))
	case remaining >= 0:
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil) // EINTR is an early return.
	}
	return nil
}

func (w *Writer) recordBackwardStep(now clock.Interval, stamp clock.Timestamp) error {
	var marked clock.Interval
	_, err := w.config.Catalog.UpdateVolume(w.ctx, catalog.Volume{ID: w.volumeID}, func(volume *catalog.Volume) error {
		marked, _ = MarkAmbiguousTimes(volume, now, stamp)
		return w.checkEpoch(*volume)
	})
	if err != nil {
		return err
	}
	w.logger.Warn("cluster time stepped back, so a range of instants is not restorable", "from", marked.Earliest, "to", marked.Latest)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clock.ambiguous = marked
	return nil
}
