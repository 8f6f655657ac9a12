package scheduling

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is below the default of Linux. From 6.12, a waking thread with a shorter slice preempts one with a longer
// slice, without receiving more CPU time. Older kernels ignore it. With the minimum of 100 µs, the node's threads preempt each other.
const timeSlice = 500 * time.Microsecond

// shortenTimeSlices sets timeSlice on all threads. Later threads inherit it. A failure leaves the default.
func shortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(threadID, attributes, 0)
		}
	}
}
