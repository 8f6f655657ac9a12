package bench

import (
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

// LongestDelay is the maximum of some delays, with a start time to compare with the nodes' logs.
type LongestDelay struct {
	StartTime    string `json:"start_time,omitempty"`
	Microseconds int64  `json:"duration_us"`
}

func (d *LongestDelay) recordDelay(start time.Time, duration time.Duration) {
	if duration.Microseconds() > d.Microseconds {
		*d = LongestDelay{clock.FromTime(start).String(), duration.Microseconds()}
	}
}

func (d *LongestDelay) mergeDelay(other LongestDelay) {
	if other.Microseconds > d.Microseconds {
		*d = other
	}
}

func (d LongestDelay) String() string {
	if d.Microseconds == 0 {
		return "none"
	}
	return fmt.Sprintf("%.1f ms from %s", float64(d.Microseconds)/1000, d.StartTime)
}
