package pool

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/varve-storage/varve/internal/cluster/placement"
)

// slotMask is a set of positions in a partition's targets.
type slotMask uint8

func (m slotMask) countSlots() int       { return bits.OnesCount8(uint8(m)) }
func (m slotMask) hasSlot(slot int) bool { return m&(1<<slot) != 0 }

// copyState is the progress of one block. overdue is a subset of pending.
type copyState struct {
	pending, overdue, synced, refusedAsFull slotMask
	// overlapsRepair means that a target has reported a Server.RecordRepairStart after the start of the attempt.
	overlapsRepair bool
}

func (s copyState) isComplete() bool { return s.synced.countSlots() >= placement.OwnerCount }

// targetRank orders the targets for a new copy.
type targetRank uint8

const (
	rankPreferred targetRank = iota
	rankSlow
	rankStalled
	rankDown
)

// targetPlan is the state of one target during planCopies, and the copies that it gets.
type targetPlan struct {
	rank                   targetRank
	hasFailed, isInBackoff bool
	indexes                []int
	size                   int
}

// planCopies appends the copies that selectSlots calls for to a.planned.
func (a *putAttempt) planCopies() error {
	now, lane, spareCount := time.Now(), a.getLane(), 0
	plans := map[placement.NodeIndex]*targetPlan{}
	targets := make([]*targetPlan, 0, placement.MaxTargetCount)
	for index := range a.copies {
		state := &a.copies[index]
		if state.isComplete() {
			continue
		}
		targets = targets[:0]
		for _, target := range a.getTargets(index) {
			plan := plans[target]
			if plan == nil {
				plan = a.rankTarget(lane, target, now)
				plans[target] = plan
			}
			targets = append(targets, plan)
		}
		if a.options.FailsFast && !state.canComplete(targets) {
			return fmt.Errorf("%w: %s", ErrUnavailable, a.describeWait())
		}
		selected := state.selectSlots(targets)
		state.pending |= selected
		spareCount += (selected >> placement.OwnerCount).countSlots()
		for slot, plan := range targets {
			if selected.hasSlot(slot) {
				plan.indexes, plan.size = append(plan.indexes, index), plan.size+getPutSize(a.blocks[index])
			}
		}
	}
	a.client.metrics.spareCopies.Add(float64(spareCount))
	a.cutBatches(plans, lane.batchBytes)
	return nil
}

func (a *putAttempt) rankTarget(lane *putLane, target placement.NodeIndex, now time.Time) *targetPlan {
	failure, hasFailed := a.failures[target]
	plan := &targetPlan{rank: rankDown, hasFailed: hasFailed, isInBackoff: now.Before(failure.retryTime)}
	if a.isTargetUp(target) {
		plan.rank = a.client.getPutQueue(lane, a.routing.routes[target].name).getRank(now)
	}
	return plan
}

// cutBatches empties plans into batches of at least batchBytes each, as far as possible. The targets alternate.
func (a *putAttempt) cutBatches(plans map[placement.NodeIndex]*targetPlan, batchBytes int) {
	for len(plans) > 0 {
		for target, plan := range plans {
			count, size := 0, 0
			for ; count < len(plan.indexes) && (size < batchBytes || plan.size-size < batchBytes); count++ {
				size += getPutSize(a.blocks[plan.indexes[count]])
			}
			if count == 0 {
				delete(plans, target)
				continue
			}
			a.planned = append(a.planned, &putBatch{attempt: a, target: target, indexes: plan.indexes[:count], size: size})
			a.answers.expectAnswer()
			plan.indexes, plan.size = plan.indexes[count:], plan.size-size
		}
	}
}

// selectSlots returns the targets to which the block should be sent now, so that three copies
// are synced or expected. Targets are ordered by rank, and among equals the owners come first.
func (s copyState) selectSlots(targets []*targetPlan) (selected slotMask) {
	used := s.pending | s.synced
	for rank := rankPreferred; rank <= rankDown; rank++ {
		for slot, target := range targets {
			if (used&^s.overdue | selected).countSlots() >= placement.OwnerCount {
				return selected
			}
			if target.rank == rank && !target.isInBackoff && !(used | s.refusedAsFull).hasSlot(slot) {
				selected |= 1 << slot
			}
		}
	}
	return selected
}

// canComplete reports whether three targets have a copy, or are up and have not failed.
func (s copyState) canComplete(targets []*targetPlan) bool {
	available := s.synced
	for slot, target := range targets {
		if target.rank != rankDown && !target.hasFailed {
			available |= 1 << slot
		}
	}
	return available.countSlots() >= placement.OwnerCount
}
