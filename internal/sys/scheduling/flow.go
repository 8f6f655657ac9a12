package scheduling

import (
	"context"
	"slices"
	"sync"
	"time"
)

// QuantumBytes is the size into which callers divide work that can wait. A larger quantum is granted whole.
const QuantumBytes = 256 << 10

// Flow is the work of one volume or task in one class. The flows of a class receive bytes at equal rates.
// It is safe for concurrent use, and needs no cleanup. A nil Flow has ClassForeground.
type Flow struct {
	scheduler *Scheduler
	class     Class
	group     *flowGroup

	// scheduler.mutex guards these fields.
	waiting       []*Grant
	expediteCount int
	expedited     chan struct{}
	backlog       Backlog
	floorRate     float64
	floor         tokenBucket
	lastGrantTime time.Time
	// virtualTime is the flow's position in the fair order of its group, in bytes.
	virtualTime int64
	// maxDelay, unless it is zero, bounds the wait of each quantum.
	maxDelay time.Duration
}

// Grant is a request for one quantum that may have to wait.
type Grant struct {
	flow      *Flow
	byteCount int
	startTime time.Time
	granted   chan struct{}
}

// GetClass returns the class that the flow's requests carry to other nodes: ClassUrgent while it is expedited.
func (f *Flow) GetClass() Class {
	if f == nil {
		return ClassForeground
	}
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	if f.expediteCount > 0 {
		return ClassUrgent
	}
	return f.class
}

// Acquire waits until the caller may do byteCount of work. Nothing is released afterwards.
func (f *Flow) Acquire(ctx context.Context, byteCount int) error {
	grant := f.StartAcquire(byteCount)
	if grant.IsGranted() {
		return nil
	}
	select {
	case <-grant.granted:
		return nil
	case <-ctx.Done():
		grant.Cancel()
		return context.Cause(ctx)
	}
}

// TryAcquire is Acquire if that needs no wait.
func (f *Flow) TryAcquire(byteCount int) bool {
	if f == nil {
		return true
	}
	s := f.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.dispatchGrants(now)
	f.refillFloor(now)
	return len(f.waiting) == 0 && s.tryCharge(f, byteCount, now, now)
}

// StartAcquire queues a grant, which may be granted at once. The grants of a flow keep their order.
func (f *Flow) StartAcquire(byteCount int) *Grant {
	added := &Grant{flow: f, byteCount: byteCount, startTime: time.Now(), granted: make(chan struct{})}
	isGranted := f.TryAcquire(byteCount)
	if isGranted {
		close(added.granted)
		return added
	}
	f.updateState(func() {
		f.waiting = append(f.waiting, added)
		if len(f.waiting) == 1 {
			f.scheduler.addWaitingFlow(f)
			f.scheduler.dispatchGrants(time.Now())
		}
	})
	return added
}

// Expedite ends the waits of the flow, because a request depends on its work, until every caller has called end.
func (f *Flow) Expedite() (end func()) {
	f.updateState(func() {
		f.expediteCount++
		if f.expediteCount == 1 {
			close(f.expedited)
			f.scheduler.dispatchGrants(time.Now())
		}
	})
	return sync.OnceFunc(func() {
		f.updateState(func() {
			f.expediteCount--
			if f.expediteCount == 0 {
				f.expedited = make(chan struct{})
			}
		})
	})
}

// Expedited returns a channel that is closed if the flow is expedited, or once it is.
func (f *Flow) Expedited() <-chan struct{} {
	if f == nil {
		return nil
	}
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	return f.expedited
}

// SetBacklog gives the flow the rate that keeps backlog within its bounds, whatever the commit latency.
func (f *Flow) SetBacklog(backlog Backlog) { f.updateState(func() { f.backlog = backlog }) }

// SetFloor gives the flow at least bytesPerSecond, whatever the commit latency.
func (f *Flow) SetFloor(bytesPerSecond float64) {
	f.updateState(func() { f.floorRate = bytesPerSecond })
}

func (f *Flow) updateState(change func()) {
	if f == nil {
		return
	}
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	change()
}

func (f *Flow) refillFloor(now time.Time) {
	floor := max(f.floorRate, f.backlog.computeFloor(now, f.scheduler.controller.defersDestage(now)))
	f.floor.refillTokens(now, floor, tokenLifetime)
}

// Granted returns a channel that is closed once the work may start.
func (g *Grant) Granted() <-chan struct{} { return g.granted }

// IsGranted reports whether the work may start.
func (g *Grant) IsGranted() bool { return isClosed(g.granted) }

// Cancel withdraws the grant if it still waits.
func (g *Grant) Cancel() {
	f := g.flow
	f.updateState(func() { f.waiting = slices.DeleteFunc(f.waiting, func(other *Grant) bool { return other == g }) })
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
