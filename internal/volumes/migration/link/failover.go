package link

import (
	"maps"
	"sync"
	"time"
)

// failurePenalty is how long a candidate is avoided after a failure.
const failurePenalty = 10 * time.Second

// Failover remembers recent failures of addresses or nodes. The zero value is ready, and safe for concurrent use.
type Failover[Candidate comparable] struct {
	mutex    sync.Mutex
	failedAt map[Candidate]time.Time
}

// SelectCandidate returns the first of count candidates that has not failed recently, or else the one whose failure is oldest.
func (f *Failover[Candidate]) SelectCandidate(count int, getCandidate func(rank int) Candidate) (selected Candidate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for rank := range count {
		candidate := getCandidate(rank)
		if time.Since(f.failedAt[candidate]) > failurePenalty {
			return candidate
		}
		if rank == 0 || f.failedAt[candidate].Before(f.failedAt[selected]) {
			selected = candidate
		}
	}
	return selected
}

// RecordFailure makes SelectCandidate avoid candidate.
func (f *Failover[Candidate]) RecordFailure(candidate Candidate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.failedAt == nil {
		f.failedAt = map[Candidate]time.Time{}
	}
	maps.DeleteFunc(f.failedAt, func(_ Candidate, failedAt time.Time) bool { return time.Since(failedAt) > failurePenalty })
	f.failedAt[candidate] = time.Now()
}
