package pool

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// putRetryDelay is how long a put waits before it sends to a failed target again.
const putRetryDelay = 100 * time.Millisecond

type targetFailure struct {
	err       error
	retryTime time.Time
}

// putAttempt puts blocks under one table. Only the goroutine of Put modifies its fields, apart from answers.
type putAttempt struct {
	client  *Client
	routing *routing
	header  putHeader
	blocks  []block.Block
	options PutOptions
	delay   putDelay
	start   time.Duration // A value of readMonotonic.

	copies          []copyState // By index into blocks.
	incompleteCount int
	// The first planned batch waits for grant. The dispatched ones are queued or in flight.
	planned, dispatched []*putBatch
	grant               *scheduling.Grant
	spread              putSpread
	answers             putAnswers
	failures            map[placement.NodeIndex]targetFailure
}

// completeCopies returns nil once every block has three copies, or the table has changed.
func (a *putAttempt) completeCopies(ctx context.Context) error {
	checkTimer, expedited := time.NewTimer(a.getCheckInterval()), a.options.Flow.Expedited()
	defer checkTimer.Stop()
	for needsPlan := true; a.incompleteCount > 0; {
		if a.client.config.Tables.GetTable() != a.routing.table {
			return nil
		}
		if needsPlan {
			if err := a.planCopies(); err != nil {
				return err
			}
		}
		granted, spreadTimer := a.dispatchBatches()
		isCheckDue := false
		select {
		case <-granted:
		case <-spreadTimer:
		case <-a.answers.ready:
		case <-checkTimer.C:
			isCheckDue = true
		case <-expedited:
			expedited, isCheckDue = nil, true
			a.expediteBatches()
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", context.Cause(ctx), a.describeWait())
		}
		hasFailure, err := a.applyAnswers(ctx)
		if err != nil {
			return err
		}
		needsPlan = false
		if isCheckDue || hasFailure {
			checkTimer.Reset(a.markOverdueBatches())
			needsPlan = len(a.failures) > 0 || slices.ContainsFunc(a.dispatched, func(batch *putBatch) bool { return batch.isOverdue })
		}
	}
	return nil
}

func (a *putAttempt) getTargets(index int) []placement.NodeIndex {
	return a.routing.table.GetTargets(a.routing.table.GetPartition(a.blocks[index].Hash))
}

func (a *putAttempt) getSlot(index int, target placement.NodeIndex) slotMask {
	return 1 << slices.Index(a.getTargets(index), target)
}

func (a *putAttempt) getLane() *putLane {
	return a.client.putLanes.selectLane(a.options.Flow.GetClass())
}

func (a *putAttempt) getCheckInterval() time.Duration {
	interval := a.getLane().latencies.GetHedgeDelay()
	if len(a.failures) > 0 {
		return min(interval, putRetryDelay)
	}
	return interval
}

// isTargetUp uses the current membership, which may be newer than that of a.routing.
func (a *putAttempt) isTargetUp(target placement.NodeIndex) bool {
	member, _ := a.client.config.Members.GetSnapshot().GetNode(a.routing.routes[target].name)
	return member.IsStoreUp()
}

// dispatchBatches queues the planned batches that are due and granted. It returns the channel for which the next one waits, or nil twice.
func (a *putAttempt) dispatchBatches() (granted <-chan struct{}, spreadTimer <-chan time.Time) {
	for ; len(a.planned) > 0; a.planned, a.grant = a.planned[1:], nil {
		batch := a.planned[0]
		if delay := a.spread.getDelay(); delay > 0 && a.options.Flow.GetClass().IsDeferrable() {
			return nil, time.After(delay)
		}
		if a.grant == nil && a.options.Flow != nil && !a.options.IsCharged {
			a.grant = a.options.Flow.StartAcquire(batch.size / placement.OwnerCount)
		}
		if a.grant != nil && !a.grant.IsGranted() {
			return a.grant.Granted(), nil
		}
		a.spread.addBatch(a.options.SpreadDeadline, batch.size, len(a.planned))
		a.dispatched = append(a.dispatched, batch)
		a.enqueueBatch(batch)
		if len(batch.indexes) >= scheduling.YieldBlockCount {
			scheduling.YieldCore()
		}
	}
	return nil, nil
}

