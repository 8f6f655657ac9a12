package logstore

import "time"

const (
	// turnoverWindow is the least time over which the write rate is measured.
	turnoverWindow  = time.Second
	maxTurnoverTime = time.Minute
	// The load is heavy after heavyWindowCount consecutive windows with a turnover time below heavyTurnoverTime.
	heavyTurnoverTime = 4 * time.Second
	heavyWindowCount  = 3
)

// turnoverMeter measures the time in which groups fill half of the preallocated files.
type turnoverMeter struct {
	windowStart             time.Time
	windowBytes, heavyCount int
	// turnoverTime is zero if it is unknown or above maxTurnoverTime.
	turnoverTime time.Duration
}

func (m *turnoverMeter) recordGroup(config *Config, startTime time.Time, byteCount int) {
	if elapsed := startTime.Sub(m.windowStart); elapsed >= turnoverWindow {
		next := turnoverMeter{windowStart: startTime}
		if seconds := elapsed.Seconds() * float64(config.PreallocatedBytes/2) / float64(m.windowBytes); seconds <= maxTurnoverTime.Seconds() {
			next.turnoverTime = time.Duration(seconds * float64(time.Second))
		}
		if 0 < next.turnoverTime && next.turnoverTime < heavyTurnoverTime {
			next.heavyCount = m.heavyCount + 1
		}
		if *m = next; m.heavyCount >= heavyWindowCount {
			config.Scheduler.NoteHeavyLoad()
		}
	}
	m.windowBytes += byteCount
}

// GetTurnoverTime returns the time in which the recent appends would fill half of Config.PreallocatedBytes, or zero if
// that is unknown or over a minute. All volumes share the files, so the log grows if many records stay unpublished for longer.
func (s *Store) GetTurnoverTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committer.turnover.turnoverTime
}
