package scheduling

import (
	"sync"
	"time"
)

// IdleDetector tells background work whether it may run at full speed. It is safe for concurrent use.
type IdleDetector struct {
	countRequests func() uint64
	timeout       time.Duration

	mutex         sync.Mutex
	requestCount  uint64
	lastRequestAt time.Time
}

// NewIdleDetector returns a detector that ignores the requests before the call.
func NewIdleDetector(countRequests func() uint64, timeout time.Duration) *IdleDetector {
	return &IdleDetector{countRequests: countRequests, timeout: timeout, requestCount: countRequests()}
}

// IsIdle reports whether no call within the timeout, this one included, has seen the request count change.
func (d *IdleDetector) IsIdle() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if count := d.countRequests(); count != d.requestCount {
		d.requestCount, d.lastRequestAt = count, time.Now()
	}
	return time.Since(d.lastRequestAt) >= d.timeout
}
