// Package clocksync tracks cluster time: the median wall clock of the reachable voters.
//
// Invariants:
//   - The estimate changes only when a majority of the voters answers. Otherwise the
//     node keeps its last offset, and the error bound grows with the possible drift.
//   - After the first synchronization, the node's own wall clock has no influence on the estimate
//     except as one of the voters. A small jump of it only widens the readings until the next round.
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
	wakeRound    chan struct{}
	stepSignal   atomic.Pointer[chan struct{}]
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
	// roundStart and witnesses are those of the round that measured the estimate.
	roundStart localReading
	witnesses  stepWitnesses
	// minLatest keeps the readings from falling below a timestamp that was acknowledged before an unlisted step back.
	minLatest clock.Timestamp
}

// NewTracker returns a tracker that is not yet synchronized.
func NewTracker(config Config) *Tracker {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	t := &Tracker{
		config: config, synchronized: make(chan struct{}), wakeRound: make(chan struct{}, 1), roundLock: semaphore.NewWeighted(1), witnesses: stepWitnesses{},
	}
	t.stepSignal.Store(new(make(chan struct{})))
	config.Endpoint.HandleInline(estimateMethod, t.handleEstimate)
	return t
}

// ReadInterval implements clock.Cluster. Before WaitUntilSynchronized has returned,
// it reports the local wall clock, which must not be used to timestamp writes.
func (t *Tracker) ReadInterval() clock.Interval {
	median, now := t.median.Load(), readLocalClocks(t.config.Local)
	if median == nil {
		return clock.Interval{Earliest: now.wall.Add(-unsynchronizedBound), Latest: now.wall.Add(unsynchronizedBound)}
	}
	bounds, jump := median.extrapolateTo(now.monotonic), now.measureJump(median.roundStart)
	if bounds.Latest = max(bounds.Latest, median.minLatest); jump == 0 || jump.Abs() >= maxUnlistedStep {
		return bounds
	}
	// The voters' clocks may have jumped too, by too little for a listed step.
	notify.Send(t.wakeRound)
	return includeJump(bounds, jump)
}

// readExpectedTime is the midpoint of ReadInterval without a jump of the wall clock.
func (t *Tracker) readExpectedTime() clock.Timestamp {
	if median := t.median.Load(); median != nil {
		return median.extrapolateTo(t.config.Local.ReadMonotonic()).Midpoint()
	}
	return t.config.Local.ReadWall()
}

// ListSteps implements clock.Tracker.
func (t *Tracker) ListSteps(after clock.StepNumber) clock.StepList {
	if median := t.median.Load(); median != nil {
		return median.steps.GetSuffix(after)
	}
	return nil
}

// GetStepSignal implements clock.Tracker.
func (t *Tracker) GetStepSignal() <-chan struct{} { return *t.stepSignal.Load() }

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
		if retry.Sleep(ctx, initialRoundInterval) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-t.wakeRound:
		case <-time.After(interval - initialRoundInterval):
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
	start, names := readLocalClocks(t.config.Local), t.config.ListVoters()
	if previous := t.median.Load(); previous != nil && start.measureJump(previous.roundStart) != 0 {
		clear(t.voters) // The monotonic clock, from which they extrapolate, may be the one that has jumped.
	}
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
	tracked := &trackedMedian{estimate: median, roundStart: start}
	isNewOffset := t.compareWithPrevious(tracked, voterCount)
	if isNewOffset || isCertain {
		t.certainAt = start.monotonic
	}
	t.witnesses.addRound(t.voters, isNewOffset)
	tracked.witnesses = maps.Clone(t.witnesses)
	if t.median.Swap(tracked) == nil {
		close(t.synchronized)
	} else if isNewOffset {
		close(*t.stepSignal.Swap(new(make(chan struct{}))))
	}
	t.confirmedAt.Store(&start)
}

// selectMedian is computeMedian with the previous estimate as the expected time. After a pause of this machine, that estimate agrees
// with the clocks that were paused too, so it first tries the estimate plus the duration of the pause.
func (t *Tracker) selectMedian(estimates []estimate, voterCount int) (median estimate, isCertain bool) {
	expected, now := t.readExpectedTime(), t.config.Local.ReadMonotonic()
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