func (a *putAttempt) enqueueBatch(batch *putBatch) {
	var maxSendDelay time.Duration
	batch.class = a.options.Flow.GetClass()
	batch.deadline, maxSendDelay = a.delay.planBatch(batch.class, len(a.routing.routes))
	batch.queue = a.client.getPutQueue(a.client.putLanes.selectLane(batch.class), a.routing.routes[batch.target].name)
	batch.queue.addBatch(batch, maxSendDelay)
}

// expediteBatches moves the queued batches to the lane of the flow's new class.
func (a *putAttempt) expediteBatches() {
	a.delay.maxDelay, a.options.SpreadDeadline, a.spread = 0, time.Time{}, putSpread{}
	for _, batch := range a.dispatched {
		isRemoved := batch.queue.removeBatch(batch)
		if isRemoved {
			a.enqueueBatch(batch)
		}
	}
}

// withdrawBatches ends the use of a.blocks.
func (a *putAttempt) withdrawBatches() {
	if a.grant != nil {
		a.grant.Cancel()
	}
	for _, batch := range a.dispatched {
		batch.queue.removeBatch(batch)
	}
}

// markOverdueBatches returns the delay of its next call. A batch for a running target is overdue only once
// the attempt's other answers have ceased, so a put that is slow on all targets is not hedged.
func (a *putAttempt) markOverdueBatches() (delay time.Duration) {
	now := time.Now()
	remaining := a.answers.computeLagDelay(now, a.getLane().latencies.GetHedgeDelay())
	for _, batch := range a.dispatched {
		if batch.isOverdue {
			continue
		}
		batch.isOverdue = !a.isTargetUp(batch.target) || remaining <= 0 && batch.queue.tryHedge(batch, now)
		if !batch.isOverdue {
			continue
		}
		a.answers.signalEachAnswer()
		for _, index := range batch.indexes {
			a.copies[index].overdue |= a.getSlot(index, batch.target)
		}
	}
	if remaining > 0 {
		return min(remaining, a.getCheckInterval())
	}
	return a.getCheckInterval()
}

func (a *putAttempt) applyAnswers(ctx context.Context) (hasFailure bool, err error) {
	for _, batch := range a.answers.takeBatches() {
		batch.isAnswered = true
		switch {
		case errors.Is(batch.err, ErrInvalidBlock):
			// The invalid block may belong to another put in the same message.
			if err := verifyBlocks(a.blocks); err != nil {
				return true, err
			}
		case errors.Is(batch.err, ErrStaleTable):
			// With or without the newer table, the next plan continues the put.
			fetchContext, cancel := context.WithTimeout(ctx, tableFetchTimeout)
			_ = a.client.tables.fetchVersion(fetchContext, a.routing.routes[batch.target].name, a.header.version+1)
			cancel()
		}
		if batch.err != nil {
			hasFailure, a.failures[batch.target] = true, targetFailure{err: batch.err, retryTime: time.Now().Add(putRetryDelay)}
		}
		if err := a.updateCopies(batch); err != nil {
			return true, err
		}
	}
	a.dispatched = slices.DeleteFunc(a.dispatched, func(batch *putBatch) bool { return batch.isAnswered })
	return hasFailure, nil
}

func (a *putAttempt) updateCopies(batch *putBatch) error {
	for _, index := range batch.overlapping {
		a.copies[index].overlapsRepair = true
	}
	isFull := errors.Is(batch.err, errNodeFull)
	for _, index := range batch.indexes {
		state, slot := &a.copies[index], a.getSlot(index, batch.target)
		if state.isComplete() {
			continue
		}
		state.pending, state.overdue = state.pending&^slot, state.overdue&^slot
		if batch.err == nil {
			state.synced |= slot
		} else if isFull {
			state.refusedAsFull |= slot
		}
		if state.isComplete() {
			a.incompleteCount--
		} else if isFull && len(a.getTargets(index))-state.refusedAsFull.countSlots() < placement.OwnerCount {
			return fmt.Errorf("%w: node %s has no space", ErrFull, a.routing.routes[batch.target].name)
		}
	}
	return nil
}

func (a *putAttempt) describeWait() string {
	awaited, lastFailure := map[id.Node]bool{}, ""
	for index, state := range a.copies {
		for slot, target := range a.getTargets(index) {
			if state.isComplete() || state.synced.hasSlot(slot) {
				continue
			}
			awaited[a.routing.routes[target].name] = true
			if failure, exists := a.failures[target]; exists {
				lastFailure = ": " + failure.err.Error()
			}
		}
	}
	return fmt.Sprintf("waiting for nodes %v%s", slices.Sorted(maps.Keys(awaited)), lastFailure)
}
