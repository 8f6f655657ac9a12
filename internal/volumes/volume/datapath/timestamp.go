package datapath

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

const (
	// maxCommitWait is the largest backward step of cluster time that writes wait out.
	maxCommitWait = 2 * time.Second
	// ambiguousMargin leaves room for the timestamps of later writes, which are 1 ns apart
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
	// widestBound is the largest error bound of a timestamp since the last publish.
	widestBound, reportedBound time.Duration
	lastWriteTimestamp         clock.Timestamp
	// lastStep is the last step that noteSteps has seen.
	lastStep clock.StepNumber
	// stale holds the ranges of timestamps that may have missed a step, and that the volume record does not account for.
	stale []clock.Interval
	// recordSlot admits one recordStaleTimestamps at a time.
	recordSlot *semaphore.Weighted
}

// canAcknowledge reports whether every restorable instant after earliest is also after timestamp.
func (c *clockState) canAcknowledge(timestamp, earliest clock.Timestamp) bool {
	return timestamp < earliest || c.ambiguous.Earliest <= earliest && timestamp <= c.ambiguous.Latest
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

// takeTimestamp requires the mutex.
func (s *sequencer) takeTimestamp() clock.Timestamp {
	s.noteSteps()
	s.clock.lastWriteTimestamp = s.takeBarrierTimestamp()
	return s.lastTimestamp
}

// takeBarrierTimestamp requires the mutex. A stale barrier misorders no write.
func (s *sequencer) takeBarrierTimestamp() clock.Timestamp {
	now := s.config.Clock.ReadInterval()
	s.clock.widestBound = max(s.clock.widestBound, now.ErrorBound())
	s.lastTimestamp = max(s.lastTimestamp+1, now.Latest)
	return s.lastTimestamp
}

// noteSteps requires the mutex.
func (s *sequencer) noteSteps() {
	for _, step := range s.config.Clock.ListSteps(s.clock.lastStep) {
		s.clock.lastStep = step.Number
		s.confirmations.noteStep(step)
		// An acknowledged timestamp counts too, because the members that checked it may have been paused with this machine.
		if first := step.Window.Earliest; s.clock.lastWriteTimestamp >= first {
			s.clock.stale = append(s.clock.stale, clock.Interval{Earliest: first, Latest: s.clock.lastWriteTimestamp})
		}
	}
}

// confirmTimestamps must precede the publish of the timestamps up to last.
func (s *sequencer) confirmTimestamps(ctx context.Context, last clock.Timestamp) error {
	if err := s.config.Clock.ConfirmThrough(ctx, last); err != nil {
		return err
	}
	return s.recordStaleTimestamps(ctx)
}

// recordStaleTimestamps is writelog.Callbacks.RecordStaleTimestamps.
func (s *sequencer) recordStaleTimestamps(ctx context.Context) error {
	if err := s.clock.recordSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.clock.recordSlot.Release(1)
	s.mutex.Lock()
	s.noteSteps()
	stale := s.clock.stale
	s.mutex.Unlock()
	for _, timestamps := range stale {
		if err := s.config.Destage.MarkOwnStaleTimestamps(ctx, s.volumeID, timestamps); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clock.stale = s.clock.stale[len(stale):]
	return nil
}

// MarkAmbiguousTimes records in volume that cluster time has stepped back, if timestamp is too
// far ahead of now to wait for. Timestamps cannot decrease, so the instants in between no
// longer select a prefix of the writes. It returns the recorded range.
func MarkAmbiguousTimes(volume *catalog.Volume, now clock.Interval, timestamp clock.Timestamp) (marked clock.Interval, isMarked bool) {
	if timestamp.Sub(now.Latest) <= maxCommitWait {
		return clock.Interval{}, false
	}
	// The earlier start tolerates a widening of the error bound.
	marked = clock.Interval{Earliest: now.Earliest.Add(-ambiguousMargin), Latest: timestamp.Add(ambiguousMargin)}
	return volume.AddAmbiguousTimes(marked), true
}

// runCommitWaiter acknowledges the requests that became durable before their timestamp had passed.
func (s *sequencer) runCommitWaiter() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.timestampPending:
		}
		s.mutex.Lock()
		var timestamp clock.Timestamp
		if len(s.pending) > 0 {
			timestamp = s.pending[0].timestamp
		}
		s.mutex.Unlock()
		if err := s.waitForTimestamp(timestamp); err != nil {
			s.cancel(err)
			return
		}
		s.acknowledgeRequests(0)
	}
}

// waitForTimestamp may return early, in which case acknowledgeRequests asks for another wait.
func (s *sequencer) waitForTimestamp(timestamp clock.Timestamp) error {
	now := s.config.Clock.ReadInterval()
	switch remaining := timestamp.Sub(now.Earliest); {
	case timestamp.Sub(now.Latest) > maxCommitWait:
		return s.recordBackwardStep(now, timestamp)
	case remaining > maxThreadSleep:
		return retry.Sleep(s.ctx, min(remaining-time.Millisecond, maxTimerSleep))
	case remaining >= 0:
		s.config.Clock.SleepBriefly(remaining)
	}
	return nil
}

func (s *sequencer) recordBackwardStep(now clock.Interval, timestamp clock.Timestamp) error {
	var marked clock.Interval
	_, err := s.config.Catalog.UpdateVolume(s.ctx, catalog.Volume{ID: s.volumeID}, func(volume *catalog.Volume) error {
		marked, _ = MarkAmbiguousTimes(volume, now, timestamp)
		return s.checkEpoch(*volume)
	})
	if err != nil {
		return err
	}
	s.logger.Warn("cluster time stepped back, so a range of instants is not restorable", "from", marked.Earliest, "to", marked.Latest)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clock.ambiguous = marked
	return nil
}
