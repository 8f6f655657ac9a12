package poller

import (
	"container/heap"
	"math"
	"sync/atomic"
	"time"
)

const never = time.Duration(math.MaxInt64)

// timerPoller is nil until EnableTimers.
var timerPoller atomic.Pointer[poller]

// EnableTimers makes later calls of AfterFunc use the event loop. Until then they use Go's timers, which follow simulated time.
func EnableTimers() {
	p, _ := getPoller() // After a failure, Go's timers also work.
	timerPoller.Store(p)
}

// Timer is the part of *time.Timer that applies to the result of time.AfterFunc.
type Timer interface {
	Reset(delay time.Duration) (wasPending bool)
	Stop() (wasPending bool)
}

// AfterFunc is time.AfterFunc for a short timeout that usually does not expire. Setting a timer of Go wakes a thread,
// which wakes again at the deadline even after Stop; this one wakes none. function should not block.
func AfterFunc(delay time.Duration, function func()) Timer {
	p := timerPoller.Load()
	if p == nil {
		return time.AfterFunc(delay, function)
	}
	added := &loopTimer{poller: p, function: function, heapIndex: -1}
	added.Reset(delay)
	return added
}

// loopTimer is a Timer of the event loop. poller.mutex guards it.
type loopTimer struct {
	poller   *poller
	function func()
	deadline time.Duration
	// heapIndex is negative unless the timer is pending.
	heapIndex int
}

func (t *loopTimer) Reset(delay time.Duration) (wasPending bool) {
	t.poller.mutex.Lock()
	defer t.poller.mutex.Unlock()
	queue, now := &t.poller.timers, readMonotonic()
	wasPending = queue.removeTimer(t)
	t.deadline = now + min(delay, never-now)
	heap.Push(&queue.pending, t)
	queue.setCheckTime(queue.checkTime)
	return wasPending
}

func (t *loopTimer) Stop() (wasPending bool) {
	t.poller.mutex.Lock()
	defer t.poller.mutex.Unlock()
	return t.poller.timers.removeTimer(t)
}

// timerQueue holds the pending timers. The leader's sleep ends at the first deadline.
type timerQueue struct {
	pending timerHeap
	// checkTime is the latest time at which a leader looks at the deadlines again. It is zero while one runs tasks.
	checkTime time.Duration
	// alarm causes an event for a deadline before that.
	alarm alarm
}

func (q *timerQueue) removeTimer(t *loopTimer) (wasPending bool) {
	if t.heapIndex < 0 {
		return false
	}
	heap.Remove(&q.pending, t.heapIndex)
	return true
}

func (q *timerQueue) getFirstDeadline() time.Duration {
	if len(q.pending) == 0 {
		return never
	}
	return q.pending[0].deadline
}

func (q *timerQueue) setCheckTime(checkTime time.Duration) {
	q.checkTime = min(checkTime, q.getFirstDeadline())
	if q.checkTime < checkTime {
		q.alarm.setDelay(q.checkTime - readMonotonic())
	}
}

// appendExpired moves the timers that are due to tasks.
func (q *timerQueue) appendExpired(tasks []task, now time.Duration) []task {
	for q.getFirstDeadline() <= now {
		tasks = append(tasks, task{function: heap.Pop(&q.pending).(*loopTimer).function})
	}
	return tasks
}

// timerHeap implements heap.Interface.
type timerHeap []*loopTimer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(added any) {
	added.(*loopTimer).heapIndex = len(*h)
	*h = append(*h, added.(*loopTimer))
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h, removed.heapIndex = nil, (*h)[:last], -1
	return removed
}
