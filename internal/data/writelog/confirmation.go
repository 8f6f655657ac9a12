package writelog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/sys/poller"
)

// A round asks three members first, and the others after confirmationHedgeDelay. It repeats failed requests every retryInterval.
const confirmationHedgeDelay = 2 * time.Millisecond

// Ticket is a position in the order of a Writer's requests to its members. It is confirmed once three members of
// the newest segment have accepted one request from that position on. No newer writer had started when the Ticket was taken.
type Ticket uint64

// confirmer is the state of a Writer's confirmations. Writer.mutex guards it.
type confirmer struct {
	// confirmed <= sent, and requested <= sent+1.
	sent, requested, confirmed Ticket
	// round is in flight, or nil. The reads that arrive meanwhile share the next one.
	round *confirmationRound
	// isQueued means that the Writer is in Client.confirmations.
	isQueued bool
	waiters  []confirmationWaiter
	timer    poller.Timer
}

type confirmationWaiter struct {
	ctx    context.Context
	ticket Ticket
	done   func(error)
}

type confirmationRound struct {
	segment           *activeSegment
	ticket            Ticket
	pending, accepted memberSet
	startTime         time.Time
	// timeout is the age at which the round next asks for a new segment.
	timeout time.Duration
}

// confirmationQueue starts the rounds of all Writers of a node together, so that they share their system calls.
type confirmationQueue struct {
	mutex   sync.Mutex
	writers []*Writer
	// startRoundsFunc is startRounds, bound once so that a read does not allocate it.
	startRoundsFunc func()
}

func (q *confirmationQueue) startRounds() {
	q.mutex.Lock()
	writers := q.writers
	q.writers = nil
	q.mutex.Unlock()
	for _, w := range writers {
		w.startConfirmationRound()
	}
}

// GetTicket returns the Ticket of a read that has arrived.
func (w *Writer) GetTicket() Ticket {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.confirmer.sent + 1
}

// RequestConfirmation starts to confirm ticket, so that the round trip overlaps the read. It does not block.
func (w *Writer) RequestConfirmation(ticket Ticket) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.requestConfirmationLocked(ticket)
}

func (w *Writer) requestConfirmationLocked(ticket Ticket) {
	w.confirmer.requested = max(w.confirmer.requested, ticket)
	w.queueConfirmationLocked()
}

// AfterConfirmation includes RequestConfirmation. It calls done once, possibly during the call: with nil when ticket is confirmed, and
// with an error if the Writer stops or ctx ends first. done must not block.
func (w *Writer) AfterConfirmation(ctx context.Context, ticket Ticket, done func(error)) {
	w.mutex.Lock()
	err := w.stopErr
	if err == nil && ticket > w.confirmer.confirmed && !defect.IsEnabled(defect.SkipConfirmation) {
		w.confirmer.waiters = append(w.confirmer.waiters, confirmationWaiter{ctx, ticket, done})
		w.requestConfirmationLocked(ticket)
		w.mutex.Unlock()
		return
	}
	w.mutex.Unlock()
	done(err)
}

// WaitForConfirmation is AfterConfirmation for a caller that waits.
func (w *Writer) WaitForConfirmation(ctx context.Context, ticket Ticket) error {
	result := make(chan error, 1)
	w.AfterConfirmation(ctx, ticket, func(err error) { result <- err })
	return <-result
}

// IsConfirmationLate reports whether reads wait for a quorum that has not answered within minMemberTimeout.
func (w *Writer) IsConfirmationLate() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.confirmer.round != nil && time.Since(w.confirmer.round.startTime) >= minMemberTimeout
}

func (c *confirmer) needsRound() bool { return c.round == nil && c.requested > c.confirmed }

// takeTicket must precede the send of the request that it numbers.
func (c *confirmer) takeTicket() Ticket {
	c.sent++
	return c.sent
}

func (w *Writer) queueConfirmationLocked() {
	if w.confirmer.isQueued || !w.confirmer.needsRound() {
		return
	}
	w.confirmer.isQueued = true
	queue := &w.client.confirmations
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.writers = append(queue.writers, w); len(queue.writers) == 1 {
		w.client.endpoint.StartTask(queue.startRoundsFunc)
	}
}

