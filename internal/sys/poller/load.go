package poller

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// MaxSerialLength is the largest request, in bytes, whose latency consists mostly of wake-ups.
const MaxSerialLength = 32 << 10

const (
	// activeDuration is how long a leader remains after a request.
	activeDuration = 32 * time.Millisecond
	// A serial request adds 1 to serialScore, and any other subtracts overlapPenalty,
	// so the score stays positive while four requests in five are serial.
	overlapPenalty = 4
	maxSerialScore = 16
	// A leader whose mean wait is below maxLoadedWait polls for any requests, which then costs each little.
	maxLoadedWait   = 300 * time.Microsecond
	meanWaitDivisor = 64
	// loadSampleInterval is how long a count of the machine's runnable threads is used.
	loadSampleInterval = 100 * time.Millisecond
)

var (
	// timeOrigin makes the zero lastRequestTime inactive.
	timeOrigin        = time.Now().Add(-activeDuration)
	lastRequestTime   atomic.Int64 // A value of readMonotonic.
	serialScore       atomic.Int32
	lastRequestSource atomic.Pointer[source]
	busyPolling       atomic.Pointer[busyPollPolicy]
)

func readMonotonic() time.Duration { return time.Since(timeOrigin) }

// NoteRequest reports a latency-critical request. It is serial if it is at most MaxSerialLength
// long and its sender has no other in flight. It never blocks.
//
// At a low rate, only a connection that sends nearly all requests causes polling, because that doubles their CPU time.
func NoteRequest(isSerial bool) {
	lastRequestTime.Store(int64(readMonotonic()))
	if p := startedPoller.Load(); p != nil {
		updateSerialScore(p.runningSource.Load(), isSerial)
	}
}

func updateSerialScore(client *source, isSerial bool) {
	if client == nil { // The request is from this process, and results from one that has been counted.
		return
	}
	previous := lastRequestSource.Swap(client)
	// A lost update only delays a change of the policy.
	if score := serialScore.Load(); isSerial && client == previous {
		serialScore.Store(min(score+1, maxSerialScore))
	} else {
		serialScore.Store(max(score-overlapPenalty, -maxSerialScore))
	}
}

func hasRecentRequest() bool {
	return readMonotonic()-time.Duration(lastRequestTime.Load()) < activeDuration
}

// EnableBusyPolling lets the leader poll for up to duration instead of sleeping, while requests
// are serial or frequent, and the machine has at most coreCount/2 runnable threads.
func EnableBusyPolling(duration time.Duration, coreCount int) {
	busyPolling.Store(&busyPollPolicy{duration: duration, maxRunnableCount: coreCount / 2, countRunnableThreads: countRunnableThreads})
}

// busyPollPolicy belongs to the leader.
type busyPollPolicy struct {
	duration             time.Duration
	maxRunnableCount     int
	countRunnableThreads func() (int, error)

	hasIdleCores   bool
	nextSampleTime time.Duration
}

// getDuration returns how long the present load permits polling. p may be nil.
func (p *busyPollPolicy) getDuration(now, meanWait time.Duration) time.Duration {
	if p == nil || serialScore.Load() <= 0 && meanWait >= maxLoadedWait {
		return 0
	}
	if now >= p.nextSampleTime {
		count, err := p.countRunnableThreads()
		p.hasIdleCores, p.nextSampleTime = err == nil && count <= p.maxRunnableCount, now+loadSampleInterval
	}
	if !p.hasIdleCores {
		return 0
	}
	return p.duration
}

func countRunnableThreads() (count int, err error) {
	content, err := os.ReadFile("/proc/loadavg")
	if err == nil {
		var average float64
		_, err = fmt.Sscanf(string(content), "%f %f %f %d/", &average, &average, &average, &count)
	}
	return count, err
}
