package poller

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A read that misses the caches takes about 40 µs of the loop, so this rate fills a third of it. See journal/one-read-path.md.
	parallelWindow  = 20 * time.Millisecond
	minParallelWork = 160
	// Work is counted in misses, so 125 MiB/s of received bytes also suffice. See journal/deep-queues.md.
	bytesPerMiss = 16 << 10
	// Parallel mode doubles the CPU time of a miss. With fewer cores than this it is no faster.
	minParallelCoreCount = 16
	maxExecutorCount     = 64
)

// workRate detects a rate of misses and received bytes that one thread would limit.
type workRate struct {
	// highUntil is a value of readMonotonic.
	highUntil atomic.Int64

	mutex     sync.Mutex
	windowEnd time.Duration
	count     int
}

var (
	// loopWork is nil unless parallel mode is enabled.
	loopWork      atomic.Pointer[workRate]
	executorTasks = make(chan func())
	executorCount atomic.Int64
)

// EnableParallelMode lets IsParallel become true, if coreCount suffices. It replaces the effect of an earlier call.
func EnableParallelMode(coreCount int) {
	loopWork.Store(nil)
	if coreCount >= minParallelCoreCount {
		loopWork.Store(new(workRate))
	}
}

// NoteMiss reports a small read that needs a disk or another node.
func NoteMiss() { noteWork(1) }

// noteReceivedBytes reports one read of a socket. A short one does not count, because those gain most from sharing the loop.
func noteReceivedBytes(byteCount int) { noteWork(byteCount / bytesPerMiss) }

func noteWork(missCount int) {
	if rate := loopWork.Load(); rate != nil && missCount > 0 {
		rate.addWork(readMonotonic(), missCount)
	}
}

// IsParallel reports whether handlers should pass their work to other goroutines. The leader then also gives
// up its role before it runs any, and Defer fails.
func IsParallel() bool {
	rate := loopWork.Load()
	return rate != nil && rate.isHigh(readMonotonic())
}

// StartParallel is `go function()` on a goroutine that stays, because a new one would grow its stack in each read.
func StartParallel(function func()) {
	select {
	case executorTasks <- function:
	default:
		go runExecutor(function)
	}
}

func runExecutor(function func()) {
	function()
	count := executorCount.Add(1)
	if count > maxExecutorCount {
		return
	}
	for function := range executorTasks {
		function()
	}
}

func (r *workRate) addWork(now time.Duration, missCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now >= r.windowEnd {
		r.windowEnd, r.count = now+parallelWindow, 0
	}
	r.count += missCount
	if r.count >= minParallelWork {
		r.highUntil.Store(int64(r.windowEnd + parallelWindow))
	}
}

func (r *workRate) isHigh(now time.Duration) bool { return int64(now) < r.highUntil.Load() }

// runParallelIterationLocked is runIterationLocked while IsParallel.
func (w *worker) runParallelIterationLocked() {
	w.removeLeaderLocked()
	if len(w.tasks)-w.nextTask > 1 {
		go w.runWorkerFunc()
	}
	w.runTasksLocked()
	w.yieldLocked(readMonotonic())
}
