package scheduling

import "time"

// HasBurst reports whether the node has far more requests than usual. That lasts at most maxBurstDuration.
func (s *Scheduler) HasBurst() bool {
	return s != nil && s.queryController(func(c *controller, now time.Time) bool { return c.hasCommits(now) && c.burst.isActive() })
}
