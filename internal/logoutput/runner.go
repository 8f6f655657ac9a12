// Package logoutput keeps a hung disk or a full pipe under a log from blocking the requests that write to it.
//
// Invariants:
//   - While the output makes progress, a write has completed when its caller continues.
//   - While it is stalled, no caller waits, and a bounded number of writes is kept for later.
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

// Runner runs the writes to one output concurrently. It is safe for concurrent use.
type Runner struct {
	// StallTimeout is the time without a completed write after which an output with pending writes is stalled.
	StallTimeout time.Duration
	// MaxDeferredCount is the number of pending writes from which a stalled output drops further ones.
	MaxDeferredCount int

	mutex        sync.Mutex
	pendingCount int
	progressTime time.Time
}

// RunWrite returns the result of write or, if the output is stalled, ErrDeferred or ErrDropped.
func (r *Runner) RunWrite(write func() error) error {
	if !r.admitWrite() {
		return ErrDropped
	}
	result := make(chan error, 1)
	go func() {
		err := write()
		r.mutex.Lock()
		r.pendingCount, r.progressTime = r.pendingCount-1, time.Now()
		r.mutex.Unlock()
		result <- err
	}()
	for !r.IsStalled() {
		select {
		case err := <-result:
			return err
		case <-time.After(r.StallTimeout / 8):
		}
	}
	return ErrDeferred
}

func (r *Runner) admitWrite() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pendingCount >= r.MaxDeferredCount && r.isStalledLocked() {
		return false
	}
	if r.pendingCount++; r.pendingCount == 1 {
		r.progressTime = time.Now()
	}
	return true
}

// IsStalled reports whether writes are pending and none has completed for StallTimeout.
func (r *Runner) IsStalled() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isStalledLocked()
}

func (r *Runner) isStalledLocked() bool {
	return r.pendingCount > 0 && time.Since(r.progressTime) >= r.StallTimeout
}
