// Package clocktest provides clocks for tests. All are safe for concurrent use.
package clocktest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

func readExactInterval(local clock.Local) clock.Interval {
	now := local.ReadWall()
	return clock.Interval{Earliest: now, Latest: now}
}

// Manual is a clock.Local and clock.Tracker that moves only on request.
type Manual struct {
	stepMutex sync.Mutex
	steps     clock.StepList
	// The wall clock is monotonic plus wallOffset, so Advance moves both atomically.
	monotonic, wallOffset atomic.Int64
}

// NewManual returns a clock whose wall time is start.
func NewManual(start clock.Timestamp) *Manual {
	manual := &Manual{}
	manual.wallOffset.Store(int64(start))
	return manual
}

// Advance moves both the monotonic and the wall clock forward.
func (m *Manual) Advance(duration time.Duration) { m.monotonic.Add(int64(duration)) }

// StepWall moves the wall clock alone, in either direction.
func (m *Manual) StepWall(step time.Duration) { m.stepFrom(m, step) }

func (m *Manual) stepFrom(local clock.Local, step time.Duration) {
	m.stepMutex.Lock()
	defer m.stepMutex.Unlock()
	// Readings up to the present were correct.
	start := local.ReadWall() + 1
	m.steps = m.steps.AddStep(clock.Interval{Earliest: start, Latest: start}, step)
	m.wallOffset.Add(int64(step))
}

// ListSteps implements clock.Tracker.
func (m *Manual) ListSteps(after clock.StepNumber) clock.StepList {
	m.stepMutex.Lock()
	defer m.stepMutex.Unlock()
	return m.steps.GetSuffix(after)
}

// SuspectsStep implements clock.Tracker.
func (*Manual) SuspectsStep() bool { return false }

// GetStepSignal implements clock.Tracker. It signals no step.
func (*Manual) GetStepSignal() <-chan struct{} { return nil }

// ConfirmThrough implements clock.Tracker. The clock follows its steps at once.
func (*Manual) ConfirmThrough(context.Context, clock.Timestamp) error { return nil }

// SleepBriefly implements clock.Sleeper in real time.
func (*Manual) SleepBriefly(duration time.Duration) { clock.System{}.SleepBriefly(duration) }

// ReadMonotonic implements clock.Local.
func (m *Manual) ReadMonotonic() clock.Monotonic { return clock.Monotonic(m.monotonic.Load()) }

// ReadWall implements clock.Local.
func (m *Manual) ReadWall() clock.Timestamp {
	return clock.Timestamp(m.monotonic.Load() + m.wallOffset.Load())
}

// ReadInterval implements clock.Cluster.
func (m *Manual) ReadInterval() clock.Interval { return readExactInterval(m) }

// Shifted is a clock.Local and clock.Tracker that runs with the system's clocks,
// plus what Advance and StepWall have added. The zero value is ready for use.
type Shifted struct {
	Manual
}

// StepWall moves the wall clock alone, in either direction.
func (s *Shifted) StepWall(step time.Duration) { s.stepFrom(s, step) }

// ReadMonotonic implements clock.Local.
func (s *Shifted) ReadMonotonic() clock.Monotonic {
	return clock.System{}.ReadMonotonic() + s.Manual.ReadMonotonic()
}

// ReadWall implements clock.Local.
func (s *Shifted) ReadWall() clock.Timestamp { return clock.System{}.ReadWall() + s.Manual.ReadWall() }

// ReadInterval implements clock.Cluster.
func (s *Shifted) ReadInterval() clock.Interval { return readExactInterval(s) }

// Virtual is a clock.Local and an exact clock.Tracker that follows package time,
// and thus the virtual time of testing/synctest.
type Virtual struct{}

// ReadMonotonic implements clock.Local.
func (Virtual) ReadMonotonic() clock.Monotonic { return clock.Monotonic(time.Now().UnixNano()) }

// ReadWall implements clock.Local.
func (Virtual) ReadWall() clock.Timestamp { return clock.FromTime(time.Now()) }

// SleepBriefly implements clock.Sleeper. Like a real sleep, it takes longer than duration.
func (Virtual) SleepBriefly(duration time.Duration) { time.Sleep(duration + time.Microsecond) }

// ReadInterval implements clock.Cluster.
func (v Virtual) ReadInterval() clock.Interval { return readExactInterval(v) }

// ConfirmThrough implements clock.Tracker.
func (Virtual) ConfirmThrough(context.Context, clock.Timestamp) error { return nil }

// SuspectsStep implements clock.Tracker.
func (Virtual) SuspectsStep() bool { return false }

// GetStepSignal implements clock.Tracker. It signals no step.
func (Virtual) GetStepSignal() <-chan struct{} { return nil }

// ListSteps implements clock.Tracker.
func (Virtual) ListSteps(clock.StepNumber) clock.StepList { return nil }
