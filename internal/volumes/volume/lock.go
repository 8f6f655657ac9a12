package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

const (
	minUnlockDelay = time.Second
	// maxUnlockDelay bounds the harm of a mistyped or malicious lock.
	maxUnlockDelay = 365 * 24 * time.Hour
)

// ErrLockUnsupported reports a cluster whose nodes might ignore a lock.
var ErrLockUnsupported = errors.New("a lock needs cluster version 3; finish the upgrade")

// LockStatus describes the lock of the cluster.
type LockStatus struct {
	// UnlockDelay is zero if the cluster is unlocked.
	UnlockDelay time.Duration
	// UnlockTime is zero unless an unlock is pending.
	UnlockTime clock.Timestamp
}

func describeLock(state retention.State) LockStatus {
	if !state.IsLocked() {
		return LockStatus{}
	}
	return LockStatus{UnlockDelay: state.Lock.UnlockDelay, UnlockTime: state.GetUnlockTime()}
}

// checkUnlocked returns ErrLocked, with action in the message, if state is locked.
func checkUnlocked(state retention.State, action string) error {
	switch lock := describeLock(state); {
	case lock.UnlockTime != 0:
		return fmt.Errorf("%w until %s, so nobody can %s", ErrLocked, lock.UnlockTime, action)
	case lock.UnlockDelay != 0:
		return fmt.Errorf("%w, so nobody can %s until %s after `varve cluster unlock`", ErrLocked, action, units.FormatDuration(lock.UnlockDelay))
	}
	return nil
}

// requireUnlocked is checkUnlocked as a step of the transaction in which action takes effect.
func requireUnlocked(retentionClock *retention.Clock, action string) catalog.Option {
	return retentionClock.RequireState(func(state retention.State) error { return checkUnlocked(state, action) })
}

// RequireUnlocked fails a transaction with ErrLocked while the cluster is locked. action completes "nobody can".
func (r *Registry) RequireUnlocked(action string) catalog.Option {
	return requireUnlocked(r.retention, action)
}

// CheckUnlocked is RequireUnlocked outside a transaction.
func (r *Registry) CheckUnlocked(ctx context.Context, action string) error {
	state, err := r.retention.ReadState(ctx)
	return cmp.Or(err, checkUnlocked(state, action))
}

// LockCluster locks the cluster, lengthens the delay of its lock, or cancels a pending unlock and the pending releases of backups.
func (r *Registry) LockCluster(ctx context.Context, unlockDelay time.Duration) (LockStatus, error) {
	if unlockDelay < minUnlockDelay || unlockDelay > maxUnlockDelay {
		return LockStatus{}, fmt.Errorf("%w: unlock delay %s is not between %s and %s", ErrInvalidArgument,
			units.FormatDuration(unlockDelay), units.FormatDuration(minUnlockDelay), units.FormatDuration(maxUnlockDelay))
	}
	state, err := r.retention.UpdateState(ctx, func(state *retention.State) error {
		if current := describeLock(*state).UnlockDelay; unlockDelay < current {
			return checkUnlocked(*state, "shorten the unlock delay of "+units.FormatDuration(current))
		}
		state.Lock = &retention.Lock{UnlockDelay: unlockDelay}
		return nil
	}, func(tx *catalog.Transaction) error {
		current, err := tx.ReadClusterVersion()
		if err == nil && current < version.Cluster3 {
			return ErrLockUnsupported
		}
		return err
	})
	return describeLock(state), err
}

// UnlockCluster starts the delay after which the lock ends. It changes nothing if an unlock is pending, or if there is no lock.
func (r *Registry) UnlockCluster(ctx context.Context) (LockStatus, error) {
	now, err := clock.ReadConfirmed(ctx, r.config.Clock) // A stale reading would shorten the delay.
	if err != nil {
		return LockStatus{}, err
	}
	state, err := r.retention.UpdateState(ctx, func(state *retention.State) error {
		if state.IsLocked() && state.Lock.UnlockRequestTime == 0 {
			state.Lock.UnlockRequestTime = max(now.Latest, state.ConfirmedTime)
		}
		return nil
	})
	return describeLock(state), err
}

// ReleaseBackups releases the catalog backups from before a time, or all if that is zero. While the cluster is locked,
// it needs a time, and releases only what a request has named at least one unlock delay earlier.
func (r *Registry) ReleaseBackups(ctx context.Context, before clock.Timestamp) (backupCount int, releasedBefore clock.Timestamp, _ error) {
	const action = "release backups at once"
	state, err := r.retention.ReadState(ctx)
	if err == nil && before == 0 {
		err = checkUnlocked(state, action)
	}
	if releasedBefore = cmp.Or(before, math.MaxInt64); err == nil && state.IsLocked() {
		state, releasedBefore, err = r.requestBackupRelease(ctx, before)
	}
	if err != nil {
		return 0, 0, err
	}
	backupCount, err = r.config.Catalog.ReleaseBackups(ctx, releasedBefore, r.retention.RequireState(func(current retention.State) error {
		if describeLock(current).UnlockDelay > describeLock(state).UnlockDelay {
			return checkUnlocked(current, action)
		}
		return nil
	}))
	return backupCount, releasedBefore, err
}

func (r *Registry) requestBackupRelease(ctx context.Context, before clock.Timestamp) (state retention.State, allowedBefore clock.Timestamp, _ error) {
	now, err := clock.ReadConfirmed(ctx, r.config.Clock) // A stale reading would shorten the delay.
	if err != nil {
		return state, 0, err
	}
	state, err = r.retention.UpdateState(ctx, func(state *retention.State) error {
		allowedBefore = state.RequestBackupRelease(retention.BackupRelease{RequestTime: max(now.Latest, state.ConfirmedTime), Before: before})
		return nil
	})
	return state, allowedBefore, err
}
