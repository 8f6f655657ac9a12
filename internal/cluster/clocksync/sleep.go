package clocksync

import "time"

// SleepBriefly implements clock.Tracker.
func (t *Tracker) SleepBriefly(duration time.Duration) { t.config.Local.SleepBriefly(duration) }
