package scheduling

import "slices"

// maxPromotedCount bounds the reservations that one stall moves to the front of the queue.
const maxPromotedCount = 8

// recordArrival requires p.mutex.
func (p *MemoryPool) recordArrival(r *Reservation) {
	if !r.IsGranted() && !r.account.hasStalled {
		p.recentArrivals = append(p.recentArrivals[max(0, len(p.recentArrivals)+1-maxPromotedCount):], r)
	}
}

// NoteStall reports that a client holds bytes of the account without progress. It must precede their release.
//
// Clients tend to stall together, and each is detected only by a timeout after its grant. The reservations
// that arrived last since the previous stall therefore pass the queue, except those of accounts that have stalled.
func (a *MemoryAccount) NoteStall() {
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.countHeavyBytes(a.heldBytes) == 0 { // A light account bypasses the queue, so it could repeat this until the queue starves.
		return
	}
	a.hasStalled = true
	for _, r := range p.recentArrivals {
		if index := slices.Index(p.waiting, r); index > 0 && !r.account.hasStalled {
			r.finishTime = p.waiting[0].finishTime
			p.waiting = slices.Insert(slices.Delete(p.waiting, index, index+1), 0, r)
		}
	}
	p.recentArrivals = nil
}
