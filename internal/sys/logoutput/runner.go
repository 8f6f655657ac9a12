// Package logoutput keeps a hung disk or a full pipe under a log from blocking the requests that write to it.
//
// Invariants:
//   - While the output keeps up, a write has completed when its caller continues.
//   - No caller waits longer than the stall timeout. After one has, none waits until the backlog is empty.
//   - That backlog is bounded.
package logoutput

import (
	"errors"
	"sync"
	"time"
)

var (
	// ErrDeferred means that a write is still pending, and completes if the output resumes.
	ErrDeferred = errors.New("the output is stalled; the write is deferred")
	// ErrDropped means that a write was not started.
	ErrDropped = errors.New("the output is stalled; the write is dropped")
)

// blockedTimeout is the time without progress after which an output needs an operator's attention.
const blockedTimeout = 10 * time.Second

// Runner runs the writes to one output concurrently. It is safe for concurrent use.
type Runner struct {
	// StallTimeout is the wait for one write after which the output is stalled.
	StallTimeout time.Duration
	// MaxDeferredCount is the number of pending writes from which a stalled output drops further ones.
	MaxDeferredCount int

	mutex        sync.Mutex
	pendingCount int
	isStalled    bool
	progressTime time.Time
}

// RunWrite returns the result of write or, if the output is stalled, ErrDeferred or ErrDropped.
func (r *Runner) RunWrite(write func() error) error {
	result := r.startWrite(write)
	return r.waitForWrite(result)
}

// startWrite returns nil if write is dropped.
func (r *Runner) startWrite(write func() error) <-chan error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pendingCount >= r.MaxDeferredCount && r.isStalled {
		return nil
	}
	if r.pendingCount++; r.pendingCount == 1 {
		r.progressTime = time.Now()
	}
	result := make(chan error, 1)
	go func() {
		err := write()
		r.mutex.Lock()
		r.pendingCount, r.progressTime = r.pendingCount-1, time.Now()
		r.isStalled = r.isStalled && r.pendingCount > 0
		r.mutex.Unlock()
		result <- err
	}()
	return result
}

func (r *Runner) waitForWrite(result <-chan error) error {
	if result == nil {
		return ErrDropped
	}
	if r.IsStalled() {
		return ErrDeferred
	}
	select {
	case err := <-result:
		return err
	case <-time.After(r.StallTimeout):
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStalled = r.pendingCount > 0
	return ErrDeferred
}

// WaitForBacklog returns when no write is deferred, or none has completed for StallTimeout.
func (r *Runner) WaitForBacklog() {
	for start := time.Now(); ; time.Sleep(r.StallTimeout / 64) {
		r.mutex.Lock()
		isDraining := r.isStalled && min(time.Since(start), time.Since(r.progressTime)) < r.StallTimeout
		r.mutex.Unlock()
		if !isDraining {
			return
		}
	}
}

// IsStalled reports whether writes are deferred.
func (r *Runner) IsStalled() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isStalled
}

// IsBlocked reports whether writes are dropped, or none has completed for a long time.
func (r *Runner) IsBlocked() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isStalled && (r.pendingCount >= r.MaxDeferredCount || time.Since(r.progressTime) >= blockedTimeout)
}
