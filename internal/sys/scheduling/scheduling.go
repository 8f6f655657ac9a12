// Package scheduling makes the other work of a node yield to its commits, divides its memory,
// and adapts the Go runtime to a process whose requests are short and wait for disks.
// journal/write-latency.md gives the gain of each runtime setting.
//
// Invariants:
//   - Except for Client, nothing here affects a result, only latency, CPU time and memory.
//   - A MemoryPool grants nothing beyond its capacity, and no account starves while the others release.
//   - A Flow waits only beside foreground requests, and no class or flow starves while others are served.
//   - An idle process has no additional wake-ups.
package scheduling

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/poller"
)

const (
	// spareProcessorCount is added to GOMAXPROCS. A goroutine in fdatasync keeps its processor
	// for up to 10 ms, the log, the pool and the catalog can all be syncing at once, and the poller holds one.
	spareProcessorCount = 4
	// ballastBytes is the least allocation between two collections, at the default GOGC.
	ballastBytes = 64 << 20
)

var (
	coreCount = runtime.GOMAXPROCS(0)
	// ballast is never accessed. The allocator zeroes all of it if it overlaps a freed page, so its pages are released once.
	ballast       []byte
	configureOnce sync.Once
)

// ConfigureProcess applies the settings of a node for the rest of the process's life.
func ConfigureProcess(busyPollDuration time.Duration) {
	configureOnce.Do(func() {
		ballast = make([]byte, ballastBytes)
		_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // A failure costs only memory.
		runtime.GOMAXPROCS(coreCount + spareProcessorCount)
		shortenTimeSlices()
		poller.EnableTimers()
		poller.EnableParallelMode(coreCount)
		poller.EnableBusyPolling(busyPollDuration, coreCount)
	})
}
