package writelog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// The clocks of a paused virtual machine stand still, so its timestamps are too early until it next hears the voters.
// Members therefore refuse an append that arrives after its deadline, and a reply counts only if its time fits the writer's.
// A node that suspects a step confirms no timestamp, because it may have been paused together with the others.
// A stall looks the same. After either, the Writer checks its clock with the voters, and sends the batch again.
const (
	// maxClockDifference is the accuracy of cluster time, which follows smaller corrections without a step.
	maxClockDifference = 100 * time.Millisecond
	// maxUncheckedDifference is the difference that makes a Writer check its clock without delaying the batch.
	// It may have missed a short pause, which a crash before its next publish would leave unrecorded.
	maxUncheckedDifference = time.Millisecond
	// minDifferenceInterval follows such a check, unless that finds a step.
	minDifferenceInterval = time.Second
	// minClockCheckInterval bounds the probes that one wrong member causes.
	minClockCheckInterval = 10 * time.Millisecond
	// expiredDeadline is before every reading of cluster time.
	expiredDeadline clock.Timestamp = 1
)

// ClockReading is a reading of ClientConfig.Clock that followed the step LastStep.
type ClockReading struct {
	Time     clock.Timestamp
	LastStep clock.StepNumber
}

// checksTimestamps reports whether members check the clock that has timestamped the requests appended from now on.
func (c *Client) checksTimestamps() bool {
	return c.members.GetSnapshot().GetClusterVersion() >= version.Cluster3 && !defect.IsEnabled(defect.SkipTimestampCheck)
}

// appendRequest is the encoding of a batch at one time.
type appendRequest struct {
	parts [][]byte
	// sentAt is the writer's clock at the encoding. It is zero if the request has no deadline.
	sentAt clock.Timestamp
}

// encodeRequestLocked gives sent a new deadline, unless its timestamps are checked.
func (w *Writer) encodeRequestLocked(sent *batch) appendRequest {
	durable := position{w.segment.id, w.queue.durable}
	if sent.getEnd() <= w.checkedEnd || !w.client.checksTimestamps() {
		return appendRequest{parts: sent.encodeRequest(durable, 0)}
	}
	now := w.client.clock.ReadInterval()
	// The hedge delay keeps a congested network from causing a second send of every batch.
	deadline := now.Latest.Add(max(maxClockDifference, w.client.trackers[sent.getKind()].GetHedgeDelay()))
	// The clock that took the timestamps may be wrong, or was not this one. A confirmation lists its step before it ends the suspicion.
	if w.client.clock.SuspectsStep() || len(w.client.clock.ListSteps(sent.firstTimestamp.LastStep)) > 0 {
		deadline = expiredDeadline
	}
	return appendRequest{parts: sent.encodeRequest(durable, deadline), sentAt: now.Earliest}
}

// checkMemberTime returns errClockMismatch unless the member has replied between sentAt and the present.
func (w *Writer) checkMemberTime(memberTime clock.Interval, sentAt clock.Timestamp) error {
	lastStep, now := w.client.clock.ListSteps(0).GetLastNumber(), w.client.clock.ReadInterval().Latest
	differsBy := func(limit time.Duration) bool {
		return !memberTime.Overlaps(clock.Interval{Earliest: sentAt.Add(-limit), Latest: now.Add(limit)})
	}
	if differsBy(maxClockDifference) {
		return fmt.Errorf("%w: member time %s, expected %s to %s", errClockMismatch, memberTime.Midpoint(), sentAt, now)
	}
	if differsBy(maxUncheckedDifference) {
		select {
		case w.differenceSeen <- lastStep:
		default:
		}
	}
	return nil
}

// runClockChecks accounts for the timestamps of the queued records whenever a member has contradicted the clock or that has listed a step, until ctx ends.
func (w *Writer) runClockChecks(ctx context.Context, stepListed <-chan struct{}) {
	var intervalEnded <-chan time.Time
	for differenceSeen := w.differenceSeen; ; {
		select {
		case <-ctx.Done():
			return
		case <-w.wakeClockCheck:
		case <-stepListed:
			stepListed, differenceSeen = w.client.clock.GetStepSignal(), w.differenceSeen
		case lastStep := <-differenceSeen:
			if len(w.client.clock.ListSteps(lastStep)) > 0 {
				continue // That step explains the difference, and has its own check.
			}
			differenceSeen, intervalEnded = nil, time.After(minDifferenceInterval)
		case <-intervalEnded:
			differenceSeen = w.differenceSeen
			continue
		}
		var end id.Sequence
		err := retry.UntilSuccess(ctx, func() error {
			w.mutex.Lock()
			end = w.queue.next
			w.mutex.Unlock()
			return w.checkTimestamps(ctx)
		})
		if err != nil {
			return
		}
		w.client.metrics.clockChecks.Inc()
		w.retryCheckedBatches(end)
		_ = retry.Sleep(ctx, minClockCheckInterval) // The next wait fails if ctx has ended.
	}
}

// checkTimestamps makes the volume refuse the instants that the records appended so far misorder.
func (w *Writer) checkTimestamps(ctx context.Context) error {
	if _, err := clock.ReadConfirmed(ctx, w.client.clock); err != nil || w.callbacks.RecordStaleTimestamps == nil {
		return err
	}
	return w.callbacks.RecordStaleTimestamps(ctx)
}

// checkTimestampsBeforeClose must precede the Writer's close of its active or previous segment, which no recovery seals afterwards.
func (w *Writer) checkTimestampsBeforeClose(ctx context.Context) error {
	if !w.client.checksTimestamps() {
		return nil
	}
	return retry.UntilSuccess(ctx, func() error {
		err := w.checkTimestamps(ctx)
		if errors.Is(err, catalog.ErrNotFound) {
			return retry.Permanent(fmt.Errorf("%w: %w", ErrFenced, err))
		}
		return err
	})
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
