package writelog

import (
	"sync"
	"time"
)

const (
	// turnoverUnit is the resolution of appendReply.turnoverTime in its one byte.
	turnoverUnit = 250 * time.Millisecond
	// turnoverLifetime is how long a reported turnover time counts.
	turnoverLifetime = 2 * time.Second
)

// turnoverTracker keeps the shortest turnover time that a member has recently reported.
type turnoverTracker struct {
	mutex      sync.Mutex
	shortest   time.Duration
	expiryTime time.Time
}

func (t *turnoverTracker) addReport(now time.Time, reported time.Duration) {
	if reported == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if reported <= t.shortest || now.After(t.expiryTime) {
		t.shortest, t.expiryTime = reported, now.Add(turnoverLifetime)
	}
}

// GetTurnoverTime returns the age from which this node's unpublished records make the log of some member grow, if one is known.
func (c *Client) GetTurnoverTime(now time.Time) (_ time.Duration, isKnown bool) {
	c.turnover.mutex.Lock()
	defer c.turnover.mutex.Unlock()
	return c.turnover.shortest, now.Before(c.turnover.expiryTime)
}
