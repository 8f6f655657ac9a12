package scheduling

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
)

const (
	// An account is light while it holds at most 1/lightAccountDivisor of its pool, and otherwise heavy.
	lightAccountDivisor = 32
	// Heavy accounts leave 1/lightReserveDivisor of a pool to the light ones.
	lightReserveDivisor = 4
	// A reservation of at most 1/smallReservationDivisor of its pool is small, such as that of a commit.
	smallReservationDivisor = 2048
)

// MemoryPool divides a number of bytes among accounts. It is safe for concurrent use.
//
// Waiting reservations are granted by fair queueing: accounts receive bytes at equal rates, whatever
// the sizes of their reservations. Light accounts also have a reserve, in which they wait for no heavy one.
type MemoryPool struct {
	capacityBytes int64
	// accountLimitBytes is the usage from which an account waits for its own releases.
	accountLimitBytes int64

	mutex sync.Mutex
	// heavyBytes is the part of usedBytes that heavy accounts hold.
	usedBytes, heavyBytes int64
	// virtualTime is the number of bytes that an account would have received by waiting all the time.
	virtualTime int64
	// waiting is ordered by finishTime.
	waiting []*Reservation
	// recentArrivals are the last reservations that began to wait since NoteStall.
	recentArrivals []*Reservation
}

// MemoryAccount is the usage of a pool by one volume or peer.
type MemoryAccount struct {
	pool *MemoryPool
	// pool.mutex guards these fields.
	heldBytes      int64
	lastFinishTime int64
	hasStalled     bool
}

// Reservation is a request for bytes that may have to wait.
type Reservation struct {
	account    *MemoryAccount
	byteCount  int64
	finishTime int64
	granted    chan struct{}
}

// NewMemoryPool returns an unused pool. An account below accountLimitBytes may exceed it by one reservation.
func NewMemoryPool(capacityBytes, accountLimitBytes int64) *MemoryPool {
	return &MemoryPool{capacityBytes: capacityBytes, accountLimitBytes: accountLimitBytes}
}

// NewAccount returns an empty account. It needs no cleanup beyond the release of its bytes.
func (p *MemoryPool) NewAccount() *MemoryAccount { return &MemoryAccount{pool: p} }

// GetHeavyCapacity returns the bytes that heavy accounts can hold together. No reservation may be larger.
func (p *MemoryPool) GetHeavyCapacity() int64 {
	return p.capacityBytes - p.capacityBytes/lightReserveDivisor
}

// GetUsedBytes returns the sum over all accounts.
func (p *MemoryPool) GetUsedBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedBytes
}

// CountWaiting returns the number of reservations that wait.
func (p *MemoryPool) CountWaiting() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.waiting)
}

// TryReserve reserves byteCount if it is available and no reservation waits.
func (a *MemoryAccount) TryReserve(byteCount int64) bool {
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.waiting) > 0 || a.heldBytes >= p.accountLimitBytes || !p.hasRoom(a, byteCount, nil) {
		return false
	}
	p.addUsage(a, byteCount)
	return true
}

// Reserve waits for byteCount. After an error, nothing is reserved.
func (a *MemoryAccount) Reserve(ctx context.Context, byteCount int64) error {
	isReserved := a.TryReserve(byteCount)
	if isReserved {
		return nil
	}
	reservation := a.StartReservation(byteCount)
	select {
	case <-reservation.granted:
		return nil
	case <-ctx.Done():
		reservation.Cancel()
		return context.Cause(ctx)
	}
}

// StartReservation queues a reservation, which may be granted at once.
func (a *MemoryAccount) StartReservation(byteCount int64) *Reservation {
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	a.lastFinishTime = max(a.lastFinishTime, p.virtualTime) + byteCount
	added := &Reservation{account: a, byteCount: byteCount, finishTime: a.lastFinishTime, granted: make(chan struct{})}
	index := sort.Search(len(p.waiting), func(index int) bool { return p.waiting[index].finishTime > added.finishTime })
	p.waiting = slices.Insert(p.waiting, index, added)
	p.grantReservations()
	p.recordArrival(added)
	return added
}

// Release returns reserved bytes to the pool.
func (a *MemoryAccount) Release(byteCount int64) { a.AddUsage(-byteCount) }

// AddUsage counts memory that is allocated already, even beyond the capacity. byteCount may be negative.
func (a *MemoryAccount) AddUsage(byteCount int64) {
	if byteCount == 0 {
		return
	}
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	a.pool.addUsage(a, byteCount)
	a.pool.grantReservations()
}

// Granted returns a channel that is closed once the account holds the bytes.
func (r *Reservation) Granted() <-chan struct{} { return r.granted }

// IsGranted reports whether the account holds the bytes.
func (r *Reservation) IsGranted() bool { return isClosed(r.granted) }

// Cancel withdraws the reservation, or releases its bytes if it was granted.
func (r *Reservation) Cancel() {
	p := r.account.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.waiting, r); index >= 0 {
		p.waiting = slices.Delete(p.waiting, index, index+1)
		r.account.lastFinishTime -= r.byteCount
	} else {
		p.addUsage(r.account, -r.byteCount)
	}
	p.grantReservations()
}

// countHeavyBytes returns what an account that holds heldBytes adds to p.heavyBytes.
func (p *MemoryPool) countHeavyBytes(heldBytes int64) int64 {
	if heldBytes <= p.capacityBytes/lightAccountDivisor {
		return 0
	}
	return heldBytes
}

func (p *MemoryPool) addUsage(account *MemoryAccount, byteCount int64) {
	p.heavyBytes += p.countHeavyBytes(account.heldBytes+byteCount) - p.countHeavyBytes(account.heldBytes)
	p.usedBytes += byteCount
	account.heldBytes += byteCount
}

// hasRoom takes the first reservation that waits ahead of this one, or nil. Only a light account overtakes
// it: within the reserve, or with small reservations until it is overdue, so that it cannot starve.
func (p *MemoryPool) hasRoom(account *MemoryAccount, byteCount int64, overtaken *Reservation) bool {
	switch heavyBytes := p.countHeavyBytes(account.heldBytes + byteCount); {
	case p.usedBytes+byteCount > p.capacityBytes:
		return false
	case heavyBytes > 0:
		return overtaken == nil && p.heavyBytes-p.countHeavyBytes(account.heldBytes)+heavyBytes <= p.GetHeavyCapacity()
	case overtaken == nil || p.usedBytes-p.heavyBytes+byteCount <= p.capacityBytes/lightReserveDivisor:
		return true
	default:
		return byteCount <= p.capacityBytes/smallReservationDivisor && p.virtualTime < overtaken.finishTime+overtaken.byteCount
	}
}

func (p *MemoryPool) grantReservations() {
	var overtaken *Reservation
	remaining := p.waiting[:0]
	for _, next := range p.waiting {
		switch {
		case next.account.heldBytes >= p.accountLimitBytes:
			remaining = append(remaining, next)
		case !p.hasRoom(next.account, next.byteCount, overtaken):
			remaining, overtaken = append(remaining, next), cmp.Or(overtaken, next)
		default:
			p.addUsage(next.account, next.byteCount)
			p.virtualTime += next.byteCount / int64(len(p.waiting))
			if len(p.waiting) == 1 { // The contention is over, and with it the account's debt.
				next.account.lastFinishTime = p.virtualTime
			}
			close(next.granted)
		}
	}
	clear(p.waiting[len(remaining):])
	p.waiting = remaining
}
