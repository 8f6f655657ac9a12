package gc

import (
	"context"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
)

// repetitionTimeout is how long a request's cycle continues, and its report is kept, while no attempt waits for it.
const repetitionTimeout = 30 * time.Second

// RequestID is equal in all attempts of one request for a collection.
type RequestID string

// requestTable lets a repeated request join the cycle of its first attempt. A failover
// of the client would otherwise discard the cycle's progress and its report.
type requestTable struct {
	lifetime context.Context
	stop     context.CancelFunc

	mutex    sync.Mutex
	requests map[RequestID]*request
}

type request struct {
	attemptCount int
	// expiry runs while attemptCount is zero.
	expiry *time.Timer
	cancel context.CancelFunc
	// done is closed after report and err are set.
	done   chan struct{}
	report Report
	err    error
}

func newRequestTable() *requestTable {
	t := &requestTable{requests: map[RequestID]*request{}}
	t.lifetime, t.stop = context.WithCancel(context.Background())
	return t
}

// runOnce returns the result of collect, which it calls unless an earlier attempt's call is running or has succeeded.
func (t *requestTable) runOnce(ctx context.Context, identifier RequestID, collect func(context.Context) (Report, error)) (Report, error) {
	r := t.addAttempt(identifier, collect)
	defer t.removeAttempt(identifier, r)
	if err := notify.Wait(ctx, r.done); err != nil {
		return Report{}, wrapInterruption(ctx, err)
	}
	return r.report, r.err
}

func (t *requestTable) addAttempt(identifier RequestID, collect func(context.Context) (Report, error)) *request {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.requests[identifier]
	if r == nil || r.err != nil {
		ctx, cancel := context.WithCancel(t.lifetime)
		r = &request{cancel: cancel, done: make(chan struct{})}
		t.requests[identifier] = r
		go func() {
			report, err := collect(ctx)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			r.report, r.err = report, wrapInterruption(ctx, err)
			close(r.done)
		}()
	} else if r.attemptCount == 0 {
		r.expiry.Stop()
	}
	r.attemptCount++
	return r
}

func (t *requestTable) removeAttempt(identifier RequestID, r *request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r.attemptCount--; r.attemptCount > 0 {
		return
	}
	r.expiry = time.AfterFunc(repetitionTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if r.cancel(); t.requests[identifier] == r {
			delete(t.requests, identifier)
		}
	})
}
