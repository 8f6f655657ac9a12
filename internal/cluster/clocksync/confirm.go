package clocksync

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
)

var errNoMajority = errors.New("no majority of the voters answers clock probes")

// SuspectsStep implements clock.Tracker.
func (t *Tracker) SuspectsStep() bool {
	confirmed := t.confirmedAt.Load()
	return confirmed != nil && readLocalClocks(t.config.Local).measureJump(*confirmed).Abs() >= minStepSize
}

// ConfirmThrough implements clock.Tracker. It sends nothing if a majority has answered since timestamp.
func (t *Tracker) ConfirmThrough(ctx context.Context, timestamp clock.Timestamp) error {
	// A timestamp in the future was taken before this call.
	age := max(t.ReadInterval().Earliest.Sub(timestamp), 0)
	takenAt := t.config.Local.ReadMonotonic().Add(-age)
	isConfirmed := func() bool {
		confirmedAt := t.confirmedAt.Load()
		return confirmedAt != nil && confirmedAt.monotonic >= takenAt
	}
	return retry.UntilSuccess(ctx, func() error {
		if isConfirmed() || t.confirmByMajority(ctx) {
			return nil
		}
		if t.runRound(ctx, isConfirmed); !isConfirmed() {
			return errNoMajority
		}
		return nil
	})
}

// confirmByMajority reports whether a majority of the voters, and so their median, agrees with
// the estimate. Unlike a round, it does not wait for a slow minority.
func (t *Tracker) confirmByMajority(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	start, names := readLocalClocks(t.config.Local), t.config.ListVoters()
	agreements := make(chan bool, len(names))
	for _, name := range names {
		go func() {
			sample, err := t.probeVoter(ctx, name, probeMethod)
			median := t.median.Load()
			agreements <- err == nil && median != nil && median.agreesWith(name, sample)
		}()
	}
	missingCount := len(names)/2 + 1
	for range names {
		if <-agreements {
			missingCount--
		}
		if missingCount == 0 {
			t.confirmedAt.Store(&start)
			return true
		}
	}
	return false
}

// agreesWith reports whether a new sample of voter shows neither a step nor a short pause.
func (m *trackedMedian) agreesWith(voter id.Node, sample estimate) bool {
	change, isKnown := m.witnesses.measureChange(voter, sample, fineResolution)
	return measureStep(m.extrapolateTo(sample.measuredAt), sample.interval) == 0 && (!isKnown || change.isZero() || !change.isShort())
}
