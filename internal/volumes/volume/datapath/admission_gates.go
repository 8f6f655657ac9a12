package datapath

import (
	"math"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// gate is a reason for which a write can wait. A write passes each gate once, in this order.
type gate uint8

const (
	// gateWriteLimit enforces the write limits of the volume.
	gateWriteLimit gate = iota
	// gateBulk lets the node's scheduler delay a bulk write in favor of commits.
	gateBulk
	// gateLogBudget keeps the tail within the volume's share of the log budget.
	gateLogBudget
	// gatePacing slows the writes to the rate of destage, from three quarters of that share on.
	gatePacing
	// gateSpace reserves log and pool space, or refuses the write.
	gateSpace
	// gatePayloadMemory and gateTailMemory reserve from the memory budget of the node.
	gatePayloadMemory
	gateTailMemory
	// gateEarlierPayload keeps a write behind a delayed one whose payload is being received.
	gateEarlierPayload
	// gateStaging bounds the writes that wait for direct puts.
	gateStaging
	gateCount
)

// gateNames are the values of the label "reason".
var gateNames = [gateCount]string{
	gateWriteLimit: "write_limit", gateSpace: "pool_space", gateLogBudget: "log_budget", gatePacing: "pacing", gateBulk: "bulk",
	gatePayloadMemory: "payload_memory", gateTailMemory: "tail_memory", gateEarlierPayload: "earlier_payload", gateStaging: "staging",
}

// untilNotified is the delay at a gate that only a broadcastChange can open.
const untilNotified time.Duration = math.MaxInt64

// tryPassGate takes what t.nextGate grants, or returns a positive delay: the longest time until the next attempt.
func (q *admissionQueue) tryPassGate(t *ticket) (time.Duration, error) {
	switch t.nextGate {
	case gateWriteLimit:
		if q.throttle.limits != (catalog.WriteLimits{}) {
			return q.throttle.tryAdmit(time.Now(), t.dataBytes), nil
		}
	case gateBulk:
		return q.bulk.tryPass(t, q.stager.sequencer.queuedBytes.Load()), nil
	case gateLogBudget:
		return q.tryPassLogBudget(t)
	case gatePacing:
		if !t.pacedUntil.IsZero() {
			return time.Until(t.pacedUntil), nil
		}
	case gateSpace:
		return q.tryReserveSpace(t)
	case gatePayloadMemory:
		return q.tryReserveMemory(t, q.payloads, t.payloadBytes)
	case gateTailMemory:
		if t.needsPoolSpace {
			return q.tryReserveMemory(t, q.tail.account, t.tailBytes)
		}
		// A full block pool can pin all tails, and zeroing is how a volume releases space.
		q.tail.account.AddUsage(t.tailBytes)
	case gateEarlierPayload:
		return q.computePayloadDelay(t), nil
	case gateStaging:
		if q.stager.isFull() {
			return untilNotified, nil
		}
	}
	return 0, nil
}

func (q *admissionQueue) tryReserveSpace(t *ticket) (time.Duration, error) {
	q.space.updateRate(rateInterval)
	if err := q.space.checkWrite(t); err != nil || !t.needsPoolSpace {
		return 0, err
	}
	if t.spaceReservation == nil {
		isReserved := q.space.account.TryReserve(t.spaceBytes)
		if isReserved {
			return 0, nil
		}
		t.spaceReservation = q.space.account.StartReservation(t.spaceBytes)
	}
	if isDone, err := t.spaceReservation.GetResult(); isDone {
		t.spaceReservation = nil
		return 0, err
	}
	return reclaimInterval, q.space.checkWaitingWrite(t)
}

func (q *admissionQueue) tryPassLogBudget(t *ticket) (time.Duration, error) {
	q.tail.updateShare()
	usedBytes, share := q.tail.cost.BudgetBytes, &q.tail.share
	if usedBytes <= share.getPacingThreshold() {
		return 0, nil
	}
	q.tail.freezeFullBatch() // The share may have shrunk below the size of the active batch.
	q.tail.reportBacklog()
	if usedBytes < share.limitBytes {
		q.tail.endPutDelays()
		now := time.Now()
		t.pacedUntil = now.Add(share.reserveDelay(now, int64(max(t.dataBytes, block.Size)), usedBytes))
		return 0, nil
	}
	if len(q.tail.frozen) > 0 {
		q.tail.urgency.expediteThrough(q.tail.frozen[0].GetLastSequence())
	}
	return reclaimInterval, q.space.checkWaitingWrite(t)
}

func (q *admissionQueue) tryReserveMemory(t *ticket, account *scheduling.MemoryAccount, byteCount int64) (time.Duration, error) {
	if t.reservation == nil {
		isReserved := byteCount == 0 || account.TryReserve(byteCount)
		if isReserved {
			return 0, nil
		}
		t.reservation = account.StartReservation(byteCount)
	}
	if t.reservation.IsGranted() {
		t.reservation = nil
		return 0, nil
	}
	if err := q.space.checkWaitingWrite(t); err != nil {
		return 0, err
	}
	if t.nextGate == gateTailMemory {
		q.config.Budget.requestMemory(byteCount)
	}
	return reclaimInterval, nil
}

// computePayloadDelay returns the time until the last receiveDeadline of the tickets before t.
func (q *admissionQueue) computePayloadDelay(t *ticket) (delay time.Duration) {
	for _, earlier := range q.tickets {
		if earlier == t {
			break
		}
		delay = max(delay, time.Until(earlier.receiveDeadline))
	}
	return delay
}
