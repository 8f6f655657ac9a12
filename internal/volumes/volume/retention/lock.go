package retention

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// lockPollInterval bounds the age of WasLocked while the catalog is available.
const lockPollInterval = time.Minute

// Lock forbids the early destruction of history. Field names are part of the stored format.
type Lock struct {
	// UnlockDelay is the confirmed time that must pass between UnlockRequestTime and the end of the lock.
	UnlockDelay time.Duration
	// UnlockRequestTime is zero unless an unlock is pending.
	UnlockRequestTime clock.Timestamp `cbor:",omitempty"`
}

// IsLocked is true during a pending unlock too.
func (s State) IsLocked() bool { return s.Lock != nil }

// GetUnlockTime returns the end of the lock unless further gaps delay it, or zero if no unlock is pending.
func (s State) GetUnlockTime() clock.Timestamp {
	if !s.IsLocked() || s.Lock.UnlockRequestTime == 0 {
		return 0
	}
	unlockTime := s.Lock.UnlockRequestTime.Add(s.Lock.UnlockDelay)
	for _, gap := range s.Gaps {
		if gap.Start < unlockTime {
			unlockTime += max(gap.End-max(gap.Start, s.Lock.UnlockRequestTime), 0)
		}
	}
	return unlockTime
}

// GetLockHorizon returns the instant since which the unlock delay has elapsed, or the largest one if the cluster is unlocked.
func (s State) GetLockHorizon() clock.Timestamp {
	if !s.IsLocked() {
		return math.MaxInt64
	}
	s.Hold = false
	return s.GetHorizon(s.Lock.UnlockDelay)
}

func (s *State) endElapsedLock() {
	if unlockTime := s.GetUnlockTime(); unlockTime != 0 && unlockTime <= s.ConfirmedTime {
		s.Lock = nil
	}
}

// UpdateState stores the result of mutate, which receives the state at the present instant.
func (c *Clock) UpdateState(ctx context.Context, mutate func(*State) error, options ...catalog.Option) (State, error) {
	record, err := c.states.Update(ctx, stateKey, func(state *State, _ bool) error {
		c.advanceState(state)
		return mutate(state)
	}, options...)
	if err == nil {
		c.noteSaved(record.Value.Pending)
	}
	return record.Value, err
}

// RequireState fails the transaction with the error of check, which receives the state at the present instant.
func (c *Clock) RequireState(check func(State) error) catalog.Option {
	return func(tx *catalog.Transaction) error {
		record, _, err := c.states.Read(tx, stateKey)
		if err != nil {
			return err
		}
		c.advanceState(&record.Value)
		return check(record.Value)
	}
}

// WasLocked reports whether the last state that this process has read was locked. It needs no catalog.
func (c *Clock) WasLocked() bool { return c.wasLocked.Load() }

// HasStoredLock needs no cluster time. It is true until the first SaveState after the end of the lock.
func HasStoredLock(ctx context.Context, metadata *catalog.Catalog) (bool, error) {
	record, err := catalog.NewCollection[State](metadata, collectionName).Get(ctx, stateKey)
	if errors.Is(err, catalog.ErrNotFound) {
		return false, nil
	}
	return record.Value.IsLocked(), err
}
