package pool

import "time"

const (
	// minSpreadRate, in bytes of copies per second, ends a small put early, because its copies fill no disk's queue.
	minSpreadRate = 4 << 20
	// maxSpreadLead is how early a batch may start, so that the small batches of a large cluster share a timer.
	maxSpreadLead = 20 * time.Millisecond
)

// putSpread implements PutOptions.SpreadDeadline. A disk that stalls must still write all copies that were sent before
// the scheduler noticed, and the rate of a put bounds those. See journal/capped-disks.md.
type putSpread struct {
	// dueTime is when the next batch may start. It never exceeds the deadline.
	dueTime time.Time
}

// addBatch reports the start of a batch of byteCount, which is the first of remainingCount.
func (s *putSpread) addBatch(deadline time.Time, byteCount, remainingCount int) {
	if now := time.Now(); now.Before(deadline) {
		if s.dueTime.Before(now) {
			s.dueTime = now
		}
		s.dueTime = s.dueTime.Add(min(deadline.Sub(s.dueTime)/time.Duration(remainingCount), time.Duration(byteCount)*time.Second/minSpreadRate))
	}
}

// getDelay returns zero if the next batch may start.
func (s *putSpread) getDelay() time.Duration {
	if delay := time.Until(s.dueTime); delay > maxSpreadLead {
		return delay
	}
	return 0
}
