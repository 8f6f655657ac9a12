package pool

import (
	"time"

	"github.com/varve-storage/varve/internal/placement"
)

// sendMissingCopies passes the copies that selectSlots calls for to send.
func (a *putAttempt) sendMissingCopies(send func(*putBatch)) {
	now, spareCount := readMonotonic(), 0
	batches := map[placement.NodeIndex]*putBatch{}
	for index := range a.copies {
		state := &a.copies[index]
		if state.isComplete() {
			continue
		}
		targets := a.getTargets(index)
		selected := a.selectSlots(*state, targets, now)
		state.pending |= selected
		spareCount += (selected >> placement.OwnerCount).countSlots()
		for slot, target := range targets {
			if !selected.hasSlot(slot) {
				continue
			}
			batch := batches[target]
			if batch == nil {
				batch = &putBatch{attempt: a, target: target}
				batches[target] = batch
			}
			batch.indexes = append(batch.indexes, index)
			if batch.size += getPutSize(a.blocks[index]); batch.size >= maxPutBatchBytes {
				send(batch)
				delete(batches, target)
			}
		}
	}
	for _, batch := range batches {
		send(batch)
	}
	a.client.metrics.spareCopies.Add(float64(spareCount))
}

// selectSlots returns the targets to which a block should be sent now, so that
// three copies are synced or expected. Responsive targets come first, and among
// equals the owners.
func (a *putAttempt) selectSlots(state copyState, targets []placement.NodeIndex, now time.Duration) (selected slotMask) {
	var conditions [placement.MaxTargetCount]peerCondition
	expectedCount := state.synced.countSlots()
	for slot, target := range targets {
		candidate := &a.routing.routes[target]
		conditions[slot] = candidate.puts.getCondition(candidate.isUp, now)
		if candidate.isUp && a.isPaced.Load() && a.failures[target].err == nil {
			conditions[slot] = conditionResponsive // A slow owner has the whole period.
		}
		// With at most two faulty nodes, one of three targets answers. If none has,
		// the delay is general, and more copies would only add to it.
		if state.pending.hasSlot(slot) && (conditions[slot] != conditionUnresponsive || state.synced == 0) {
			expectedCount++
		}
	}
	unavailable := state.pending | state.synced | state.refusedAsFull
	for condition := conditionResponsive; condition <= conditionUnresponsive; condition++ {
		for slot, target := range targets {
			if expectedCount >= placement.OwnerCount {
				return selected
			}
			if conditions[slot] == condition && !unavailable.hasSlot(slot) && now >= a.failures[target].retryAt {
				selected |= 1 << slot
				expectedCount++
			}
		}
	}
	return selected
}
