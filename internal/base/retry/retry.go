// Package retry repeats operations that fail while a peer is unavailable.
//
// Invariant: only the context or a Permanent error ends a retry loop. No attempt
// count or elapsed time turns an outage into an error.
package retry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	initialInterval = 5 * time.Millisecond
	maxInterval     = 500 * time.Millisecond
)

// UntilSuccess calls operation with jittered exponential backoff until it returns
// nil or a Permanent error. If ctx ends first, the result wraps both the
// context's cause and the last error.
func UntilSuccess(ctx context.Context, operation func() error) error {
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = initialInterval, maxInterval
	for {
		err := operation()
		if err == nil {
			return nil
		}
		if permanent, ok := errors.AsType[*backoff.PermanentError](err); ok {
			return permanent.Err
		}
		if cause := Sleep(ctx, policy.NextBackOff()); cause != nil {
			if errors.Is(err, cause) {
				return err
			}
			return fmt.Errorf("%w: %w", cause, err)
		}
	}
}

// Permanent marks err as final for UntilSuccess. Permanent(nil) is nil.
func Permanent(err error) error { return backoff.Permanent(err) }

// Sleep waits for duration, or returns the cause of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
