package volumetest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
)

// NodeClock is one node's clock.Tracker. Its midpoint is off by offset, within its error bound.
type NodeClock struct {
	// IsCutOff makes ConfirmThrough fail.
	IsCutOff atomic.Bool

	exact  *clocktest.Shifted
	offset time.Duration

	mutex sync.Mutex
	steps clock.StepList
	// followed is the last step of exact that the readings include.
	followed  clock.StepNumber
	isLagging bool
}

// newNodeClock returns the clock of a new process, which knows no earlier step.
func newNodeClock(exact *clocktest.Shifted) *NodeClock {
	return &NodeClock{exact: exact, followed: exact.ListSteps(0).GetLastNumber()}
}

// StartLagging makes the readings miss all steps until the next ConfirmThrough.
func (c *NodeClock) StartLagging() { c.setLagging(true) }

func (c *NodeClock) setLagging(isLagging bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followSteps()
	c.isLagging = isLagging
}

// followSteps requires c.mutex.
func (c *NodeClock) followSteps() {
	for _, step := range c.exact.ListSteps(c.followed) {
		if c.isLagging {
			step.Window.Latest = c.readStaleTime()
		}
		c.steps = c.steps.AddStep(step.Window, step.Size)
		c.followed = step.Number
	}
}

// readStaleTime requires c.mutex.
func (c *NodeClock) readStaleTime() clock.Timestamp {
	now := c.exact.ReadWall()
	for _, step := range c.exact.ListSteps(c.followed) {
		now = now.Add(-step.Size)
	}
	return now
}

// ReadInterval implements clock.Cluster.
func (c *NodeClock) ReadInterval() clock.Interval {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.exact.ReadWall()
	if c.isLagging {
		now = c.readStaleTime()
	}
	return clock.Interval{Earliest: now.Add(c.offset - c.offset.Abs()), Latest: now.Add(c.offset + c.offset.Abs())}
}

// ConfirmThrough implements clock.Tracker.
func (c *NodeClock) ConfirmThrough(context.Context, clock.Timestamp) error {
	if c.IsCutOff.Load() {
		return errors.New("the voters are unreachable")
	}
	c.setLagging(false)
	return nil
}

// ListSteps implements clock.Tracker.
func (c *NodeClock) ListSteps(after clock.StepNumber) clock.StepList {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isLagging {
		c.followSteps()
	}
	return c.steps.GetSuffix(after)
}

// SleepBriefly implements clock.Tracker.
func (c *NodeClock) SleepBriefly(duration time.Duration) { c.exact.SleepBriefly(duration) }