func (w *Writer) startConfirmationRound() {
	w.mutex.Lock()
	state := &w.confirmer
	if state.isQueued = false; w.stopErr != nil || !state.needsRound() {
		w.mutex.Unlock()
		return
	}
	targets := w.segment.confirmers
	started := &confirmationRound{segment: w.segment, ticket: state.takeTicket(), pending: targets, startTime: time.Now(), timeout: minMemberTimeout}
	if state.round = started; state.timer == nil {
		state.timer = poller.AfterFunc(confirmationHedgeDelay, w.hedgeConfirmationRound)
	} else {
		state.timer.Reset(confirmationHedgeDelay)
	}
	w.mutex.Unlock()
	w.client.metrics.confirmationRounds.Inc()
	w.sendConfirmationRequests(started, targets)
}

func (w *Writer) sendConfirmationRequests(current *confirmationRound, targets memberSet) {
	for _, target := range current.segment.members {
		if targets&target.getBit() == 0 {
			continue
		}
		handleReply := func(_ []byte, err error) { w.handleConfirmationReply(current, target, err) }
		if err := w.client.endpoint.Send(target.Node, confirmMethod, handleReply, current.segment.confirmRequest); err != nil {
			handleReply(nil, err)
		}
	}
}

func (w *Writer) handleConfirmationReply(current *confirmationRound, target *member, err error) {
	var finished []confirmationWaiter
	w.mutex.Lock()
	current.pending &^= target.getBit()
	switch {
	case current != w.confirmer.round:
	case errors.Is(err, logstore.ErrSealed):
		w.requestReplacementLocked(current.segment)
	case err == nil:
		if current.accepted |= target.getBit(); current.accepted.countMembers() == quorumSize {
			current.segment.confirmers = current.accepted
			finished = w.confirmThroughLocked(current.ticket)
		}
	}
	w.mutex.Unlock()
	notifyWaiters(finished, nil)
}

// confirmThroughLocked returns the waiters that the caller must pass to notifyWaiters.
func (w *Writer) confirmThroughLocked(ticket Ticket) []confirmationWaiter {
	state := &w.confirmer
	state.confirmed = max(state.confirmed, ticket)
	if state.round != nil && state.round.ticket <= ticket {
		w.abandonConfirmationRoundLocked()
	}
	return state.takeWaiters(func(waiter confirmationWaiter) bool { return waiter.ticket <= ticket })
}

// abandonConfirmationRoundLocked must follow a switch, because a takeover does not seal a segment that this Writer has closed.
func (w *Writer) abandonConfirmationRoundLocked() {
	if w.confirmer.round != nil {
		w.confirmer.round = nil
		w.confirmer.timer.Stop()
	}
	if w.stopErr == nil {
		w.queueConfirmationLocked()
	}
}

// hedgeConfirmationRound also ends the waits whose context has ended, which spares each read a registration there.
func (w *Writer) hedgeConfirmationRound() {
	w.mutex.Lock()
	late := w.confirmer.round
	if late == nil {
		w.mutex.Unlock()
		return
	}
	age := time.Since(late.startTime)
	if age >= max(late.timeout, w.getMemberTimeout(smallBatch)) {
		late.timeout = age + min(2*age, minMemberTimeout<<maxTimeoutDoublings)
		w.requestReplacementLocked(late.segment)
	}
	targets := (1<<len(late.segment.members) - 1) &^ (late.pending | late.accepted)
	late.pending |= targets
	w.confirmer.timer.Reset(min(max(age, confirmationHedgeDelay), retryInterval))
	canceled := w.confirmer.takeWaiters(func(waiter confirmationWaiter) bool { return waiter.ctx.Err() != nil })
	w.mutex.Unlock()
	w.sendConfirmationRequests(late, targets)
	for _, waiter := range canceled {
		waiter.done(context.Cause(waiter.ctx))
	}
}

func (c *confirmer) takeWaiters(isFinished func(confirmationWaiter) bool) (finished []confirmationWaiter) {
	c.waiters = slices.DeleteFunc(c.waiters, func(waiter confirmationWaiter) bool {
		if !isFinished(waiter) {
			return false
		}
		if finished == nil {
			finished = make([]confirmationWaiter, 0, len(c.waiters))
		}
		finished = append(finished, waiter)
		return true
	})
	return finished
}

func notifyWaiters(waiters []confirmationWaiter, err error) {
	for _, waiter := range waiters {
		waiter.done(err)
	}
}
