package peerlatency

import "time"

// silenceFactor is the number of hedge delays after which a request is overdue although its peer answers others,
// and after which a hedge around a peer that answers nothing needs no budget.
const silenceFactor = 8

// Request is one request to a peer. Exactly one call of RecordReply, RecordFailure or RecordCancellation
// must follow, also after a hedge: the peer is Stalled until then.
type Request struct {
	peer      *Peer
	startTime instant
}

// StartRequest records that a request is sent at now.
func (p *Peer) StartRequest(now time.Time) Request {
	t := p.tracker
	started := Request{peer: p, startTime: now.Sub(t.origin)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !p.isInOutage(started.startTime) {
		p.outageStart.Store(int64(started.startTime))
	}
	if p.pendingCount == 0 {
		p.silentSince.Store(int64(started.startTime))
	}
	p.pendingCount++
	t.addBudgetLocked(1.0 / requestsPerHedge)
	return started
}

// RecordReply ends a request that has succeeded.
func (r Request) RecordReply(now time.Time) {
	p, t := r.peer, r.peer.tracker
	current := now.Sub(t.origin)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p.silentSince.Store(int64(current))
	p.outageStart.Store(int64(current))
	p.failureTime.Store(0)
	p.removePendingLocked()
	p.addSampleLocked(current-r.startTime, current)
}

// RecordFailure ends a request that the peer could not serve.
func (r Request) RecordFailure(now time.Time) {
	t := r.peer.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r.peer.failureTime.Store(int64(now.Sub(t.origin)))
	r.peer.removePendingLocked()
}

// RecordCancellation ends a request whose outcome says nothing about the peer.
func (r Request) RecordCancellation() {
	r.peer.tracker.mutex.Lock()
	defer r.peer.tracker.mutex.Unlock()
	r.peer.removePendingLocked()
}

// ComputeOverdueDelay returns zero if the pending request is overdue, and otherwise the time until the next check.
// It is overdue after a hedge delay if its peer is not Responsive, and after silenceFactor of them in any case.
func (r Request) ComputeOverdueDelay(now time.Time) time.Duration {
	current, delay := now.Sub(r.peer.tracker.origin), r.peer.tracker.GetHedgeDelay()
	switch age := current - r.startTime; {
	case age < delay:
		return delay - age
	case age >= silenceFactor*delay || r.peer.GetCondition(now) != Responsive:
		return 0
	default:
		return max(delay-r.peer.measureSilence(current), r.peer.tracker.getResolution())
	}
}

// TryHedge returns zero if the pending request is overdue and the budget has paid for one
// further request. Otherwise it returns the time after which to call it again.
func (r Request) TryHedge(now time.Time) (retryDelay time.Duration) {
	if delay := r.ComputeOverdueDelay(now); delay > 0 {
		return delay
	}
	isPaid := r.PayForHedge(now)
	if isPaid {
		return 0
	}
	return r.peer.tracker.GetHedgeDelay()
}

// PayForHedge takes one further request from the budget, for a caller that has found r overdue.
func (r Request) PayForHedge(now time.Time) (isPaid bool) {
	t := r.peer.tracker
	current := now.Sub(t.origin)
	if r.peer.measureSilence(current) >= silenceFactor*t.GetHedgeDelay() {
		return true
	}
	return t.takeHedge(current)
}
