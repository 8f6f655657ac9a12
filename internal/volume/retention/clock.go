package retention

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
)

const (
	stateKey = "current"
	// driftDivisor allows cluster time to run 500 ppm faster than a monotonic clock, as NTP may slew.
	driftDivisor = 2000
	// maxLead is how far cluster time may run ahead beyond drift before that counts as a step.
	maxLead = 250 * time.Millisecond
)

// Clock compares cluster time with one node's monotonic clock. It is safe for concurrent use.
type Clock struct {
	states  *catalog.Collection[State]
	cluster clock.Cluster
	local   clock.Local

	mutex         sync.Mutex
	lastTime      clock.Timestamp
	lastMonotonic clock.Monotonic
	// lead is the recent advance of cluster time that the monotonic clock does not confirm.
	lead time.Duration
	// continuousSince is the first observation after the last forward step.
	continuousSince clock.Timestamp
	// beforeStep is the confirmed range that the last forward step ended.
	beforeStep clock.Interval
}

// NewClock returns a Clock that has confirmed nothing yet.
func NewClock(c *catalog.Catalog, cluster clock.Cluster, local clock.Local) *Clock {
	return &Clock{states: catalog.NewCollection[State](c, "retention"), cluster: cluster, local: local}
}

// ObserveTime samples both clocks. Every node calls it periodically, so that it can confirm
// the time since the last SaveState when the node that made that call has failed.
func (c *Clock) ObserveTime() { c.advanceState(&State{}) }

// advanceState samples both clocks, and accounts in state for the time up to the present.
func (c *Clock) advanceState(state *State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, monotonic := c.cluster.ReadInterval(), c.local.ReadMonotonic()
	if c.lastTime == 0 {
		c.continuousSince, c.lastTime, c.lastMonotonic = now.Earliest, now.Midpoint(), monotonic
	}
	elapsed := monotonic.Sub(c.lastMonotonic)
	c.lead = max(c.lead+now.Midpoint().Sub(c.lastTime)-elapsed-elapsed/driftDivisor, 0)
	c.lastTime, c.lastMonotonic = now.Midpoint(), monotonic
	if c.lead > maxLead {
		// Assuming that the step happened just now makes no instant seem older than it is.
		c.beforeStep = clock.Interval{Earliest: c.continuousSince, Latest: now.Earliest.Add(-c.lead)}
		c.continuousSince, c.lead = now.Earliest, 0
	}
	end := now.Earliest.Add(-c.lead)
	if end < c.continuousSince {
		c.continuousSince, c.beforeStep = end, clock.Interval{}
	}
	if c.beforeStep.Latest > max(state.ConfirmedTime, c.beforeStep.Earliest) {
		state.confirmRange(c.beforeStep.Earliest, c.beforeStep.Latest)
	}
	state.confirmRange(c.continuousSince, end)
}

// ReadState returns the state at the present instant.
func (c *Clock) ReadState(ctx context.Context) (State, error) {
	record, err := c.states.Get(ctx, stateKey)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return State{}, err
	}
	c.advanceState(&record.Value)
	return record.Value, nil
}

// SaveState is ReadState, and stores the result. One node calls it periodically.
func (c *Clock) SaveState(ctx context.Context) (State, error) {
	record, err := c.states.Update(ctx, stateKey, func(state *State, _ bool) error {
		c.advanceState(state)
		return nil
	})
	return record.Value, err
}

// SetHold suspends or resumes all expiry.
func (c *Clock) SetHold(ctx context.Context, hold bool) error {
	_, err := c.states.Update(ctx, stateKey, func(state *State, _ bool) error {
		state.Hold = hold
		return nil
	})
	return err
}

// RequireNoHold fails the transaction with refusal while expiry is suspended.
func (c *Clock) RequireNoHold(refusal error) catalog.Option {
	return func(tx *catalog.Transaction) error {
		record, _, err := c.states.Read(tx, stateKey)
		if err == nil && record.Value.Hold {
			return refusal
		}
		return err
	}
}
