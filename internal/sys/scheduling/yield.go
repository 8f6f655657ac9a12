package scheduling

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// YieldBlockCount is the number of blocks that take about 100 µs to hash.
	YieldBlockCount = 32
	// yieldsPerRequest is about half a second of work.
	yieldsPerRequest = 4096
)

// remainingYieldCount limits the yields to processes with small requests, because a thread that yields loses CPU time to other programs.
var remainingYieldCount atomic.Int64

// YieldCore lets a thread run that waits for this core. Bulk and background work calls it every 100 to 200 µs.
// Linux often queues a woken thread behind a running one, until its next tick of up to 4 ms. See journal/latency-budget.md.
func YieldCore() {
	if remainingYieldCount.Load() > 0 && remainingYieldCount.Add(-1) >= 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
}

// YieldCorePeriodically is YieldCore after each YieldBlockCount iterations of a loop over blocks.
func YieldCorePeriodically(index int) {
	if index%YieldBlockCount == YieldBlockCount-1 {
		YieldCore()
	}
}
