package clock

import (
	"context"
	"slices"
	"time"
)

// Tracker is a Cluster that follows a step of the voters' clocks only when it next hears them.
// Until then its readings are stale: they are wrong by the size of the step.
type Tracker interface {
	Cluster
	Sleeper
	// ConfirmThrough returns once ListSteps has every step that made a reading up to timestamp stale.
	// It waits while a majority of the voters is unreachable.
	ConfirmThrough(ctx context.Context, timestamp Timestamp) error
	// ListSteps returns the latest steps with a Number above after, oldest first. A step is
	// listed exactly when the readings follow it. It does not block.
	ListSteps(after StepNumber) StepList
	// GetStepSignal returns a channel that is closed once a further step is listed.
	GetStepSignal() <-chan struct{}
	// SuspectsStep reports whether this machine's wall clock has jumped since the voters last confirmed the readings.
	// Machines that were paused together have no other sign that their readings are stale. It does not block.
	SuspectsStep() bool
}

// StepNumber counts the steps of one Tracker from 1.
type StepNumber uint64

// Step is a change of cluster time relative to a monotonic clock. Field names are part of the stored format.
type Step struct {
	Number StepNumber `cbor:"-"`
	// Window holds the readings that may have been stale. The voters stepped within it.
	Window Interval
	Size   time.Duration
	// IsLocal means that the voters saw no step: this machine's monotonic clock stood still or jumped.
	IsLocal bool `cbor:"-"`
	// IsPause means that this machine stood still together with too many voters for IsLocal.
	IsPause bool `cbor:"-"`
}

// GetEnd returns the first reading after the step.
func (s Step) GetEnd() Timestamp { return s.Window.Latest.Add(s.Size) }

// MaxStepCount is the number of steps that a StepList keeps.
const MaxStepCount = 64

// StepList holds the latest steps of a Tracker. It is immutable.
type StepList []Step

// AddStep returns l and a step with the next number.
func (l StepList) AddStep(window Interval, size time.Duration) StepList {
	return append(slices.Clip(l[max(0, len(l)-MaxStepCount+1):]), Step{Number: l.GetLastNumber() + 1, Window: window, Size: size})
}

// AddLocalStep is AddStep for a step with IsLocal.
func (l StepList) AddLocalStep(window Interval, size time.Duration) StepList {
	l = l.AddStep(window, size)
	l[len(l)-1].IsLocal = true
	return l
}

// GetLastNumber returns zero for an empty list.
func (l StepList) GetLastNumber() StepNumber {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Number
}

// GetSuffix returns the steps with a Number above after, which must not exceed the last number.
func (l StepList) GetSuffix(after StepNumber) StepList {
	return l[max(0, len(l)-int(l.GetLastNumber()-after)):]
}
