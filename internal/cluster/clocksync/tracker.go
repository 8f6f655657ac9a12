// Package clocksync tracks cluster time: the median wall clock of the reachable voters.
//
// Invariants:
//   - The estimate changes only when a majority of the voters answers. Otherwise the
//     node keeps its last offset, and the error bound grows with the possible drift.
//   - After the first synchronization, the node's own wall clock has no influence on the estimate
//     except as one of the voters.
//   - A step is local if the voters' monotonic clocks show that only this machine's clock has deviated.
//   - A listed step's window starts no later than the last round that excluded the step.
package clocksync

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	roundInterval        = 2 * time.Second
	initialRoundInterval = 100 * time.Millisecond
	roundTimeout         = 500 * time.Millisecond
	// probesPerRound exceeds one because the first probe also wakes both processes.
	probesPerRound = 3
	// unsynchronizedBound is the error bound reported before the first synchronization.
	unsynchronizedBound = time.Second
)

// Config configures a Tracker.
type Config struct {
	Endpoint *transport.Endpoint
	Local    clock.Local
	// ListVoters returns the current voters without blocking.
	ListVoters func() []id.Node
	// MinVoterCount is the number of voters that the cluster should have. A missing one counts as silent.
	MinVoterCount int
	Logger        *slog.Logger
}

// Tracker implements clock.Tracker by probing the voters.
type Tracker struct {
	config       Config
	median       atomic.Pointer[trackedMedian]
	synchronized chan struct{}
	// confirmedAt is when the last probes that a majority answered were sent.
	confirmedAt atomic.Pointer[localReading]

	// roundLock admits one round at a time, and guards the fields below.
	roundLock *semaphore.Weighted
	voters    map[id.Node]estimate // Of the last round.
	// certainAt is the start of the last round whose median no unreachable voter could have moved.
	certainAt clock.Monotonic
	drift     driftMeter
	witnesses stepWitnesses
}

// trackedMedian changes as a whole, so that no reading misses a listed step.
type trackedMedian struct {
	estimate

	steps clock.StepList
}

// NewTracker returns a tracker that is not yet synchronized.
func NewTracker(config Config) *Tracker {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	t := &Tracker{config: config, synchronized: make(chan struct{}), roundLock: semaphore.NewWeighted(1), witnesses: stepWitnesses{}}
	config.Endpoint.HandleInline(estimateMethod, t.handleEstimate)
	return t
}

// ReadInterval implements clock.Cluster. Before WaitUntilSynchronized has returned,
// it reports the local wall clock, which must not be used to timestamp writes.
func (t *Tracker) ReadInterval() clock.Interval {
	if median := t.median.Load(); median != nil {
		return median.extrapolateTo(t.config.Local.ReadMonotonic())
	}
	wall := t.config.Local.ReadWall()
	return clock.Interval{Earliest: wall.Add(-unsynchronizedBound), Latest: wall.Add(unsynchronizedBound)}
}

// ListSteps implements clock.Tracker.
func (t *Tracker) ListSteps(after clock.StepNumber) clock.StepList {
	if median := t.median.Load(); median != nil {
		return median.steps.GetSuffix(after)
	}
	return nil
}

// IsSynchronized reports whether WaitUntilSynchronized would return at once.
func (t *Tracker) IsSynchronized() bool { return t.median.Load() != nil }

// WaitUntilSynchronized returns once a majority of the voters has answered.
func (t *Tracker) WaitUntilSynchronized(ctx context.Context) error {
	return notify.Wait(ctx, t.synchronized)
}

// Run probes the voters until ctx ends. Rounds start out frequent, because the
// first ones include connection setup and give wide bounds.
func (t *Tracker) Run(ctx context.Context) {
	for interval := initialRoundInterval; ; {
		interval = min(interval, t.runRound(ctx, func() bool { return false }))
		if retry.Sleep(ctx, interval) != nil {
			return
		}
		if t.median.Load() != nil {
			interval *= 2
		}
	}
}

// runRound measures all voters, unless an earlier round has made isSatisfied true. It returns the longest delay of the next round.
func (t *Tracker) runRound(ctx context.Context, isSatisfied func() bool) time.Duration {
	if t.roundLock.Acquire(ctx, 1) != nil {
		return 0
	}
	defer t.roundLock.Release(1)
	if !isSatisfied() {
		// A round that its caller cancels would take the median of the fastest voters.
		t.measureMedian(context.WithoutCancel(ctx))
	}
	return t.drift.getRoundInterval()
}

func (t *Tracker) measureMedian(ctx context.Context) {
	start, names := t.readLocalClocks(), t.config.ListVoters()
	if t.voters = measureAll(ctx, names, t.measureVoter); len(t.voters) <= len(names)/2 {
		return
	}
	estimates := slices.Collect(maps.Values(t.voters))
	voterCount := max(len(names), min(t.config.MinVoterCount, 2*len(estimates)-1)) // The estimates must be a majority.
	median, isCertain := t.selectMedian(estimates, voterCount)
	if !isCertain && t.median.Load() == nil {
		expected := t.readVotersClusterTime(ctx, estimates)
		median, _ = computeMedian(estimates, voterCount, expected, t.config.Local.ReadMonotonic())
	}
	isNewOffset := t.storeMedian(median, voterCount)
	if isNewOffset || isCertain {
		t.certainAt = start.monotonic
	}
	t.witnesses.addRound(t.voters, isNewOffset)
	t.confirmedAt.Store(&start)
}

