package blockstore

import (
	"context"
	"fmt"
	"sync"
)

// lifecycle is what all parts of an engine share: its configuration and its lifetime.
type lifecycle struct {
	config  Config
	metrics *metrics
	// recordLoss is Store.recordLoss.
	recordLoss func()

	// lifetime ends with ErrClosed, or with a cause that matches ErrUnavailable.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	users    sync.WaitGroup
}

func (l *lifecycle) release() { l.users.Done() }

// fail stops the engine, which the Store then replaces.
func (l *lifecycle) fail(cause error) { l.cancel(fmt.Errorf("%w: %w", ErrUnavailable, cause)) }

// bindContext returns a context that ends with ctx or with the engine.
func (l *lifecycle) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	bound, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(l.lifetime, func() { cancel(context.Cause(l.lifetime)) })
	return bound, func() { stop(); cancel(nil) }
}
