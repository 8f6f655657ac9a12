package datapath

import (
	"time"

	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/scheduling"
	"github.com/varve-storage/varve/internal/volume/destage"
)

const (
	// pacedIntervalCount is the time that a paced put may take, in intervals between batches.
	pacedIntervalCount = 2
	// maxPacedBatchCount is the most unpublished batches with which a volume's puts are paced.
	maxPacedBatchCount = destage.StoreConcurrency - 1
	// maxPacingDuration is below the floor delay of an automatic GC cycle, which therefore repeats no put.
	maxPacingDuration = 28 * time.Second
)

// putSchedule spreads the puts of a volume over time while nothing waits for them.
type putSchedule struct {
	lastBatchTime time.Time
	// flow is shared by the puts since the last call of expeditePuts. It is nil if there are none.
	flow *scheduling.Flow
}

// planPut returns the pacing of a batch that is frozen at now.
func (s *putSchedule) planPut(now time.Time) pool.PutOptions {
	if s.flow == nil {
		s.flow = scheduling.NewScheduler(nil).NewFlow(scheduling.ClassDestage)
	}
	duration := pacedIntervalCount * min(now.Sub(s.lastBatchTime), maxPacingDuration/pacedIntervalCount)
	s.lastBatchTime = now
	return pool.PutOptions{Flow: s.flow, MaxDelay: duration}
}

// expeditePuts ends the pacing of all puts planned so far.
func (s *putSchedule) expeditePuts() {
	if s.flow != nil {
		s.flow.Expedite()
		s.flow = nil
	}
}
