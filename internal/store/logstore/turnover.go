package logstore

import (
	"math"
	"time"
)

// turnoverWindow is the least time over which the write rate is measured.
const turnoverWindow = time.Second

// turnoverMeter measures the rate at which groups fill the files.
type turnoverMeter struct {
	windowStart    time.Time
	windowBytes    int
	bytesPerSecond float64
}

func (m *turnoverMeter) recordGroup(startTime time.Time, byteCount int) {
	if elapsed := startTime.Sub(m.windowStart); elapsed >= turnoverWindow {
		*m = turnoverMeter{windowStart: startTime, bytesPerSecond: float64(m.windowBytes) / elapsed.Seconds()}
	}
	m.windowBytes += byteCount
}

// GetTurnoverTime returns the time in which the recent appends would fill half of Config.PreallocatedBytes, or zero if
// that is unknown or over a minute. All volumes share the files, so the log grows if many records stay unpublished for longer.
func (s *Store) GetTurnoverTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seconds := float64(s.config.PreallocatedBytes/2) / math.Max(s.committer.turnover.bytesPerSecond, 1)
	if seconds > time.Minute.Seconds() {
		return 0
	}
	return time.Duration(seconds * float64(time.Second))
}
