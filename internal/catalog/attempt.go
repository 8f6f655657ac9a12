package catalog

import (
	"context"
	"errors"
	"fmt"
)

// ErrSuperseded reports a transaction of a request that its client has since repeated.
var ErrSuperseded = errors.New("a later attempt has superseded this request")

// Attempt is one execution of a client's request. The first has Number 0.
type Attempt struct {
	Request string
	Number  uint64
}

type attemptCheckKey struct{}

// StartAttempt ends all earlier attempts of a request. Every transaction under the
// returned context fails with ErrSuperseded once a later attempt has started, so a
// node that was paused cannot apply a request after its client has finished it elsewhere.
//
// Only a repeated request leaves a record. It never expires, because a pause has no bound.
func (c *Catalog) StartAttempt(ctx context.Context, attempt Attempt) (context.Context, error) {
	latestAttempts := NewCollection[uint64](c, "attempt")
	var requireLatest Option = func(tx *Transaction) error {
		latest, _, err := latestAttempts.Read(tx, attempt.Request)
		if err == nil && latest.Value > attempt.Number {
			return fmt.Errorf("%w: attempt %d, latest %d", ErrSuperseded, attempt.Number, latest.Value)
		}
		return err
	}
	ctx = context.WithValue(ctx, attemptCheckKey{}, requireLatest)
	if attempt.Number == 0 {
		return ctx, nil
	}
	_, err := c.Transact(ctx, latestAttempts.PutRecord(attempt.Request, attempt.Number))
	return ctx, err
}

// prependAttemptCheck adds the check of the attempt that ctx belongs to, if any.
func prependAttemptCheck(ctx context.Context, steps []Option) []Option {
	if requireLatest, ok := ctx.Value(attemptCheckKey{}).(Option); ok {
		return append([]Option{requireLatest}, steps...)
	}
	return steps
}
