package poller

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A block that misses the caches takes 30 to 40 µs of the loop, so this rate fills a third of it. See journal/one-read-path.md.
	parallelWindow  = 20 * time.Millisecond
	minParallelWork = 160
	// Work is counted in misses, so 125 MiB/s of received bytes also suffice. See journal/deep-queues.md.
	bytesPerMiss = 16 << 10
	// Several threads add a half to the CPU time of a miss, so they need spare cores.
	minParallelCoreCount = 16
)

// workRate detects a rate of misses or received bytes that one thread would limit.
type workRate struct {
	// highUntil is a value of readMonotonic.
	highUntil atomic.Int64

	mutex     sync.Mutex
	windowEnd time.Duration
	count     int
}

type workRates struct{ misses, receivedBytes workRate }

// loopWork is nil unless the loop may use several threads.
var loopWork atomic.Pointer[workRates]

// EnableParallelMode lets the loop use several threads, if coreCount suffices. It replaces the effect of an earlier call.
func EnableParallelMode(coreCount int) {
	loopWork.Store(nil)
	if coreCount >= minParallelCoreCount {
		loopWork.Store(new(workRates))
	}
}

// noteReceivedBytes reports one read of a socket. A short one does not count, because those gain most from sharing the loop.
func noteReceivedBytes(byteCount int) {
	if rates := loopWork.Load(); rates != nil && byteCount >= bytesPerMiss {
		rates.receivedBytes.addWork(readMonotonic(), byteCount/bytesPerMiss)
	}
}

// isParallel reports whether the leader gives up its role before it runs any task.
func isParallel() bool {
	rates := loopWork.Load()
	return rates != nil && rates.receivedBytes.isHigh(readMonotonic())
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

// runParallelIterationLocked is runIterationLocked while isParallel.
func (w *worker) runParallelIterationLocked() {
	w.removeLeaderLocked()
	if len(w.tasks)-w.nextTask > 1 {
		go w.runWorkerFunc()
	}
	w.runTasksLocked()
	w.yieldLocked(readMonotonic())
}
