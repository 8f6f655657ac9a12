package clocktest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

// NodeClock is one node's clock.Tracker. Its midpoint is off by offset, within its error bound.
type NodeClock struct {
	// IsCutOff makes ConfirmThrough fail.
	IsCutOff atomic.Bool
	// HasWallJumped is the result of SuspectsStep. ConfirmThrough clears it.
	HasWallJumped atomic.Bool

	exact  *Shifted
	offset time.Duration

	mutex sync.Mutex
	steps clock.StepList
	// followed is the last step of exact that the readings include.
	followed  clock.StepNumber
	isLagging bool
	// pause is how long the clock has stood still since pauseTime, unnoticed.
	pause     time.Duration
	pauseTime clock.Timestamp
	// pauseSignal, if not nil, is closed when the next pause is listed.
	pauseSignal chan struct{}
}

// NewNodeClock returns the clock of a new process, which knows no earlier step.
func NewNodeClock(exact *Shifted, offset time.Duration) *NodeClock {
	return &NodeClock{exact: exact, offset: offset, followed: exact.ListSteps(0).GetLastNumber()}
}

// StartLagging makes the readings miss all steps until the next ConfirmThrough.
func (c *NodeClock) StartLagging() { c.setLagging(true) }

// StandStill makes the readings early by duration until the next ConfirmThrough, as after a pause of a virtual machine.
func (c *NodeClock) StandStill(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pause, c.pauseTime = duration, c.exact.ReadWall().Add(-duration)
}

func (c *NodeClock) setLagging(isLagging bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followSteps()
	c.isLagging = isLagging
	if c.pause != 0 && !isLagging {
		window := clock.Interval{Earliest: c.pauseTime.Add(-time.Second), Latest: c.exact.ReadWall().Add(-c.pause)}
		c.steps, c.pause = c.steps.AddLocalStep(window, c.pause), 0
		if c.pauseSignal != nil {
			close(c.pauseSignal)
			c.pauseSignal = nil
		}
	}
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
	now = now.Add(-c.pause)
	return clock.Interval{Earliest: now.Add(c.offset - c.offset.Abs()), Latest: now.Add(c.offset + c.offset.Abs())}
}

// ConfirmThrough implements clock.Tracker.
func (c *NodeClock) ConfirmThrough(context.Context, clock.Timestamp) error {
	if c.IsCutOff.Load() {
		return errors.New("the voters are unreachable")
	}
	c.setLagging(false)
	c.HasWallJumped.Store(false)
	return nil
}

// GetStepSignal implements clock.Tracker. It signals only the steps of StandStill.
func (c *NodeClock) GetStepSignal() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pauseSignal == nil {
		c.pauseSignal = make(chan struct{})
	}
	return c.pauseSignal
}

// SuspectsStep implements clock.Tracker.
func (c *NodeClock) SuspectsStep() bool { return c.HasWallJumped.Load() }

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