// selectMedian is computeMedian with the previous estimate as the expected time. After a pause of this machine, that estimate agrees
// with the clocks that were paused too, so it first tries the estimate plus the duration of the pause.
func (t *Tracker) selectMedian(estimates []estimate, voterCount int) (median estimate, isCertain bool) {
	expected, now := t.ReadInterval().Midpoint(), t.config.Local.ReadMonotonic()
	for _, pause := range t.witnesses.listPauses(t.config.Endpoint.GetSelf(), t.voters) {
		median, isCertain = computeMedian(estimates, voterCount, expected.Add(pause.size), now)
		if pause.matches(offsetChange{size: median.interval.Midpoint().Sub(expected), margin: minStepSize}) {
			return median, isCertain
		}
	}
	return computeMedian(estimates, voterCount, expected, now)
}

// readVotersClusterTime gives a new process the previous estimate that it lacks. If no voter of the last round is
// synchronized, it returns the local wall clock or, on a voter, whose clock must not count twice, the median of estimates.
func (t *Tracker) readVotersClusterTime(ctx context.Context, estimates []estimate) clock.Timestamp {
	samples := measureAll(ctx, slices.Collect(maps.Keys(t.voters)), func(ctx context.Context, voter id.Node) (estimate, bool) {
		sample, err := t.probeVoter(ctx, voter, estimateMethod)
		return sample, err == nil
	})
	if len(samples) > 0 {
		var times []clock.Timestamp
		for _, sample := range samples {
			times = append(times, sample.extrapolateTo(t.config.Local.ReadMonotonic()).Midpoint())
		}
		slices.Sort(times)
		return times[len(times)/2] // The upper median, because an estimate that has missed a pause is early.
	}
	wall := t.config.Local.ReadWall()
	if _, isVoter := t.voters[t.config.Endpoint.GetSelf()]; !isVoter {
		return wall
	}
	median, _ := computeMedian(estimates, len(estimates), wall, t.config.Local.ReadMonotonic())
	return median.interval.Midpoint()
}

// measureAll returns the estimates of the voters that answer within roundTimeout.
func measureAll(ctx context.Context, voters []id.Node, measure func(context.Context, id.Node) (estimate, bool)) map[id.Node]estimate {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	estimates := map[id.Node]estimate{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, voter := range voters {
		probes.Go(func() {
			if measured, hasAnswered := measure(ctx, voter); hasAnswered {
				mutex.Lock()
				defer mutex.Unlock()
				estimates[voter] = measured
			}
		})
	}
	probes.Wait()
	return estimates
}

func (t *Tracker) measureVoter(ctx context.Context, voter id.Node) (measured estimate, hasAnswered bool) {
	measured = t.voters[voter] // The zero estimate is disjoint from any real clock.
	for range probesPerRound {
		sample, err := t.probeVoter(ctx, voter, probeMethod)
		if err != nil {
			break
		}
		sample.excessDrift = t.drift.excess
		measured, hasAnswered = measured.refineWith(sample), true
	}
	return measured, hasAnswered
}

// storeMedian reports whether median is the first, or follows a step.
func (t *Tracker) storeMedian(median estimate, voterCount int) (isNewOffset bool) {
	previous := t.median.Load()
	if previous == nil {
		t.drift.reference = median
		t.median.Store(&trackedMedian{estimate: median})
		close(t.synchronized)
		return true
	}
	wasDrifting := t.drift.excess > 0
	t.drift.observeMedian(median)
	median.excessDrift = t.drift.excess
	expected := previous.extrapolateTo(median.measuredAt)
	step, steps := measureStep(expected, median.interval), previous.steps
	if step != 0 {
		steps = t.addSteps(steps, previous.extrapolateTo(t.certainAt).Earliest, expected, median.interval, voterCount)
	}
	t.median.Store(&trackedMedian{estimate: median, steps: steps})
	if t.drift.excess > 0 && !wasDrifting {
		t.config.Logger.Warn("this machine's clock and cluster time run at different rates, which delays writes; check the time daemons",
			"parts_per_million", int(t.drift.lastRate*1e6))
	}
	return step != 0
}

// addSteps explains the difference between expected and measured by a local step, one of cluster time, or both.
func (t *Tracker) addSteps(steps clock.StepList, windowStart clock.Timestamp, expected, measured clock.Interval, voterCount int) clock.StepList {
	window, size := clock.Interval{Earliest: windowStart, Latest: expected.Latest}, measureStep(expected, measured)
	self := t.config.Endpoint.GetSelf()
	isPause := func() bool { return size > 0 && t.witnesses.hasRunMeanwhile(self, t.voters, size) }
	lag, margin := t.witnesses.measureLocalLag(self, t.voters)
	if lag == 0 && isPause() && t.witnesses.countSteadyVoters(self, t.voters) <= voterCount/2 {
		lag = size // The running voters are too few to outnumber the paused ones, but those cannot have held the median.
	}
	if lag != 0 {
		remainder := measureStep(clock.Interval{Earliest: expected.Earliest.Add(lag - margin), Latest: expected.Latest.Add(lag + margin)}, measured)
		t.config.Logger.Warn("this machine's clock stood still or jumped; a paused virtual machine causes that", "lag", size-remainder)
		steps = steps.AddLocalStep(window, size-remainder)
		window.Latest, size = window.Latest.Add(max(size-remainder, 0)), remainder
	}
	if size == 0 {
		return steps
	}
	t.config.Logger.Warn("cluster time was stepped; check the voters' clocks", "step", size)
	steps = steps.AddStep(window, size)
	steps[len(steps)-1].IsPause = isPause()
	return steps
}
