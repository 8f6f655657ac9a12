package datapath

import (
	"math"
	"time"
)

const (
	// nanosecondsPerByte is the pace halfway between the pacing threshold and the limit: 500 MB/s.
	nanosecondsPerByte = 2
	// minPacingSleep is the resolution of Go's timers. Shorter delays accumulate.
	minPacingSleep = time.Millisecond
	maxPacingDelay = 100 * time.Millisecond
)

// logShare is a volume's part of the log budget. From three quarters of its limit on, it slows the
// writes to the rate of destage. Without that, a saturated volume would alternate between full
// speed and a stall as long as a publish.
type logShare struct {
	limitBytes int64
	// nextWriteTime is when the paced writes are within their rate.
	nextWriteTime time.Time
	// drainBytes is a further bound of the limit until drainEnd.
	drainBytes int64
	drainEnd   time.Time
}

func newLogShare() logShare { return logShare{limitBytes: math.MaxInt64} }

func (s *logShare) isDraining() bool { return !s.drainEnd.IsZero() && time.Now().Before(s.drainEnd) }

func (s *logShare) getPacingThreshold() int64 { return s.limitBytes / 4 * 3 }

// updateLimit follows targetBytes, but falls only as far as the start of pacing. notePublished lowers it from there.
func (s *logShare) updateLimit(targetBytes, usedBytes int64) {
	if s.isDraining() {
		targetBytes = min(targetBytes, s.drainBytes)
	}
	s.limitBytes = max(targetBytes, min(s.limitBytes, usedBytes/3*4))
}

// notePublished makes a tail above its target shrink while the writes continue at half the rate of destage. updateLimit must follow.
func (s *logShare) notePublished(byteCount int64) { s.limitBytes -= byteCount / 2 }

// reserveDelay returns how long a request must sleep, given getPacingThreshold() < usedBytes < limitBytes.
// The delay per byte grows from zero without bound over that range, so the usage settles
// where admission and destage have the same rate, and that rate need not be measured.
func (s *logShare) reserveDelay(now time.Time, requestBytes, usedBytes int64) time.Duration {
	pressure := float64(usedBytes-s.getPacingThreshold()) / float64(s.limitBytes-usedBytes)
	if earliest := now.Add(-minPacingSleep); s.nextWriteTime.Before(earliest) {
		s.nextWriteTime = earliest
	}
	s.nextWriteTime = s.nextWriteTime.Add(time.Duration(min(pressure*pressure*nanosecondsPerByte*float64(requestBytes), float64(maxPacingDelay))))
	if delay := s.nextWriteTime.Sub(now); delay >= minPacingSleep {
		return delay
	}
	return 0
}
