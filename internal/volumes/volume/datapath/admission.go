package datapath

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// payloadOrderTimeout is how long later writes wait for the payload of a write that was delayed before them.
const payloadOrderTimeout = 250 * time.Millisecond

// admissionQueue is the one place where the writes of a volume wait. They pass the gates of
// admission_gates.go in their order of arrival. Its methods require the mutex, and release it while they wait.
type admissionQueue struct {
	*writerCore
	tail     *logTail
	stager   *stager
	space    *spaceGate
	payloads *scheduling.MemoryAccount

	// tickets are the writes that wait or whose payload is being received, in their order of arrival.
	tickets []*ticket
	// lastClient sent the last admitted write, unless a read has followed. Its next one can overtake no other request.
	lastClient *scheduling.Client
	// refusal is the error of new writes.
	refusal  error
	throttle throttle
	bulk     bulkGate
	// closedGate has last stopped a write, if hasClosedGate is set. An empty queue has none.
	closedGate    gate
	hasClosedGate bool
}

// ticket is one write on its way through the gates.
type ticket struct {
	client    *scheduling.Client
	dataBytes int
	// payloadBytes and tailBytes are the memory that the write reserves.
	payloadBytes, tailBytes int64
	// spaceBytes is what it reserves in the log and in the pool. It is zero unless needsPoolSpace is set.
	spaceBytes     int64
	needsPoolSpace bool

	nextGate gate
	// refusalCount is that of the spaceGate when the write arrived.
	refusalCount int
	pacedUntil   time.Time
	// reservation, spaceReservation and bulkGrant are what nextGate waits for.
	bulkGrant        *scheduling.Grant
	reservation      *scheduling.Reservation
	spaceReservation *space.Reservation
	hasWaited        bool
	// While isReceiving is set, later writes pass the gates, and after receiveDeadline they are admitted.
	isReceiving     bool
	receiveDeadline time.Time
	becameFirst     signal
}

// watchGrant returns nil unless nextGate has asked another component for something.
func (t *ticket) watchGrant() <-chan struct{} {
	switch {
	case t.reservation != nil:
		return t.reservation.Granted()
	case t.spaceReservation != nil:
		return t.spaceReservation.Done()
	case t.bulkGrant != nil:
		return t.bulkGrant.Granted()
	}
	return nil
}

// admitWrite returns nil once the write has passed all gates. The caller then owns reservedBytes
// of the tail's account and arrived.spaceBytes, and must stage or sequence the write before it releases the mutex.
func (q *admissionQueue) admitWrite(arrived ticket) (reservedBytes int64, err error) {
	var queued *ticket
	arrived.refusalCount = q.space.refusalCount
	if index := slices.IndexFunc(q.tickets, func(t *ticket) bool { return t.isReceiving && t.client == arrived.client }); index >= 0 {
		queued = q.tickets[index]
		q.space.releaseUnused(queued.spaceBytes - arrived.spaceBytes)
		queued.isReceiving, queued.spaceBytes = false, arrived.spaceBytes
	} else {
		if len(q.tickets) == 0 { // A write that does not wait allocates no ticket.
			_, err = q.passGates(&arrived, gateCount)
			if err != nil || arrived.nextGate == gateCount {
				return q.finishAdmission(&arrived, err)
			}
		}
		queued = q.addTicket(arrived)
	}
	defer q.removeTicket(queued)
	return q.finishAdmission(queued, q.waitForGates(queued, gateCount))
}

// reserveWrite passes the gates that precede the receipt of a payload. The next admitWrite
// of the same client continues with the ticket. releaseWrite must follow unless there is an error.
func (q *admissionQueue) reserveWrite(arrived ticket) (*ticket, error) {
	arrived.refusalCount = q.space.refusalCount
	queued := q.addTicket(arrived)
	if err := q.waitForGates(queued, gateEarlierPayload); err != nil {
		q.releaseWrite(queued)
		return nil, err
	}
	queued.isReceiving = true
	if queued.hasWaited {
		queued.receiveDeadline = time.Now().Add(payloadOrderTimeout)
	}
	q.wakeFirstTicket()
	return queued, nil
}

// releaseWrite releases the memory of the payload, and withdraws the write unless it was admitted.
func (q *admissionQueue) releaseWrite(t *ticket) {
	q.cancelReservations(t)
	q.removeTicket(t)
	if t.nextGate > gatePayloadMemory {
		q.payloads.Release(t.payloadBytes)
	}
}

// noteSkippedWrite accounts for a write that is acknowledged without being admitted.
func (q *admissionQueue) noteSkippedWrite() { q.lastClient = nil }

// noteRead keeps a closed connection from changing what a read has seen.
func (q *admissionQueue) noteRead() { q.lastClient = nil }

