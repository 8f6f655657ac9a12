package gc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// session is a node's state of one cycle. It does not survive a restart.
type session struct {
	id                   sessionID
	generation           id.Generation
	sweepLimit           id.Generation
	sweepsOnce, isUrgent bool
	table                *placement.Table
	marks                *spool
	hasSwept             atomic.Bool
	// hasDropped means that a handoff has dropped a block below sweepLimit since the end of the last sweep.
	hasDropped atomic.Bool

	shardJobs jobTable[markResult]
	sweepJobs jobTable[sweepResponse]

	// lifetime ends with the session. Until the first renewal, it also ends when the coordinator is lost.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	renewals chan struct{}
}

// watchCoordinator ends s with coordinatorLifetime or, after a renewal, when its lease expires.
func (s *session) watchCoordinator(coordinatorLifetime context.Context) {
	select {
	case <-coordinatorLifetime.Done():
		s.cancel(context.Cause(coordinatorLifetime))
	case <-s.renewals:
	}
	for s.lifetime.Err() == nil {
		select {
		case <-time.After(sessionLease):
			s.cancel(fmt.Errorf("%w: no coordinator has renewed the session for %s", errInterrupted, sessionLease))
		case <-s.renewals:
		case <-s.lifetime.Done():
		}
	}
}

// jobTable has work that outlives its caller, so that the next coordinator finds it running or complete.
type jobTable[Result any] struct {
	mutex sync.Mutex
	jobs  map[int]*job[Result]
}

type job[Result any] struct {
	// done is closed after result and err are set.
	done   chan struct{}
	result Result
	err    error
}

// runJob waits for the job of key, which it starts with the context of s unless an earlier call has. Key zero starts a new job that ends with ctx too.
func (t *jobTable[Result]) runJob(ctx context.Context, s *session, key int, run func(context.Context) (Result, error)) (result Result, err error) {
	if key == 0 {
		bound, cancel := context.WithCancelCause(s.lifetime)
		defer cancel(nil)
		defer context.AfterFunc(ctx, func() { cancel(fmt.Errorf("%w: %w", errInterrupted, context.Cause(ctx))) })()
		return run(bound)
	}
	t.mutex.Lock()
	started := t.jobs[key]
	if started == nil {
		if started = (&job[Result]{done: make(chan struct{})}); t.jobs == nil {
			t.jobs = map[int]*job[Result]{}
		}
		t.jobs[key] = started
		go func() {
			defer close(started.done)
			started.result, started.err = run(s.lifetime)
		}()
	}
	t.mutex.Unlock()
	if err := notify.Wait(ctx, started.done); err != nil {
		return result, wrapInterruption(ctx, err)
	}
	return started.result, started.err
}
