package retention

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/coalesce"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	collectionName = "retention"
	stateKey       = "current"
	// driftDivisor allows cluster time to run 500 ppm faster than a monotonic clock, as NTP may slew.
	driftDivisor = 2000
	// maxLead is how far cluster time may run ahead beyond drift before that counts as a step.
	maxLead = 250 * time.Millisecond
	// maxSampleDuration rejects a sample during which the process was paused.
	maxSampleDuration = 50 * time.Millisecond
)

var errUnchanged = errors.New("retention state is unchanged")

// Clock compares cluster time with one node's monotonic clock. It is safe for concurrent use.
type Clock struct {
	states  *catalog.Collection[State]
	cluster clock.Tracker
	local   clock.Local
	reader  coalesce.Reader[State]

	mutex         sync.Mutex
	lastTime      clock.Timestamp
	lastMonotonic clock.Monotonic
	// lead is the recent advance of cluster time that the monotonic clock does not confirm.
	lead time.Duration
	// continuousSince is the first observation after the last forward step.
	continuousSince clock.Timestamp
	// beforeStep is the confirmed range that the last forward step ended.
	beforeStep clock.Interval

	firstTime clock.Timestamp
	// These are the last steps of cluster that observeTime, updateSteps and savePending have seen.
	sampledStep, observedStep, savedStep clock.StepNumber
	// steps are uncorrected.
	steps        []Step
	hasInherited bool
	// unsaved is an ambiguity that the catalog may lack. saveNeeded holds one pending signal of it.
	unsaved    Ambiguity
	saveNeeded chan struct{}
	// saveCount rises whenever unsaved is cleared.
	saveCount atomic.Uint64
}

// NewClock returns a Clock that has confirmed nothing yet.
func NewClock(c *catalog.Catalog, cluster clock.Tracker, local clock.Local) *Clock {
	return &Clock{states: catalog.NewCollection[State](c, collectionName), cluster: cluster, local: local, saveNeeded: make(chan struct{}, 1)}
}

// Run samples both clocks once per interval, and stores the ambiguities and forward steps that it finds,
// until ctx ends. Every node runs it, because each follows a step at its own time, and because any
// may have to confirm the time since the last SaveState.
func (c *Clock) Run(ctx context.Context, interval time.Duration) error {
	var sampler sync.WaitGroup
	defer sampler.Wait()
	sampler.Go(func() {
		for retry.Sleep(ctx, interval) == nil {
			c.mutex.Lock()
			c.observeTime()
			c.mutex.Unlock()
		}
	})
	for retry.UntilSuccess(ctx, func() error { return c.savePending(ctx) }) == nil {
		select {
		case <-c.saveNeeded:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return context.Cause(ctx)
}

func (c *Clock) savePending(ctx context.Context) error {
	var pending Ambiguity
	var hasUnsavedStep bool
	var observed []clock.Step
	_, err := c.states.Update(ctx, stateKey, func(state *State, _ bool) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		observed = c.cluster.ListSteps(c.savedStep) // updateSteps must see a step before it is stored.
		c.observeTime()
		c.updateSteps(*state)
		hasUnsavedStep = state.lacksForwardStep(c.steps)
		hasAdded := state.addRecentSteps(observed, c.lastTime)
		if pending = state.Pending.mergeWith(c.unsaved); pending == state.Pending && !hasAdded {
			return errUnchanged
		}
		state.Pending = pending
		return nil
	})
	if err != nil && !errors.Is(err, errUnchanged) {
		return err
	}
	if len(observed) > 0 {
		c.savedStep = observed[len(observed)-1].Number
	}
	if c.noteSaved(pending); !hasUnsavedStep {
		return nil
	}
	_, err = c.SaveState(ctx) // A process that starts before the periodic save must inherit the step.
	return err
}

func (c *Clock) noteSaved(pending Ambiguity) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unsaved != (Ambiguity{}) && pending.mergeWith(c.unsaved) == pending {
		c.saveCount.Add(1)
		c.unsaved = Ambiguity{}
	}
}

// ClearPending removes the pending ambiguity if it still equals recorded, which all volume records must have.
func (c *Clock) ClearPending(ctx context.Context, recorded Ambiguity) error {
	_, err := c.states.Update(ctx, stateKey, func(state *State, _ bool) error {
		if state.Pending == recorded {
			state.Pending = Ambiguity{}
		}
		return nil
	})
	return err
}

// addStep requires c.mutex.
func (c *Clock) addStep(step Step) {
	var ambiguity Ambiguity
	c.steps, ambiguity = applyStep(c.steps, step)
	c.unsaved = c.unsaved.mergeWith(ambiguity)
	notify.Send(c.saveNeeded)
}

