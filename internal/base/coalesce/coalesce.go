// Package coalesce lets concurrent callers share one expensive read.
//
// Invariant: a caller receives the result of a read that started after its call, unlike with singleflight.
package coalesce

import (
	"context"
	"sync"
	"sync/atomic"
)

// Reader runs one read at a time. The zero value is ready to use.
type Reader[Result any] struct {
	initialization sync.Once
	turn           chan struct{}
	startCount     atomic.Uint64
	// result is that of read number resultNumber. turn guards both.
	result       Result
	resultNumber uint64
}

// Read returns the result of read, or that of another caller's. The caller must not modify it. Errors are not shared.
func (r *Reader[Result]) Read(ctx context.Context, read func(context.Context) (Result, error)) (result Result, err error) {
	earlierCount := r.startCount.Load()
	r.initialization.Do(func() { r.turn = make(chan struct{}, 1) })
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
	if r.resultNumber > earlierCount {
		return r.result, nil
	}
	number := r.startCount.Add(1)
	if result, err = read(ctx); err == nil {
		r.result, r.resultNumber = result, number
	}
	return result, err
}
