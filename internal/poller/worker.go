package poller

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// sliceDuration is below the 10 ms after which the runtime's sysmon thread would retake the leader's
	// processor. While a processor stays in a system call, sysmon backs off to its longest period.
	// Otherwise it would sleep between requests, and each would wake it to poll every 20 µs.
	sliceDuration = 8 * time.Millisecond
	// wakeUpLatency is the typical part of a blocking wait that polling would save.
	wakeUpLatency = 100 * time.Microsecond
	// maxFollowUpScore bounds the magnitude of source.followUpScore.
	maxFollowUpScore = 4
)

// worker is a goroutine that alternately leads and runs a handler.
type worker struct {
	*poller
	// lastSource is the source of the previous event, or nil after a timeout.
	lastSource *source
	sliceEnd   time.Duration
}

// runWorker returns when it finds another leader, or when the process is idle.
func (p *poller) runWorker() {
	w := worker{poller: p, sliceEnd: readMonotonic() + sliceDuration}
	for p.acquireLeadership() {
		isActive := hasRecentRequest()
		w.lastSource = w.waitForSource(isActive)
		p.releaseLeadership()
		if w.lastSource == nil && !isActive {
			return
		}
		if w.lastSource != nil && w.lastSource.AddEvent() {
			w.lastSource.Run()
		}
		w.yieldProcessor()
	}
}

// waitForSource returns nil if no source becomes ready.
func (w *worker) waitForSource(isActive bool) (ready *source) {
	if !isActive {
		return w.takeSource(0)
	}
	start, previous := readMonotonic(), w.lastSource
	duration := busyPolling.Load().getDuration(start)
	if previous == nil || duration == 0 {
		return w.takeSource(w.sliceEnd - start)
	}
	for previous.followUpScore > 0 && ready == nil && readMonotonic()-start < duration {
		if ready = w.takeSource(0); ready == nil {
			// The kernel may have queued a woken thread on this core, even if others are idle.
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
	if ready == nil {
		ready = w.takeSource(w.sliceEnd - readMonotonic())
	}
	if ready != nil && readMonotonic()-start < duration+wakeUpLatency {
		previous.followUpScore = min(previous.followUpScore+1, maxFollowUpScore)
	} else {
		previous.followUpScore = max(previous.followUpScore-1, -maxFollowUpScore)
	}
	return ready
}

// yieldProcessor runs the goroutines that a handler has made ready, which would otherwise
// wait for another thread to wake up and take them. It also starts a new time slice.
func (w *worker) yieldProcessor() {
	if readMonotonic() >= w.sliceEnd || countRunnableGoroutines() > 0 {
		runtime.Gosched()
		w.sliceEnd = readMonotonic() + sliceDuration
	}
}

var runnableSamples = sync.Pool{New: func() any { return &[1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}} }}

func countRunnableGoroutines() uint64 {
	samples := runnableSamples.Get().(*[1]metrics.Sample)
	defer runnableSamples.Put(samples)
	metrics.Read(samples[:])
	return samples[0].Value.Uint64()
}
