package writelog

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/retry"
)

// A member that was paused together with a writer, or is its own, accepts timestamps that are too early. So each member stores
// its pauses in the catalog, at the latest before it answers a seal. A record's timestamp is verified if a complete reply
// of a member without a pause lists the record. If one is not, the recovery marks the members' pauses as stale times.
const (
	pauseCollectionName = "clock-pauses"
	// maxPauseCount bounds the record of a node. Beyond it, the two oldest pauses are joined.
	maxPauseCount = 16
	// pausePollInterval bounds the time in which only the memory of a member has a pause.
	pausePollInterval = 250 * time.Millisecond
	noTimestamp       = math.MaxInt64
)

// pauseList has, oldest first, a range for each pause of a node. It contains the timestamps that the node
// may have accepted with a wrong clock, and the true times of their writes.
type pauseList []clock.Interval

func (l pauseList) addPause(added clock.Interval) pauseList {
	if slices.Contains(l, added) {
		return l
	}
	if l = append(l, added); len(l) > maxPauseCount {
		l[1] = clock.Interval{Earliest: min(l[0].Earliest, l[1].Earliest), Latest: max(l[0].Latest, l[1].Latest)}
		l = l[1:]
	}
	return l
}

// pauseRecorder stores the pauses of this node.
type pauseRecorder struct {
	client *Client
	// isActive is set by the first timed append, which implies cluster version 3.
	isActive atomic.Bool
	// lateTimestamp is the earliest timestamp that a repeated append has delivered late since runRecorder last took it.
	// Such a timestamp can precede the window of the pause in which it was accepted.
	lateTimestamp atomic.Int64

	// slot guards the fields below.
	slot *semaphore.Weighted
	// takenTimestamp is the previous lateTimestamp, until the clock that accepted it is confirmed.
	takenTimestamp clock.Timestamp
	storedStep     clock.StepNumber
}

func newPauseRecorder(client *Client) *pauseRecorder {
	r := &pauseRecorder{client: client, slot: semaphore.NewWeighted(1), takenTimestamp: noTimestamp}
	r.lateTimestamp.Store(noTimestamp)
	return r
}

// checkAppend returns errClockMismatch unless this member may store a timed append.
func (r *pauseRecorder) checkAppend(times appendTimes) error {
	if !r.isActive.Load() {
		r.isActive.Store(true)
	}
	tracker := r.client.clock
	lastStep, now := tracker.ListSteps(0).GetLastNumber(), tracker.ReadInterval()
	if tracker.SuspectsStep() || now.Earliest > times.deadline {
		return errClockMismatch
	}
	if now.Earliest.Sub(times.firstTimestamp) <= maxClockDifference {
		return nil
	}
	for current := r.lateTimestamp.Load(); current > int64(times.firstTimestamp); current = r.lateTimestamp.Load() {
		r.lateTimestamp.CompareAndSwap(current, int64(times.firstTimestamp))
	}
	if len(tracker.ListSteps(lastStep)) > 0 { // storePauses may have missed lateTimestamp.
		return errClockMismatch
	}
	return nil
}

// runRecorder stores each pause soon after the clock has listed it, so that a crash does not lose it.
func (r *pauseRecorder) runRecorder(ctx context.Context) {
	for retry.Sleep(ctx, pausePollInterval) == nil {
		// After an error, the next iteration repeats the work.
		if r.lateTimestamp.Load() == noTimestamp {
			_ = r.storePauses(ctx)
		} else {
			r.releaseLateTimestamp(ctx)
		}
	}
}

func (r *pauseRecorder) releaseLateTimestamp(ctx context.Context) {
	_ = r.runExclusively(ctx, func() error { // Each error is the end of ctx.
		r.takenTimestamp = clock.Timestamp(r.lateTimestamp.Swap(noTimestamp))
		return nil
	})
	if retry.UntilSuccess(ctx, func() error { return r.confirmAndStorePauses(ctx) }) == nil {
		_ = r.runExclusively(ctx, func() error {
			r.takenTimestamp = noTimestamp
			return nil
		})
	}
}

func (r *pauseRecorder) runExclusively(ctx context.Context, operation func() error) error {
	if err := r.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.slot.Release(1)
	return operation()
}

// confirmAndStorePauses returns once the catalog has every pause that affected an earlier append. It waits for the voters.
func (r *pauseRecorder) confirmAndStorePauses(ctx context.Context) error {
	if !r.isActive.Load() {
		return nil
	}
	if _, err := clock.ReadConfirmed(ctx, r.client.clock); err != nil {
		return err
	}
	return r.storePauses(ctx)
}

func (r *pauseRecorder) storePauses(ctx context.Context) error {
	return r.runExclusively(ctx, func() error {
		steps := r.client.clock.ListSteps(r.storedStep)
		if len(steps) == 0 {
			return nil
		}
		lateTimestamp := min(r.takenTimestamp, clock.Timestamp(r.lateTimestamp.Load()))
		var added []clock.Interval
		for _, step := range steps {
			if (step.IsLocal || step.IsPause) && r.isActive.Load() {
				added = append(added, clock.Interval{
					Earliest: min(lateTimestamp, step.Window.Earliest.Add(min(step.Size, 0)-maxClockDifference)),
					Latest:   max(step.Window.Latest, step.GetEnd()).Add(maxClockDifference),
				})
			}
		}
		if len(added) > 0 {
			_, err := r.client.pauses.Update(ctx, string(r.client.endpoint.GetSelf()), func(stored *pauseList, _ bool) error {
				for _, pause := range added {
					*stored = stored.addPause(pause)
				}
				return nil
			})
			if err != nil {
				return fmt.Errorf("store a pause of this machine: %w", err)
			}
		}
		r.storedStep = steps.GetLastNumber()
		return nil
	})
}
