package scheduling

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/notify"
)

// The runtime's sysmon thread sleeps whenever all processors are idle. The next system call has
// to wake it, and it then polls every 20 µs. At moderate load that happens for each request.
// While one processor stays in a system call, sysmon backs off to its period of 10 ms instead.

const (
	// holdInterval is below the 10 ms after which sysmon would retake the processor.
	holdInterval = 8 * time.Millisecond
	// holdIntervalCount is the number of intervals after a request. At longer gaps
	// between requests, holding would cost more wake-ups than it saves.
	holdIntervalCount = 4
)

var (
	hasRequest   = make(chan struct{}, 1)
	requestCount atomic.Uint64
)

// NoteRequest reports a latency-critical request. It never blocks.
func NoteRequest() {
	requestCount.Add(1)
	notify.Send(hasRequest)
}

// CountRequests returns the number of calls of NoteRequest. Background work slows down while it rises.
func CountRequests() uint64 { return requestCount.Load() }

func runProcessorHolder() {
	interval := unix.NsecToTimespec(holdInterval.Nanoseconds())
	for range hasRequest {
		for range holdIntervalCount {
			runtime.Gosched()                  // This starts a new time slice.
			_ = unix.Nanosleep(&interval, nil) // EINTR only shortens the interval.
		}
	}
}
