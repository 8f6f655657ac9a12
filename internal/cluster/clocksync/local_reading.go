package clocksync

import (
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

const (
	// maxReadDuration is the longest reading of both clocks that is not repeated, up to maxReadCount times.
	maxReadDuration = 20 * time.Microsecond
	maxReadCount    = 4
	// minJumpSize exceeds the error of two readings.
	minJumpSize = 50 * time.Microsecond
)

// localReading holds both clocks of this machine at one instant.
type localReading struct {
	monotonic clock.Monotonic
	wall      clock.Timestamp
}

// readLocalClocks repeats a reading in which the thread was preempted, because that would look like a jump.
func readLocalClocks(local clock.Local) (reading localReading) {
	reading.monotonic = local.ReadMonotonic()
	for range maxReadCount {
		start := reading.monotonic
		if reading = (localReading{wall: local.ReadWall(), monotonic: local.ReadMonotonic()}); reading.monotonic.Sub(start) <= maxReadDuration {
			break
		}
	}
	return reading
}

// measureJump returns how far the wall clock has advanced beyond the monotonic clock since earlier. A slew moves both alike.
func (r localReading) measureJump(earlier localReading) time.Duration {
	if jump := r.wall.Sub(earlier.wall) - r.monotonic.Sub(earlier.monotonic); jump.Abs() >= minJumpSize {
		return jump
	}
	return 0
}
