package writelog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
)

// The clocks of a paused virtual machine stand still, so its stamps are too early until it next hears the voters.
// Members therefore refuse an append that arrives after its deadline, and a reply counts only if its time fits the writer's.
// A node that suspects a step confirms no stamp, because it may have been paused together with the others.
// A stall looks the same. After either, the Writer checks its clock with the voters, and sends the batch again.
const (
	// maxClockDifference is the accuracy of cluster time, which follows smaller corrections without a step.
	maxClockDifference = 100 * time.Millisecond
	// minClockCheckInterval bounds the probes that one wrong member causes.
	minClockCheckInterval = 10 * time.Millisecond
	// expiredDeadline is before every reading of cluster time.
	expiredDeadline clock.Timestamp = 1
)

// checksStamps reports whether members check the clock that has stamped the requests appended from now on.
func (c *Client) checksStamps() bool {
	return c.members.GetSnapshot().GetClusterVersion() >= version.Cluster3 && !defect.IsEnabled(defect.SkipStampCheck)
}

// appendRequest is the encoding of a batch at one time.
type appendRequest struct {
	parts [][]byte
	// sentAt is the writer's clock at the encoding. It is zero if the request has no deadline.
	sentAt clock.Timestamp
}

// encodeRequestLocked gives sent a new deadline, unless its stamps are checked.
func (w *Writer) encodeRequestLocked(sent *batch) appendRequest {
	durable := position{w.segment.id, w.queue.durable}
	if sent.getEnd() <= w.checkedEnd || !w.client.checksStamps() {
		return appendRequest{parts: sent.encodeRequest(durable, 0)}
	}
	now := w.client.clock.ReadInterval()
	// The hedge delay keeps a congested network from causing a second send of every batch.
	deadline := now.Latest.Add(max(maxClockDifference, w.client.trackers[sent.getKind()].GetHedgeDelay()))
	// The clock that took the stamps may be wrong, or was not this one. A confirmation lists its step before it ends the suspicion.
	if w.client.clock.SuspectsStep() || len(w.client.clock.ListSteps(sent.clockStep)) > 0 {
		deadline = expiredDeadline
	}
	return appendRequest{parts: sent.encodeRequest(durable, deadline), sentAt: now.Earliest}
}

// checkMemberTime returns errClockMismatch unless the member has replied between sentAt and the present.
func (c *Client) checkMemberTime(memberTime clock.Interval, sentAt clock.Timestamp) error {
	own := clock.Interval{Earliest: sentAt.Add(-maxClockDifference), Latest: c.clock.ReadInterval().Latest.Add(maxClockDifference)}
	if !own.Overlaps(memberTime) {
		return fmt.Errorf("%w: member time %s, expected %s to %s", errClockMismatch, memberTime.Midpoint(), own.Earliest, own.Latest)
	}
	return nil
}

// runClockChecks accounts for the stamps of the queued records whenever a member has contradicted the clock, until ctx ends.
func (w *Writer) runClockChecks(ctx context.Context) {
	for notify.Wait(ctx, w.wakeClockCheck) == nil {
		var end id.Sequence
		err := retry.UntilSuccess(ctx, func() error {
			w.mutex.Lock()
			end = w.queue.next
			w.mutex.Unlock()
			if _, err := clock.ReadConfirmed(ctx, w.client.clock); err != nil || w.callbacks.RecordStaleStamps == nil {
				return err
			}
			return w.callbacks.RecordStaleStamps(ctx)
		})
		if err != nil {
			return
		}
		w.client.metrics.clockChecks.Inc()
		w.retryCheckedBatches(end)
		_ = retry.Sleep(ctx, minClockCheckInterval) // The next wait fails if ctx has ended.
	}
}

func (w *Writer) retryCheckedBatches(end id.Sequence) {
	var calls []appendCall
	now := time.Now()
	w.mutex.Lock()
	w.checkedEnd = end
	for _, inFlight := range w.queue.listInFlight() {
		if current := inFlight.transmission; w.stopErr == nil && !current.hasQuorum() {
			current.retryTime, current.encodeTime = now, time.Time{}
			calls = w.planRetriesLocked(calls, current, now)
		}
	}
	w.mutex.Unlock()
	w.sendCalls(calls)
}

// uncheckedStamps describes the records of a Writer that possibly no other machine has received.
type uncheckedStamps struct {
	exist bool
	// clockStep is the last step that preceded their stamps.
	clockStep clock.StepNumber
}

func (w *Writer) findUncheckedStampsLocked() uncheckedStamps {
	index := slices.IndexFunc(w.queue.batches, func(queued *batch) bool { return queued.getEnd() > w.checkedEnd })
	if index < 0 {
		return uncheckedStamps{}
	}
	return uncheckedStamps{exist: true, clockStep: w.queue.batches[index].clockStep}
}

// ownLogs finds the uncheckedStamps of each volume's latest Writer on this node, also after it has stopped.
type ownLogs struct {
	mutex   sync.Mutex
	running map[id.Volume]*Writer
	stopped map[id.Volume]uncheckedStamps
}

func (l *ownLogs) addWriter(w *Writer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.running[w.volumeID] = w
	delete(l.stopped, w.volumeID)
}

// removeWriter requires w.mutex.
func (l *ownLogs) removeWriter(w *Writer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.running[w.volumeID] != w {
		return
	}
	delete(l.running, w.volumeID)
	if stamps := w.findUncheckedStampsLocked(); stamps.exist {
		l.stopped[w.volumeID] = stamps
	}
}

func (l *ownLogs) findUncheckedStamps(volume id.Volume) uncheckedStamps {
	l.mutex.Lock()
	w, stamps := l.running[volume], l.stopped[volume]
	l.mutex.Unlock()
	if w == nil {
		return stamps
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.findUncheckedStampsLocked()
}

// hasWrongStamps reports whether this node may have logged records of volume locally while its clock
// was wrong. The local member shares that clock, so it has accepted them. It may wait for the voters.
func (c *Client) hasWrongStamps(ctx context.Context, volume id.Volume) (bool, error) {
	stamps := c.ownLogs.findUncheckedStamps(volume)
	if !stamps.exist {
		return false, nil
	}
	if _, err := clock.ReadConfirmed(ctx, c.clock); err != nil {
		return false, err
	}
	return slices.ContainsFunc(c.clock.ListSteps(stamps.clockStep), func(step clock.Step) bool { return step.IsLocal }), nil
}
