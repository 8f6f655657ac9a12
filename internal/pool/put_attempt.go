package pool

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/placement"
)

// slotMask is a set of positions in a partition's targets.
type slotMask uint8

func (m slotMask) countSlots() int       { return bits.OnesCount8(uint8(m)) }
func (m slotMask) hasSlot(slot int) bool { return m&(1<<slot) != 0 }

// copyState is the progress of one block.
type copyState struct {
	pending, synced, refusedAsFull slotMask
}

func (s copyState) isComplete() bool { return s.synced.countSlots() >= placement.OwnerCount }

type targetFailure struct {
	err     error
	retryAt time.Duration // A value of readMonotonic.
}

// putAttempt puts blocks under one table. The goroutine of Put owns all fields
// that have no mutex.
type putAttempt struct {
	client          *Client
	routing         *routing
	header          putHeader
	copies          []copyState // By index into blocks.
	incompleteCount int
	failures        map[placement.NodeIndex]targetFailure
	lastRepairStart time.Duration // The maximum of putBatch.lastRepairStart.

	isPaced atomic.Bool
	// isGrouped lets servers delay the syncs while isPaced is set. It does not change after the first send.
	isGrouped bool

	blocksMutex sync.RWMutex
	blocks      []block.Block // The caller's; nil once the attempt has ended.

	answersMutex sync.Mutex
	answers      []*putBatch
	hasAnswers   chan struct{}
}

func (a *putAttempt) runUnpaced(ctx context.Context) error {
	size := int64(0)
	for _, added := range a.blocks {
		size = min(size+int64(getPutSize(added)), maxPutBytesInFlight)
	}
	if err := a.client.putBytes.Acquire(ctx, size); err != nil {
		return err
	}
	defer a.client.putBytes.Release(size)
	return a.completeCopies(ctx, putPlanInterval, nil)
}

// runPaced takes nothing from putBytes, for which other puts would then wait a whole period.
func (a *putAttempt) runPaced(ctx context.Context, period time.Duration, expedited <-chan struct{}) error {
	a.isPaced.Store(true)
	a.isGrouped = period >= minGroupedPeriod
	a.sendMissingCopies(func(batch *putBatch) { a.client.deferBatch(batch, period) })
	return a.completeCopies(ctx, period, expedited)
}

// completeCopies ends any pacing after firstTickDelay, or when expedited is closed.
func (a *putAttempt) completeCopies(ctx context.Context, firstTickDelay time.Duration, expedited <-chan struct{}) error {
	ticker := time.NewTicker(firstTickDelay)
	defer ticker.Stop()
	for needsPlan := true; a.incompleteCount > 0; {
		if needsPlan {
			if a.client.config.Tables.GetTable() != a.routing.table {
				return errRoutingChanged
			}
			a.sendMissingCopies(func(batch *putBatch) { a.client.enqueueBatches(batch.getPeer(), batch) })
		}
		var err error
		select {
		case <-a.hasAnswers:
			needsPlan, err = a.applyAnswers(ctx)
		case <-ticker.C:
			needsPlan = true
			a.endPacing(ticker)
		case <-expedited:
			expedited = nil
			a.endPacing(ticker)
		case <-ctx.Done():
			err = fmt.Errorf("%w: %s", context.Cause(ctx), a.describeWait())
		}
		if err != nil {
			return err
		}
	}
	if a.hasRestartedHolder() {
		return errRoutingChanged
	}
	return nil
}

func (a *putAttempt) getTargets(index int) []placement.NodeIndex {
	return a.routing.table.GetTargets(a.routing.table.GetPartition(a.blocks[index].Hash))
}

func (a *putAttempt) releaseBlocks() {
	a.blocksMutex.Lock()
	defer a.blocksMutex.Unlock()
	a.blocks = nil
}

func (a *putAttempt) addAnswer(batch *putBatch) {
	a.answersMutex.Lock()
	a.answers = append(a.answers, batch)
	a.answersMutex.Unlock()
	notify.Send(a.hasAnswers)
}

func (a *putAttempt) applyAnswers(ctx context.Context) (hasFailure bool, err error) {
	a.answersMutex.Lock()
	answers := a.answers
	a.answers = nil
	a.answersMutex.Unlock()
	for _, batch := range answers {
		a.lastRepairStart = max(a.lastRepairStart, batch.lastRepairStart)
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
			hasFailure, a.failures[batch.target] = true, targetFailure{err: batch.err, retryAt: readMonotonic() + putRetryDelay}
		}
		if err := a.updateCopies(batch); err != nil {
			return true, err
		}
	}
	return hasFailure, nil
}

func (a *putAttempt) updateCopies(batch *putBatch) error {
	isFull := errors.Is(batch.err, errNodeFull)
	for _, index := range batch.indexes {
		state, targets := &a.copies[index], a.getTargets(index)
		if state.isComplete() {
			continue
		}
		slot := slotMask(1) << slices.Index(targets, batch.target)
		state.pending &^= slot
		if batch.err == nil {
			if state.synced |= slot; state.isComplete() {
				a.incompleteCount--
			}
		} else if isFull {
			if state.refusedAsFull |= slot; len(targets)-state.refusedAsFull.countSlots() < placement.OwnerCount {
				return fmt.Errorf("%w: node %s has no space", ErrFull, a.routing.routes[batch.target].name)
			}
		}
	}
	return nil
}

// hasRestartedHolder reports whether a node restarted during the attempt and has
// one of its copies. That node may have lost the copy and finished its repair
// before the other copies arrived.
func (a *putAttempt) hasRestartedHolder() bool {
	members := a.client.config.Members.GetSnapshot()
	if members == a.routing.members {
		return false
	}
	for index, state := range a.copies {
		for slot, target := range a.getTargets(index) {
			if state.synced.hasSlot(slot) && a.routing.routes[target].hasRestarted(members) {
				return true
			}
		}
	}
	return false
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
