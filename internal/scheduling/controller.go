package scheduling

import "time"

// Stage is a point at which the latency of commits is measured. Each has its own reference.
type Stage uint8

const (
	// StageWriter lasts from the admission of a commit to its acknowledgement. It includes the network, and the CPU and disks of the members.
	StageWriter Stage = iota
	// StageLogMember lasts from the arrival of a group's first commit at this node's log to its sync.
	StageLogMember
)

const (
	controlInterval = 20 * time.Millisecond
	// idleTimeout is the time without foreground requests after which nothing waits.
	idleTimeout = 200 * time.Millisecond
	initialRate = 32 << 20
)

// controller derives the shared rate from the foreground requests.
type controller struct {
	bytesPerSecond                  float64
	lastRequestTime, lastCommitTime time.Time
}

func newController() controller { return controller{bytesPerSecond: initialRate} }

func (c *controller) noteRequests(now time.Time, _ int) { c.lastRequestTime = now }

func (c *controller) observeLatency(now time.Time, _ Stage, _ time.Duration) { c.lastCommitTime = now }

func (c *controller) isIdle(now time.Time) bool { return now.Sub(c.lastRequestTime) >= idleTimeout }

func (c *controller) hasCommits(now time.Time) bool { return now.Sub(c.lastCommitTime) < idleTimeout }

func (c *controller) updateRate(now time.Time, _ bool) float64 {
	if c.isIdle(now) {
		return unlimitedRate
	}
	return c.bytesPerSecond
}