// updateSteps applies the steps that this process has followed since the last call. It requires c.mutex.
func (c *Clock) updateSteps(stored State) {
	if !c.hasInherited {
		c.inheritSteps(stored)
	}
	for _, step := range c.cluster.ListSteps(c.observedStep) {
		c.observedStep = step.Number
		if step.IsLocal {
			continue
		}
		switch observed := (Step{Before: step.Window.Earliest, After: step.GetEnd(), Size: step.Size}); {
		case isLate(step) && containsStep(stored.RecentSteps, step):
			c.steps = stored.Steps
		case step.Size.Abs() > minStepSize:
			c.addStep(observed)
		case !isLate(step): // A late window can span hours.
			// The repeated instants can have writes from before the window, which their writer has confirmed.
			c.unsaved = c.unsaved.mergeWith(computeAmbiguity(observed, nil))
		}
		notify.Send(c.saveNeeded)
	}
}

// inheritSteps adopts the steps that preceded this process. It requires c.mutex.
func (c *Clock) inheritSteps(stored State) {
	c.steps, c.hasInherited = stored.Steps, true
	size := min(c.firstTime, c.lastTime).Sub(stored.ConfirmedTime)
	if stored.ConfirmedTime != 0 && (size > minOutageSize || stored.ConfirmedTime.Sub(c.lastTime) > minStepSize) {
		c.addStep(Step{Before: stored.ConfirmedTime, After: c.lastTime, Size: size, MayBeOutage: true})
	}
}

func (c *Clock) sampleClocks() (clock.Interval, clock.Monotonic) {
	for {
		start, now, end := c.local.ReadMonotonic(), c.cluster.ReadInterval(), c.local.ReadMonotonic()
		if end.Sub(start) <= maxSampleDuration {
			return now, end
		}
	}
}

// observeTime samples both clocks, and returns the end of the confirmed time. It requires c.mutex.
func (c *Clock) observeTime() clock.Timestamp {
	now, monotonic := c.sampleClocks()
	if c.lastTime == 0 {
		c.continuousSince, c.firstTime, c.lastTime, c.lastMonotonic = now.Earliest, now.Midpoint(), now.Midpoint(), monotonic
		c.observedStep = c.cluster.ListSteps(0).GetLastNumber() // inheritSteps accounts for the time before the first sample.
	}
	elapsed := monotonic.Sub(c.lastMonotonic)
	steps := c.cluster.ListSteps(c.sampledStep)
	if len(steps) > 0 {
		c.sampledStep = steps.GetLastNumber()
		notify.Send(c.saveNeeded)
	}
	c.lead = max(c.lead+now.Midpoint().Sub(c.lastTime)-elapsed-elapsed/driftDivisor, 0)
	if c.lead > maxLead {
		// Assuming that the step happened as late as possible makes no instant seem older than it is.
		afterStep := now.Earliest
		if len(steps) == 1 && steps[0].Size >= c.lead {
			afterStep = min(afterStep, steps[0].GetEnd())
		}
		c.beforeStep = clock.Interval{Earliest: c.continuousSince, Latest: afterStep.Add(-c.lead)}
		c.continuousSince, c.lead = afterStep, 0
	}
	c.lastTime, c.lastMonotonic = now.Midpoint(), monotonic
	end := now.Earliest.Add(-c.lead)
	if end < c.continuousSince {
		c.continuousSince, c.beforeStep = end, clock.Interval{}
	}
	return end
}

// advanceState samples both clocks, and accounts in state for the time up to the present.
func (c *Clock) advanceState(state *State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	end := c.observeTime()
	c.updateSteps(*state)
	state.Steps, state.Pending = c.steps, state.Pending.mergeWith(c.unsaved)
	if c.beforeStep.Latest > max(state.ConfirmedTime, c.beforeStep.Earliest) {
		state.confirmRange(c.beforeStep.Earliest, c.beforeStep.Latest)
	}
	state.confirmRange(c.continuousSince, end)
	state.endElapsedLock()
}

// ReadState returns the state at the present instant.
func (c *Clock) ReadState(ctx context.Context) (State, error) {
	for {
		saveCount := c.saveCount.Load()
		record, err := c.states.Get(ctx, stateKey)
		if err != nil && !errors.Is(err, catalog.ErrNotFound) {
			return State{}, err
		}
		// After a save in between, neither the record nor unsaved has the ambiguity.
		if c.advanceState(&record.Value); c.saveCount.Load() == saveCount {
			return record.Value, nil
		}
	}
}

// ReadSharedState is ReadState for many concurrent callers, which must not modify the result.
func (c *Clock) ReadSharedState(ctx context.Context) (State, error) {
	return c.reader.Read(ctx, c.ReadState)
}

// SaveState is ReadState, and stores the result. One node calls it periodically.
func (c *Clock) SaveState(ctx context.Context) (State, error) {
	return c.UpdateState(ctx, func(*State) error { return nil })
}

// FindSaveTime returns an instant that preceded the last SaveState in backup, or zero.
func FindSaveTime(backup catalog.Backup) (clock.Timestamp, error) {
	records, err := catalog.ListBackupRecords[State](backup, collectionName)
	if len(records) == 0 {
		return 0, err
	}
	return records[0].Value.ConfirmedTime, nil
}

// SetHold suspends or resumes all expiry.
func (c *Clock) SetHold(ctx context.Context, hold bool, options ...catalog.Option) error {
	_, err := c.states.Update(ctx, stateKey, func(state *State, _ bool) error {
		state.Hold = hold
		return nil
	}, options...)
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
