// Package clocksync tracks cluster time: the median wall clock of the reachable voters.
//
// Invariants:
//   - The estimate changes only when a majority of the voters answers. Otherwise the
//     node keeps its last offset, and the error bound grows with the possible drift.
//   - After the first synchronization, the node's own wall clock has no influence
//     except as one of the voters.
package clocksync

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/transport"
)

const (
	roundInterval        = 2 * time.Second
	initialRoundInterval = 100 * time.Millisecond
	roundTimeout         = 500 * time.Millisecond
	// probesPerRound exceeds one because the first probe also wakes both processes.
	probesPerRound = 3
	// unsynchronizedBound is the error bound reported before the first synchronization.
	unsynchronizedBound = time.Second
	// minReportedStep is the smallest step of cluster time that is logged.
	minReportedStep = 100 * time.Millisecond
)

// Config configures a Tracker.
type Config struct {
	Endpoint *transport.Endpoint
	Local    clock.Local
	// ListVoters returns the current voters without blocking.
	ListVoters func() []id.Node
	Logger     *slog.Logger
}

// Tracker implements clock.Cluster by probing the voters.
type Tracker struct {
	config       Config
	median       atomic.Pointer[estimate]
	synchronized chan struct{}
	voters       map[id.Node]estimate // Of the last round. Only Run uses it.
}

// NewTracker returns a tracker that is not yet synchronized.
func NewTracker(config Config) *Tracker {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Tracker{config: config, synchronized: make(chan struct{})}
}

// ReadInterval implements clock.Cluster. Before WaitUntilSynchronized has returned,
// it reports the local wall clock, which must not be used to stamp writes.
func (t *Tracker) ReadInterval() clock.Interval {
	if median := t.median.Load(); median != nil {
		return median.extrapolateTo(t.config.Local.ReadMonotonic())
	}
	wall := t.config.Local.ReadWall()
	return clock.Interval{Earliest: wall.Add(-unsynchronizedBound), Latest: wall.Add(unsynchronizedBound)}
}

// WaitUntilSynchronized returns once a majority of the voters has answered.
func (t *Tracker) WaitUntilSynchronized(ctx context.Context) error {
	return notify.Wait(ctx, t.synchronized)
}

// Run probes the voters until ctx ends. Rounds start out frequent, because the
// first ones include connection setup and give wide bounds.
func (t *Tracker) Run(ctx context.Context) {
	for interval := initialRoundInterval; ; {
		t.runRound(ctx)
		if retry.Sleep(ctx, interval) != nil {
			return
		}
		if t.median.Load() != nil {
			interval = min(2*interval, roundInterval)
		}
	}
}

func (t *Tracker) runRound(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	var (
		names     = t.config.ListVoters()
		voters    = map[id.Node]estimate{}
		estimates []estimate
		mutex     sync.Mutex
		probes    sync.WaitGroup
	)
	for _, name := range names {
		probes.Go(func() {
			if measured, ok := t.measureVoter(ctx, name); ok {
				mutex.Lock()
				defer mutex.Unlock()
				voters[name], estimates = measured, append(estimates, measured)
			}
		})
	}
	probes.Wait()
	t.voters = voters
	if len(estimates) > len(names)/2 {
		t.storeMedian(computeMedian(estimates, len(names), t.ReadInterval().Midpoint(), t.config.Local.ReadMonotonic()))
	}
}

func (t *Tracker) measureVoter(ctx context.Context, voter id.Node) (measured estimate, hasAnswered bool) {
	measured = t.voters[voter] // The zero estimate is disjoint from any real clock.
	for range probesPerRound {
		sample, err := t.probeVoter(ctx, voter)
		if err != nil {
			break
		}
		measured, hasAnswered = measured.refineWith(sample), true
	}
	return measured, hasAnswered
}

func (t *Tracker) storeMedian(median estimate) {
	previous := t.median.Swap(&median)
	if previous == nil {
		close(t.synchronized)
		return
	}
	expected := previous.extrapolateTo(median.measuredAt)
	step := median.interval.Midpoint().Sub(expected.Midpoint())
	// Slow probes move the midpoint within the error bounds, without any step.
	if step.Abs() >= minReportedStep+expected.ErrorBound()+median.interval.ErrorBound() {
		t.config.Logger.Warn("cluster time was stepped; check the voters' clocks", "step", step)
	}
}