func (q *admissionQueue) finishAdmission(t *ticket, err error) (reservedBytes int64, _ error) {
	if err != nil {
		q.cancelReservations(t)
		return 0, err
	}
	q.space.recordAdmission(t)
	t.spaceBytes = 0
	reservedBytes, t.tailBytes, q.lastClient = t.tailBytes, 0, t.client
	return reservedBytes, nil
}

func (q *admissionQueue) cancelReservations(t *ticket) {
	if t.bulkGrant != nil {
		t.bulkGrant.Cancel()
	}
	if t.reservation != nil {
		t.reservation.Cancel()
	}
	if t.nextGate > gateTailMemory {
		q.tail.account.Release(t.tailBytes)
	}
	if t.spaceReservation != nil {
		t.spaceReservation.Cancel()
	}
	if t.nextGate > gateSpace {
		q.space.releaseUnused(t.spaceBytes)
	}
	t.reservation, t.tailBytes, t.spaceReservation, t.spaceBytes = nil, 0, nil, 0
}

func (q *admissionQueue) addTicket(added ticket) *ticket {
	added.becameFirst = newSignal()
	q.tickets = append(q.tickets, &added)
	return &added
}

func (q *admissionQueue) removeTicket(removed *ticket) {
	q.tickets = slices.DeleteFunc(q.tickets, func(t *ticket) bool { return t == removed })
	q.hasClosedGate = q.hasClosedGate && len(q.tickets) > 0
	q.wakeFirstTicket()
}

// findFirstTicket returns the only ticket that may pass gates, or nil.
func (q *admissionQueue) findFirstTicket() *ticket {
	for _, t := range q.tickets {
		if !t.isReceiving {
			return t
		}
	}
	return nil
}

func (q *admissionQueue) wakeFirstTicket() {
	if first := q.findFirstTicket(); first != nil {
		first.becameFirst.notify()
	}
}

// passGates advances t.nextGate up to end. If a gate stops the write, it returns the longest time until the next attempt.
//
// A write of a closed connection is dropped if another client's write was admitted, or a read was started, since that
// connection's last one. The mutex is held from this check to the admission, so the write cannot
// follow a request that was issued after the close, even if it was unread in the socket until now.
func (q *admissionQueue) passGates(t *ticket, end gate) (time.Duration, error) {
	if q.ctx.Err() != nil { // An earlier write may already have failed for this reason.
		return 0, context.Cause(q.ctx)
	}
	if q.refusal != nil {
		return 0, q.refusal
	}
	if (t.hasWaited || t.client != q.lastClient) && t.client.IsClosed() {
		return 0, q.dropClient()
	}
	for ; t.nextGate < end; t.nextGate++ {
		delay, err := q.tryPassGate(t)
		if errors.Is(err, syscall.ENOSPC) {
			q.space.recordRefusal(t, err)
		}
		if delay > 0 || err != nil {
			q.closedGate, q.hasClosedGate = t.nextGate, err == nil
			return delay, err
		}
	}
	return 0, nil
}

// dropClient makes the later writes of a closed connection fail too, so that its history has no gap.
func (q *admissionQueue) dropClient() error {
	q.lastClient = nil
	return scheduling.ErrClientClosed
}

func (q *admissionQueue) waitForGates(t *ticket, end gate) error {
	for {
		delay, first := untilNotified, q.findFirstTicket()
		var changed, granted <-chan struct{}
		if t == first {
			var err error
			delay, err = q.passGates(t, end)
			if err != nil || t.nextGate == end {
				return err
			}
			changed, granted = q.watchChanges(), t.watchGrant()
		}
		reason, start := q.getWaitReason(), time.Now()
		isFirstWait := !t.hasWaited
		t.hasWaited = true
		q.mutex.Unlock()
		if q.stager.dispatchWrites(); isFirstWait {
			poller.LeaveLoop()
		}
		isClientClosed := false
		select {
		case <-t.becameFirst:
		case <-changed:
		case <-granted:
		case <-startTimeout(delay):
		case <-q.ctx.Done():
		case <-t.client.Done():
			isClientClosed = true
		}
		q.config.Budget.recordWait(reason, time.Since(start))
		q.mutex.Lock()
		if isClientClosed {
			return q.dropClient()
		}
		if q.ctx.Err() != nil {
			return context.Cause(q.ctx)
		}
	}
}

// getWaitReason returns the gate behind which the queue has formed. The first ticket may not have tried any gate yet.
func (q *admissionQueue) getWaitReason() gate {
	if !q.hasClosedGate {
		return gateEarlierPayload
	}
	return q.closedGate
}

func startTimeout(delay time.Duration) <-chan time.Time {
	if delay == untilNotified {
		return nil
	}
	return time.After(delay)
}
