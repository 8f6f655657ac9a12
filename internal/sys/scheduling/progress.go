package scheduling

import "time"

// ProgressWatch measures how long work has waited without progress. It is not safe for concurrent use.
type ProgressWatch struct {
	position     uint64
	waitingSince time.Time
}

// RecordSample returns the time for which all samples had isWaiting set and the same position.
func (w *ProgressWatch) RecordSample(isWaiting bool, position uint64) time.Duration {
	if !isWaiting {
		w.waitingSince = time.Time{}
		return 0
	}
	if w.waitingSince.IsZero() || position != w.position {
		w.position, w.waitingSince = position, time.Now()
	}
	return time.Since(w.waitingSince).Truncate(time.Second)
}
