package space

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/notify"
)

// Account holds the reservations of one node. It is safe for concurrent use, and never blocks.
type Account struct {
	level                       atomic.Pointer[Level]
	refusesZeros                atomic.Bool
	reportNeeded, destageNeeded chan struct{}

	mutex sync.Mutex
	// used.PoolBytes includes storedBytes, which only a new limit makes available again.
	used, limit Amount
	storedBytes int64
	// renewalBytes is the value of used.PoolBytes at which a report is due early.
	renewalBytes int64
	// isLocalLimit lets one write at a time exceed limit.
	isLocalLimit bool
	waiting      []*Reservation
	waitCount    uint64
}

// Reservation is a request for space that had to wait.
type Reservation struct {
	account   *Account
	byteCount int64
	number    uint64
	err       error
	done      chan struct{}
}

// NewAccount returns an account that has no limit until it is passed to NewService.
func NewAccount() *Account {
	const unlimitedBytes = math.MaxInt64 / 2
	a := &Account{
		limit: newAmount(unlimitedBytes), renewalBytes: unlimitedBytes, reportNeeded: make(chan struct{}, 1), destageNeeded: make(chan struct{}, 1),
	}
	a.level.Store(&Level{NodeShareBytes: unlimitedBytes})
	return a
}

// GetLevel returns the last known fill level.
func (a *Account) GetLevel() Level { return *a.level.Load() }

// RefusesZeros reports whether the history of further zero writes would take the space of restores.
func (a *Account) RefusesZeros() bool { return a.refusesZeros.Load() }

// DestageNeeded receives a value while a write of any node waits for the space of unpublished ones.
func (a *Account) DestageNeeded() <-chan struct{} { return a.destageNeeded }

// TryReserve reserves byteCount in both the log and the pool, unless that needs a wait.
func (a *Account) TryReserve(byteCount int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.waiting) > 0 || !a.hasRoom(byteCount) {
		return false
	}
	a.addReservation(byteCount)
	return true
}

// StartReservation queues a request for byteCount in both the log and the pool.
func (a *Account) StartReservation(byteCount int64) *Reservation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.waitCount++
	r := &Reservation{account: a, byteCount: byteCount, number: a.waitCount, done: make(chan struct{})}
	a.waiting = append(a.waiting, r)
	a.resolveWaiting()
	notify.Send(a.reportNeeded)
	return r
}

// Done is closed once the reservation is granted or refused.
func (r *Reservation) Done() <-chan struct{} { return r.done }

// GetResult returns an error if the reservation was refused.
func (r *Reservation) GetResult() (isDone bool, err error) {
	select {
	case <-r.done:
		return true, r.err
	default:
		return false, nil
	}
}

// Cancel withdraws the request, or releases its space if it was granted.
func (r *Reservation) Cancel() {
	a := r.account
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isDone, err := r.GetResult(); isDone && err == nil {
		a.used = a.used.add(newAmount(-r.byteCount))
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(other *Reservation) bool { return other == r })
	a.resolveWaiting()
}

// AddUsage changes the reserved space regardless of the limit. Negative pool bytes were never stored.
func (a *Account) AddUsage(change Amount) {
	if change == (Amount{}) {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.used = a.used.add(change)
	a.resolveWaiting()
}

// NoteStored ends the reservation of byteCount in the pool, whose free space now reflects those bytes.
func (a *Account) NoteStored(byteCount int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.storedBytes += byteCount
	a.resolveWaiting()
}

// GetReservedPoolBytes returns the reserved pool space that is not stored yet.
func (a *Account) GetReservedPoolBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.used.PoolBytes - a.storedBytes
}

func (a *Account) hasRoom(byteCount int64) bool {
	return a.used.add(newAmount(byteCount)).fitsIn(a.limit) || a.isLocalLimit && a.used.PoolBytes == a.storedBytes
}

func (a *Account) addReservation(byteCount int64) {
	a.used = a.used.add(newAmount(byteCount))
	if a.used.PoolBytes >= a.renewalBytes {
		notify.Send(a.reportNeeded)
	}
}

func (a *Account) resolveWaiting() {
	for ; len(a.waiting) > 0; a.waiting = a.waiting[1:] {
		first := a.waiting[0]
		err := a.GetLevel().CheckSize(first.byteCount)
		if err == nil {
			if !a.hasRoom(first.byteCount) {
				return
			}
			a.addReservation(first.byteCount)
		}
		first.err = err
		close(first.done)
	}
}

// takeReport describes the account, and removes the stored bytes from both its usage and its limit.
func (a *Account) takeReport() report {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.used.PoolBytes -= a.storedBytes
	a.limit.PoolBytes -= a.storedBytes
	a.renewalBytes -= a.storedBytes
	taken := report{Used: a.used, Limit: a.limit, StoredBytes: a.storedBytes}
	a.storedBytes = 0
	if len(a.waiting) > 0 {
		taken.WaitNumber, taken.WaitBytes = a.waiting[0].number, a.waiting[0].byteCount
	}
	return taken
}

func (a *Account) applyGrant(granted grant, isLocal bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.level.Store(&granted.Level)
	a.limit, a.isLocalLimit, a.renewalBytes = granted.Limit, isLocal, (a.used.PoolBytes+granted.Limit.PoolBytes)/2
	a.resolveWaiting()
	if granted.IsContended || isLocal && len(a.waiting) > 0 {
		notify.Send(a.destageNeeded)
	}
}

func (a *Account) hasWaiting() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.waiting) > 0
}
