package simulation

import (
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
)

const (
	maxClockProbeInterval = 2500 * time.Millisecond
	// After most voters' clocks step forward by more than minForwardStep, docs/guarantees.md permits refusals for maxRefusalAfterStep.
	minForwardStep      = 2 * time.Second
	maxRefusalAfterStep = 4 * time.Second
	// After a smaller step of at least minSmallStep, it permits them for smallStepLag plus the step.
	minSmallStep = 100 * time.Millisecond
	smallStepLag = 2 * time.Second
)

// machineClock has a wall clock that can be wrong. Both of its clocks can stand still.
type machineClock struct {
	clocktest.Virtual
	mutex sync.Mutex
	// stopTime is zero while the clocks run. lag is the total duration of the earlier stops.
	stopTime   time.Time
	lag        time.Duration
	wallOffset time.Duration
}

// readUptime requires c.mutex.
func (c *machineClock) readUptime() time.Time {
	if !c.stopTime.IsZero() {
		return c.stopTime.Add(-c.lag)
	}
	return time.Now().Add(-c.lag)
}

func (c *machineClock) ReadMonotonic() clock.Monotonic {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return clock.Monotonic(c.readUptime().UnixNano())
}

func (c *machineClock) ReadWall() clock.Timestamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return clock.FromTime(c.readUptime().Add(c.wallOffset))
}

func (c *machineClock) stepWall(step time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wallOffset += step
}

// stopClocks returns a function that lets the clocks continue from their readings, and returns the time that they have missed.
func (c *machineClock) stopClocks() (resume func() time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopTime = time.Now()
	return func() time.Duration {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		missed := time.Since(c.stopTime)
		c.stopTime, c.lag = time.Time{}, c.lag+missed
		return missed
	}
}

func (c *machineClock) isStoppedLongerThan(duration time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.stopTime.IsZero() && time.Since(c.stopTime) > duration
}

// hasStoppedVoterMajority reports whether the correction of the stopped clocks steps most voters by more than minStep.
func (c *cluster) hasStoppedVoterMajority(minStep time.Duration) bool {
	stoppedCount := 0
	for _, m := range c.machines {
		if m.isVoter() && m.clock.isStoppedLongerThan(minStep) {
			stoppedCount++
		}
	}
	return stoppedCount > len(c.catalog.voterNames)/2
}

// pauseMachines is the pause of a hypervisor. The monotonic clocks never make up for it, and the wall clocks of non-voters do so late.
// Nodes of the previous release rely on their clocks, so during an upgrade the clocks keep running.
func (i *injector) pauseMachines(targets []*machine) (heal func()) {
	return injectIntoEach(targets, func(m *machine) func() {
		resumeNetwork := m.process.stack.Pause()
		if !i.hasMaxVersion {
			return resumeNetwork
		}
		resumeClocks, correctionDelay := m.clock.stopClocks(), drawDuration(i.random, 3*time.Second)
		lastContact := i.healthyTime.Add(-maxClockProbeInterval) // Any fault since may have cut the node off from the voters.
		return func() {
			isLargeStep, isStep := i.hasStoppedVoterMajority(minForwardStep), i.hasStoppedVoterMajority(minSmallStep)
			missed := resumeClocks()
			if m.isVoter() && isLargeStep {
				i.clockStops.addForwardStep(time.Now(), maxRefusalAfterStep)
			} else if m.isVoter() && isStep {
				i.clockStops.addForwardStep(time.Now(), smallStepLag+min(missed, minForwardStep))
			}
			i.clockStops.addInterval(lastContact, time.Now())
			if m.isVoter() {
				m.clock.stepWall(missed)
			} else {
				time.AfterFunc(correctionDelay, func() { m.clock.stepWall(missed) })
			}
			resumeNetwork()
		}
	})
}

// clockStops has an interval for each stop of a clock, from the last certain contact of its node with the voters. It is safe for concurrent use.
type clockStops struct {
	mutex     sync.Mutex
	intervals []clock.Interval
	// afterSteps has the instants that may be refused after each forward step of most voters' clocks.
	afterSteps []clock.Interval
}

var ambiguousRangePattern = regexp.MustCompile(`from (\S+) to (\S+) are ambiguous`)

func (s *clockStops) addInterval(start, end time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intervals = append(s.intervals, clock.Interval{Earliest: clock.FromTime(start), Latest: clock.FromTime(end)})
}

func (s *clockStops) addForwardStep(stepTime time.Time, maxRefusal time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.afterSteps = append(s.afterSteps, clock.Interval{Earliest: clock.FromTime(stepTime), Latest: clock.FromTime(stepTime.Add(maxRefusal))})
}

// explainsRefusal reports whether message refuses a range of instants that overlaps a stop or lies within one of afterSteps, as
// docs/guarantees.md permits. The range of a volume that arrives just after a step starts at its arrival, so it overlaps no stop.
func (s *clockStops) explainsRefusal(message string) bool {
	match := ambiguousRangePattern.FindStringSubmatch(message)
	if match == nil {
		return false
	}
	from, fromErr := time.Parse(time.RFC3339Nano, match[1])
	to, toErr := time.Parse(time.RFC3339Nano, match[2])
	if fromErr != nil || toErr != nil {
		return false
	}
	refused := clock.Interval{Earliest: clock.FromTime(from), Latest: clock.FromTime(to)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.intervals, refused.Overlaps) || slices.ContainsFunc(s.afterSteps, func(permitted clock.Interval) bool {
		return permitted.Contains(refused.Earliest) && permitted.Contains(refused.Latest)
	})
}

func TestRefusalAfterAStopRequiresAForwardStep(t *testing.T) {
	const message = "from 2000-01-01T00:00:23.288Z to 2000-01-01T00:00:26.448Z are ambiguous"
	resumeTime := time.Date(2000, 1, 1, 0, 0, 22, 891e6, time.UTC)
	var stops clockStops
	stops.addInterval(resumeTime.Add(-3*time.Second), resumeTime)
	require.False(t, stops.explainsRefusal(message), "no step")
	stops.addForwardStep(resumeTime.Add(-time.Second), maxRefusalAfterStep)
	require.False(t, stops.explainsRefusal(message), "the range ends more than maxRefusalAfterStep after the step")
	stops.addForwardStep(resumeTime.Add(time.Second), maxRefusalAfterStep)
	require.False(t, stops.explainsRefusal(message), "the range starts before the step")
	stops.addForwardStep(resumeTime, maxRefusalAfterStep)
	require.True(t, stops.explainsRefusal(message))
}

// stepOneClock leaves cluster time correct: each majority of the voters still has two correct clocks. Nodes
// combine measurements of different ages, so it is the same voter's clock throughout a round.
func (i *injector) stepOneClock(targets []*machine) (heal func()) {
	nonVoters := slices.DeleteFunc(slices.Clone(targets), (*machine).isVoter)
	return i.stepClocks(append(nonVoters, i.damageable[0]))
}

func (i *injector) stepClocks(targets []*machine) (heal func()) {
	step := time.Duration(selectElement(i.random, -1, 1)) * selectElement(i.random, 50*time.Millisecond, time.Second, time.Minute, 9*time.Hour)
	i.logEvent("  stepping the clocks of %v by %s", targets, step)
	return injectIntoEach(targets, func(m *machine) func() {
		m.clock.stepWall(step)
		return func() { m.clock.stepWall(-step) }
	})
}
