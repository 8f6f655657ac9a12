package standby

import (
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

const (
	// minPollInterval leaves a head about a second within a recovery point of 2.5 s.
	minPollInterval = 1400 * time.Millisecond
	// These limit the heads to 667 per second, because each costs both catalogs a commit.
	standbysPerPhase = 200
	phaseSpacing     = 300 * time.Millisecond
)

// schedule says when followers ask for heads. Those of one phase ask at the same instants of cluster time, so that their
// writers share messages and syncs. A phase has all volumes of some source nodes, so few standbys have just one.
type schedule struct {
	interval   time.Duration
	phaseCount uint64
}

func newSchedule(standbyCount int) schedule {
	phaseCount := standbyCount/standbysPerPhase + 1
	return schedule{interval: max(minPollInterval, time.Duration(phaseCount-1)*phaseSpacing), phaseCount: uint64(phaseCount)}
}

// getPutDelay returns the part of the lag that the source may spend on sharing messages. The standby spends half as much.
func (s schedule) getPutDelay() time.Duration { return s.interval / 3 }

// computePause returns the time from a request at start to the next one. writerKey selects the phase.
func (s schedule) computePause(start clock.Timestamp, writerKey uint64) time.Duration {
	offset := s.interval / time.Duration(s.phaseCount) * time.Duration(writerKey%s.phaseCount)
	margin := s.interval / 8 // A request may be slightly ahead of its instant.
	return margin + s.interval - (time.Duration(start)+margin+s.interval-offset)%s.interval
}
