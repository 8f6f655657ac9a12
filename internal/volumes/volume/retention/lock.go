package retention

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// maxBackupReleaseCount bounds Lock.BackupReleases. A further request replaces the newest, which only delays that.
const maxBackupReleaseCount = 64

// Lock forbids the early destruction of history. Field names are part of the stored format.
type Lock struct {
	// UnlockDelay is the confirmed time that must pass between UnlockRequestTime and the end of the lock.
	UnlockDelay time.Duration
	// UnlockRequestTime is zero unless an unlock is pending.
	UnlockRequestTime clock.Timestamp `cbor:",omitempty"`
	// BackupReleases are the requests whose delay had not elapsed at the last one, oldest first.
	BackupReleases []BackupRelease `cbor:",omitempty"`
}

// BackupRelease is a request to release the catalog backups from before a time.
type BackupRelease struct {
	RequestTime, Before clock.Timestamp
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

// RequestBackupRelease returns the time before which backups may be released now. While s is locked,
// it records request, and returns the result of the requests that are older than the unlock delay.
func (s *State) RequestBackupRelease(request BackupRelease) (before clock.Timestamp) {
	if !s.IsLocked() {
		return request.Before
	}
	request.Before = min(request.Before, request.RequestTime) // No request covers a later backup.
	horizon := s.GetLockHorizon()
	pending := slices.DeleteFunc(s.Lock.BackupReleases, func(earlier BackupRelease) bool {
		if earlier.RequestTime < horizon {
			before = max(before, earlier.Before)
		}
		return earlier.RequestTime < horizon
	})
	s.Lock.BackupReleases = slices.Concat(pending[:min(len(pending), maxBackupReleaseCount-1)], []BackupRelease{request})
	return min(before, request.Before)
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

// SerializeIfLocked fails a transaction with the error of check while a lock is stored, which is until the first SaveState after its end.
// Such transactions conflict with each other, so what check reads outside the transaction includes all earlier ones. It needs no cluster time.
func SerializeIfLocked(metadata *catalog.Catalog, check func() error) catalog.Option {
	states := catalog.NewCollection[State](metadata, collectionName)
	return func(tx *catalog.Transaction) error {
		record, _, err := states.Read(tx, stateKey)
		if err != nil || !record.Value.IsLocked() {
			return err
		}
		return cmp.Or(check(), states.Write(tx, stateKey, record.Value))
	}
}
